package evidence

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// FreeBytes is the change in what one swarm knows of a member's free download, from feature level 6.
type FreeBytes struct {
	// Proved is the bytes that a good piece of the torrent newly vouches for, and Host the machine that checked it.
	Proved int64
	Host   model.HostID
	// Missed is the change in the bytes whose piece is overdue, and Misses that in the number of such downloads. A late piece lowers both.
	Missed, Misses int64
	// Unasked is, from level 7, the change in the bytes that no sound machine has asked about in time. Finding codes it.
	Unasked int64
	// Unpaid names, with a new miss, the uploaders that the download would pay the most. The rest is zero.
	Unpaid [3]model.MemberID
}

// Code implements codec.Value.
func (f *FreeBytes) Code(c *codec.Coder) {
	codec.Int(c, &f.Proved)
	codec.Uint(c, &f.Host)
	codec.Int(c, &f.Missed)
	codec.Int(c, &f.Misses)
	for i := range f.Unpaid {
		f.Unpaid[i].Code(c)
	}
}

// Misses says what to make of a member's free downloads whose piece is overdue, given those that were proved.
type Misses uint8

// The states of Misses.
const (
	// MissesNone means that its record has none.
	MissesNone Misses = iota
	// MissesForgiven are few enough to back uploads all the same.
	MissesForgiven
	// MissesOwed only excuse a gap.
	MissesOwed
	// MissesHabitual do so too, and their member is the first to bear such a gap.
	MissesHabitual
)

// Misses lies above Possession, in bits that the levels before 6 left zero, and Overdrawn above both.
const missesShift, overdrawnBit = 2, 1 << 4

// proofs returns the three as they are coded.
func (p *Prior) proofs() uint8 {
	bits := uint8(p.Possession) | uint8(p.Misses)<<missesShift
	if p.Overdrawn {
		bits |= overdrawnBit
	}
	return bits
}

func (p *Prior) setProofs(bits uint8) {
	p.Possession, p.Misses, p.Overdrawn = Possession(bits&(1<<missesShift-1)), Misses(bits&^overdrawnBit>>missesShift), bits&overdrawnBit != 0
}
