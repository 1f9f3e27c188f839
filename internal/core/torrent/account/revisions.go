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

// kept lists the multipliers of all of k's bytes that have yet to be counted, and then nil. A visitor would move each account to the heap.
func (k *Account) kept() (all [2*offersMax + 4]*multipliers) {
	n := 0
	for i := range k.Terms.OfferCount {
		all[n], n = &k.Terms.offers[i].multipliers, n+1
	}
	for i := range k.Terms.unplaced.count {
		all[n], n = &k.Terms.unplaced.reports[i].multipliers, n+1
	}
	if k.away != (awayRequest{}) {
		all[n], all[n+1], n = &k.firstAway.multipliers, &k.away.multipliers, n+2
	}
	if k.FirstRise.bytes != (proof.Pair{}) {
		all[n], n = &k.FirstRise.base.multipliers, n+1
	}
	if k.Terms.ceiling != (ceiling{}) {
		all[n] = &k.Terms.ceiling.multipliers
	}
	return all
}

func (k *Account) hasRevisions() bool {
	for _, m := range k.kept() {
		if m != nil && m.Revision != 0 {
			return true
		}
	}
	return false
}

// codeRevisions follows all that they belong to.
func (k *Account) codeRevisions(c *codec.Coder) {
	for _, m := range k.kept() {
		if m != nil {
			m.Revision.Code(c)
		}
	}
}
