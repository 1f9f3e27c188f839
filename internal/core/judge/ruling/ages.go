package ruling

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Ages says when the bytes that are held after a step were judged. As with a Price, only whoever keeps them by name knows that.
type Ages []age

// Code implements codec.Value.
func (a *Ages) Code(c *codec.Coder) {
	codec.SliceOf(c, (*[]age)(a), func(c *codec.Coder, one *age) {
		one.Code(c)
		codec.Near(c, &one.windowMs, one.ToMs)
	})
}

// Departed is held bytes that a step has paid or forfeited. HeldAtMs is when the last of them was judged, or zero if that is not known.
type Departed struct{ HeldAtMs, Bytes int64 }

// AgesAfter returns the true ages of after's held bytes, or nil if it has those. b is the balance before the step, which has taken
// the departed bytes from it. All that after holds beyond the rest is of the step's own window.
func (b *Balance) AgesAfter(departed []Departed, after *Balance, windowMs int64, policy *model.Policy, nowMs int64) *Ages {
	next, own := Balance{ages: slices.Clone(b.ages)}, after.JudgedHeld()-b.JudgedHeld()
	for _, part := range departed {
		take := func(a *age) {
			taken := min(part.Bytes, a.bytes)
			a.bytes, part.Bytes, own = a.bytes-taken, part.Bytes-taken, own+taken
		}
		for i := range slices.Backward(next.ages) {
			if next.ages[i].FromMs <= part.HeldAtMs {
				take(&next.ages[i])
			}
		}
		for i := range next.ages {
			take(&next.ages[i])
		}
	}
	next.ages = slices.DeleteFunc(next.ages, func(a age) bool { return a.bytes == 0 })
	if next.HoldFrom(windowMs, max(0, own), 0, policy, nowMs); own < 0 || slices.Equal(next.ages, after.ages) {
		return nil
	}
	return new(Ages(next.ages))
}

// SetAges replaces those that the latest step has left.
func (b *Balance) SetAges(ages Ages) { b.ages = append([]age(nil), ages...) }
