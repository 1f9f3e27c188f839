package canary

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// costs sums the charges that were made under model.ChargeCosts, each at the multiplier of its time.
type costs struct{ bytes, weighted int64 }

func (k *costs) Code(c *codec.Coder) {
	codec.Int(c, &k.bytes)
	codec.Near(c, &k.weighted, k.bytes)
}

func (k *costs) add(bytes int64, percent model.Percent) {
	k.bytes, k.weighted = model.Add(k.bytes, bytes), model.Add(k.weighted, percent.Of(bytes))
}

// Amounts is the part of a Case that is known from feature level 6.
type Amounts struct {
	Priced       bool  `json:"priced" help:"Whether cost, open_cost and ordered_bytes are known, as they are from feature level 6."`
	Cost         int64 `json:"cost" help:"What the member has paid for charged, with its multipliers and before any refund."`
	OpenCost     int64 `json:"open_cost" help:"What it would pay for open."`
	OrderedBytes int64 `json:"ordered_bytes" help:"The part of open that the next window charges."`
}

func (a *Amounts) code(c *codec.Coder) {
	for _, n := range [...]*int64{&a.Cost, &a.OpenCost, &a.OrderedBytes} {
		codec.Int(c, n)
	}
}

// amounts takes charges of an earlier level to have had today's multiplier.
func (r *record) amounts(open int64) Amounts {
	all := r.costs
	all.add(r.charged-all.bytes, r.percent)
	return Amounts{true, model.Scale(all.weighted, r.prepaid, max(1, all.bytes)), r.percent.Of(open), min(open, max(0, r.ordered-r.charged))}
}
