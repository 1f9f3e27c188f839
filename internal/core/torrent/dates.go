package torrent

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

func (k *account) hasDates() bool {
	dated := func(o offer) bool { return o.pricedAtMs != 0 }
	return k.firstAway.pricedAtMs|k.away.pricedAtMs|k.firstRise.base.pricedAtMs != 0 ||
		slices.ContainsFunc(k.terms.offers[:k.terms.offerCount], dated) || slices.ContainsFunc(k.terms.unplaced.reports[:k.terms.unplaced.count], dated)
}

// codeDates follows all that it dates.
func (k *account) codeDates(c *codec.Coder) {
	for _, offers := range [...][]offer{k.terms.offers[:k.terms.offerCount], k.terms.unplaced.reports[:k.terms.unplaced.count]} {
		for i := range offers {
			codec.Near(c, &offers[i].pricedAtMs, offers[i].span.ToMs)
		}
	}
	for _, request := range [...]*awayRequest{&k.firstAway, &k.away, &k.firstRise.base} {
		if *request != (awayRequest{}) {
			codec.Int(c, &request.pricedAtMs)
		}
	}
}

// since returns the item with all its download priced at a date, unless that is zero.
func (b billed) since(pricedAtMs int64) billed {
	if b.Down > 0 && pricedAtMs != 0 {
		b.waited, b.pricedAtMs = b.Down, pricedAtMs
	}
	return b
}

// queueWaited takes out of an item's usage the download that has an earlier date, and queues that by itself.
func (s *Shard) queueWaited(sw *swarm, usage *outbox.Usage, item *billed) {
	if item.waited == 0 || usage.DownPercent == 0 || outbox.PriceDate(item.pricedAtMs, &s.policy) == outbox.PriceDate(s.clock.NowMs, &s.policy) {
		return
	}
	earlier := *usage
	earlier.Uploaded, earlier.Downloaded, usage.Downloaded = 0, item.waited, usage.Downloaded-item.waited
	s.addUsage(sw, s.dated(earlier, item.pricedAtMs, item.revision))
}

func (s *Shard) dated(usage outbox.Usage, pricedAtMs int64, revision model.PriceRevision) outbox.Usage {
	if usage.Downloaded|usage.Recharged > 0 && usage.DownPercent != 0 && s.policy.Follows(model.DatedBills) {
		usage.PricedAtMs, usage.Revision = outbox.PriceDate(pricedAtMs, &s.policy), revision
	}
	return usage
}
