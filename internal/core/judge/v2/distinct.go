package v2

import (
	"math/bits"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// distinct estimates how many different members it was given, with a standard error of 6.5%. It is a
// HyperLogLog (Flajolet and others, 2007) whose result has the same bits on every CPU.
type distinct struct {
	// salt differs between records, so that no set of members inflates them all.
	salt uint64
	// ranks holds two registers of four bits in each byte, which is enough for millions.
	ranks [registers / 2]byte
}

const registers, rankMax = 256, 15

func (d *distinct) Code(c *codec.Coder) {
	codec.Uint(c, &d.salt)
	codec.Fixed(c, d.ranks[:])
}

func (d *distinct) rank(register uint64) byte {
	return d.ranks[register/2] >> (register % 2 * 4) & rankMax
}

func (d *distinct) add(member model.MemberID) {
	hash := model.Mix(model.Mix(d.salt) + uint64(member))
	register, rank := hash%registers, byte(min(1+bits.LeadingZeros64(hash), rankMax))
	if old := d.rank(register); rank > old {
		d.ranks[register/2] += (rank - old) << (register % 2 * 4)
	}
}

func (d *distinct) count() float64 {
	const bias = 0.7213 / (1 + 1.079/registers)
	var scaledSum, empty int64
	for register := range uint64(registers) {
		scaledSum += 1 << (rankMax - d.rank(register))
		if d.rank(register) == 0 {
			empty++
		}
	}
	count := bias * registers * registers * (1 << rankMax) / float64(scaledSum)
	if count <= 2.5*registers && empty > 0 {
		return registers * exact.Log(registers/float64(empty))
	}
	return count
}
