package account

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// From feature level 6 multipliers name their revision, and bytes that wait to be counted keep that with their terms.

func multipliersOf(terms *model.Terms) multipliers {
	return multipliers{terms.UpPercent, terms.DownPercent, terms.Revision}
}

func (m *multipliers) isRenamedBy(next *multipliers) bool {
	return m.UpPercent == next.UpPercent && m.DownPercent == next.DownPercent && m.Revision != next.Revision
}

// firstRenamed returns the first offer that differs from the next only in its revision, or -1.
// A full list joins those two, so that revisions never cost any bytes their price.
func firstRenamed(offers []offer) int {
	for i := range len(offers) - 1 {
		if offers[i].isRenamedBy(&offers[i+1].multipliers) {
			return i
		}
	}
	return -1
}

// eachKept visits the multipliers of all of k's bytes that have yet to be counted.
func (k *Account) eachKept(visit func(*multipliers)) {
	for _, offers := range [...][]offer{k.Terms.offers[:k.Terms.OfferCount], k.Terms.unplaced.reports[:k.Terms.unplaced.count]} {
		for i := range offers {
			visit(&offers[i].multipliers)
		}
	}
	if k.away != (awayRequest{}) {
		visit(&k.firstAway.multipliers)
		visit(&k.away.multipliers)
	}
	if k.FirstRise.bytes != (proof.Pair{}) {
		visit(&k.FirstRise.base.multipliers)
	}
	if k.Terms.ceiling != (ceiling{}) {
		visit(&k.Terms.ceiling.multipliers)
	}
}

func (k *Account) hasRevisions() (found bool) {
	k.eachKept(func(m *multipliers) { found = found || m.Revision != 0 })
	return found
}

// codeRevisions follows all that they belong to.
func (k *Account) codeRevisions(c *codec.Coder) {
	k.eachKept(func(m *multipliers) { m.Revision.Code(c) })
}
