package account

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

// From feature level 5 a charged download tells the ledger when it got its multiplier, so that a repricing can find it.
// Bytes that wait to be counted keep that date with their terms.

// dateOf returns the date for terms that are kept now, which is zero below that level.
func dateOf(nowMs int64, policy *model.Policy) int64 {
	if policy.Follows(model.DatedBills) {
		return nowMs
	}
	return 0
}

func (k *Account) hasDates() bool {
	dated := func(o offer) bool { return o.pricedAtMs != 0 }
	return k.firstAway.pricedAtMs|k.away.pricedAtMs|k.FirstRise.base.pricedAtMs != 0 ||
		slices.ContainsFunc(k.Terms.offers[:k.Terms.OfferCount], dated) || slices.ContainsFunc(k.Terms.unplaced.reports[:k.Terms.unplaced.count], dated)
}

// codeDates follows all that it dates.
func (k *Account) codeDates(c *codec.Coder) {
	for _, offers := range [...][]offer{k.Terms.offers[:k.Terms.OfferCount], k.Terms.unplaced.reports[:k.Terms.unplaced.count]} {
		for i := range offers {
			codec.Near(c, &offers[i].pricedAtMs, offers[i].span.ToMs)
		}
	}
	for _, request := range [...]*awayRequest{&k.firstAway, &k.away, &k.FirstRise.base} {
		if *request != (awayRequest{}) {
			codec.Int(c, &request.pricedAtMs)
		}
	}
}

// since returns the item with all its download priced at a date, unless that is zero.
func (b Billed) since(pricedAtMs int64) Billed {
	if b.Down > 0 && pricedAtMs != 0 {
		b.Waited, b.PricedAtMs = b.Down, pricedAtMs
	}
	return b
}

// Dated gives a charged download the date and the revision of its multiplier.
func Dated(policy *model.Policy, usage outbox.Usage, pricedAtMs int64, revision model.PriceRevision) outbox.Usage {
	if usage.Downloaded|usage.Recharged > 0 && usage.DownPercent != 0 && policy.Follows(model.DatedBills) {
		usage.PricedAtMs, usage.Revision = outbox.PriceDate(pricedAtMs, policy), revision
	}
	return usage
}
