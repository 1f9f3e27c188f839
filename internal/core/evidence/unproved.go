package evidence

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Unproved is what a swarm knows today of the free downloads behind one member's held bytes. The zero value knows nothing.
type Unproved struct {
	// Bytes is the most of them that can rest on such downloads which nobody has proved.
	Bytes int64
	// Known lists the windows for which that is the whole answer. Of the others only the verdicts can tell.
	Known []model.Period
}

// Code implements codec.Value.
func (u *Unproved) Code(c *codec.Coder) {
	codec.Int(c, &u.Bytes)
	codec.Slice(c, &u.Known)
}

// Knows reports whether the window that begins at a time is among Known.
func (u *Unproved) Knows(windowMs int64) bool {
	for _, p := range u.Known {
		if p.FromMs <= windowMs && windowMs < p.ToMs {
			return true
		}
	}
	return false
}
