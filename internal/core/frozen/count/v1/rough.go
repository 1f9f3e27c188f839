package v1

import "math/bits"

// rough is an amount cut to its leading bits, in half the memory. Of two amounts,
// the one with the higher rough is the higher.
type rough uint32

const roughBits = 26

func roughly(amount int64) rough {
	shift := max(0, bits.Len64(uint64(amount))-roughBits)
	return rough(shift)<<roughBits | rough(amount>>shift)
}

func (r rough) amount() int64 { return int64(r%(1<<roughBits)) << (r >> roughBits) }
