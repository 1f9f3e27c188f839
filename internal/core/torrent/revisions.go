package torrent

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
	return m.up == next.up && m.down == next.down && m.revision != next.revision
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
func (k *account) eachKept(visit func(*multipliers)) {
	for _, offers := range [...][]offer{k.terms.offers[:k.terms.offerCount], k.terms.unplaced.reports[:k.terms.unplaced.count]} {
		for i := range offers {
			visit(&offers[i].multipliers)
		}
	}
	if k.away != (awayRequest{}) {
		visit(&k.firstAway.multipliers)
		visit(&k.away.multipliers)
	}
	if k.firstRise.bytes != (proof.Pair{}) {
		visit(&k.firstRise.base.multipliers)
	}
	if k.terms.ceiling != (ceiling{}) {
		visit(&k.terms.ceiling.multipliers)
	}
}

func (k *account) hasRevisions() (found bool) {
	k.eachKept(func(m *multipliers) { found = found || m.revision != 0 })
	return found
}

// codeRevisions follows all that they belong to.
func (k *account) codeRevisions(c *codec.Coder) {
	k.eachKept(func(m *multipliers) { m.revision.Code(c) })
}
