package ruling

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Price is what bytes that were withheld are worth, with their multipliers, after one step of the judge.
// The judge decides how many of them are paid. It pools them, so only whoever keeps them by name knows their worth.
type Price struct {
	// Paid is awarded by the step. Held and Lost are the worth of the bytes that stay held and forfeited.
	Paid, Held, Lost int64
}

// Code implements codec.Value.
func (p *Price) Code(c *codec.Coder) {
	codec.Int(c, &p.Paid)
	codec.Int(c, &p.Held)
	codec.Int(c, &p.Lost)
}

// PriceOf returns the pool's own price, after the step that made an entry.
func (b *Balance) PriceOf(later *Entry) Price {
	return Price{later.Awarded, b.judgedHeldWeighted, b.lostWeighted}
}

// Reprice replaces the price of the latest step, whose entry for withheld bytes is later.
func (b *Balance) Reprice(later *Entry, price Price) {
	before := b.Awarded - later.Awarded
	b.Awarded, b.judgedHeldWeighted, b.lostWeighted = model.Add(before, price.Paid), price.Held, price.Lost
	if later.Awarded = b.Awarded - before; later.Cause == CauseVerdict {
		later.Cause = CauseRelease
	}
	if later.Cause == CauseRelease && later.Empty() {
		*later = Entry{}
	}
}

// HoldPending holds so many pending bytes, with their worth, for which no verdict will come.
func (b *Balance) HoldPending(bytes, weighted int64, policy *model.Policy, nowMs int64) {
	held := max(0, min(bytes, b.Pending()))
	b.Judged += held
	b.Hold(held, model.Scale(weighted, held, bytes), policy, nowMs)
}
