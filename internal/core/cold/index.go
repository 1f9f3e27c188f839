package cold

import (
	"encoding/binary"
	"iter"
)

// index finds the places of the entries whose keys begin with a tag. It is an open-addressed
// table with linear probing, in which each word is a tag above a place, or zero. Slots
// follow the order of the tags, so that a resize reads and writes in order.
type index struct {
	slots []uint64
	used  int
}

// tagOf is never zero.
func tagOf(key []byte) uint32 { return max(1, binary.LittleEndian.Uint32(key)) }

func (x *index) home(tag uint32) int { return int(uint64(tag) * uint64(len(x.slots)) >> 32) }

func (x *index) next(slot int) int {
	if slot+1 == len(x.slots) {
		return 0
	}
	return slot + 1
}

// reserve makes the table three quarters full with so many entries. It is resized again
// at seven eighths, where a search for an unknown tag reads about four cache lines.
func (x *index) reserve(entries int) {
	old := x.slots
	x.slots = make([]uint64, entries*4/3+8)
	for _, word := range old {
		if word != 0 {
			x.insert(word)
		}
	}
}

func (x *index) shrink() {
	if x.used < len(x.slots)/2-8 {
		x.reserve(x.used)
	}
}

func (x *index) insert(word uint64) {
	slot := x.home(uint32(word >> 32))
	for x.slots[slot] != 0 {
		slot = x.next(slot)
	}
	x.slots[slot] = word
}

func (x *index) add(tag, place uint32) {
	x.used++
	if 8*x.used > 7*len(x.slots) {
		x.reserve(x.used)
	}
	x.insert(uint64(tag)<<32 | uint64(place))
}

func (x *index) places(tag uint32) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for slot := x.home(tag); x.used > 0 && x.slots[slot] != 0; slot = x.next(slot) {
			if word := x.slots[slot]; uint32(word>>32) == tag && !yield(uint32(word)) {
				return
			}
		}
	}
}

// remove deletes an entry that is there, and moves back those that had probed past it.
func (x *index) remove(tag, place uint32) {
	hole := x.home(tag)
	for x.slots[hole] != uint64(tag)<<32|uint64(place) {
		hole = x.next(hole)
	}
	behind := func(slot, from int) int { return (slot - from + len(x.slots)) % len(x.slots) }
	for slot := x.next(hole); x.slots[slot] != 0; slot = x.next(slot) {
		if behind(slot, x.home(uint32(x.slots[slot]>>32))) >= behind(slot, hole) {
			x.slots[hole], hole = x.slots[slot], slot
		}
	}
	x.slots[hole] = 0
	x.used--
}
