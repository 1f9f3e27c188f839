package reprice

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// repricedClaim is one verdict's upload.
type repricedClaim struct {
	ledger.Priced
	windowMs, unpaid int64
	prices           evidence.PricedUploads
}

// repricedClaims is one member's, by torrent and oldest first.
//
// Neither the history nor the holds alone say what is unpaid of each. An advance names no window in the history, and
// a long list of holds merges windows. Each gives an upper bound, so the lower of the two is taken.
type repricedClaims map[model.InfoHash][]repricedClaim

// follow takes the next step of the history.
func (all repricedClaims) follow(step *ledger.StoredStep, windows model.Period) {
	f, paid := &step.Finding, step.Outcome.Later.Credited
	if step.Cover != nil {
		paid += step.Cover.Advanced + step.Cover.Pardoned
	}
	switch {
	case step.Kind == ledger.StepPardon && step.Unpaid.Bytes == 0:
		for _, claims := range all {
			for i := range claims {
				claims[i].unpaid = 0
			}
		}
	case step.Kind == ledger.StepRelease:
		for _, h := range step.Release.Holds {
			claims := all[h.InfoHash]
			if i := slices.IndexFunc(claims, func(c repricedClaim) bool { return c.windowMs == h.WindowMs }); i >= 0 {
				claims[i].unpaid = max(0, claims[i].unpaid-h.Bytes)
			}
		}
	case step.Kind == ledger.StepFinding && paid >= f.Released:
		claims := all[f.InfoHash]
		for _, r := range f.Releases {
			if i := slices.IndexFunc(claims, func(c repricedClaim) bool { return c.windowMs == f.WindowStartMs-r.AgeMs }); i >= 0 {
				claims[i].unpaid = max(0, claims[i].unpaid-r.Bytes)
			}
		}
	}
	if around := f.WindowStartMs >= windows.FromMs && f.WindowStartMs <= windows.ToMs; around && step.Kind == ledger.StepFinding && f.Claimed > 0 {
		priced := ledger.Priced{InfoHash: f.InfoHash, Bytes: f.Claimed, Worth: max(0, f.Weighted)}
		all[f.InfoHash] = append(all[f.InfoHash], repricedClaim{priced, f.WindowStartMs, f.Claimed - step.Outcome.Credit.Credited, f.Prices})
	}
}

// matchHolds leaves no more unpaid than is withheld. A hold counts for the claim of its own window first.
func (all repricedClaims) matchHolds(holds ledger.Holds) {
	matched, rest := map[*repricedClaim]int64{}, []ledger.Priced{}
	for _, h := range holds {
		claims, bytes := all[h.InfoHash], h.Bytes
		for i := range claims {
			if c := &claims[i]; c.windowMs == h.WindowMs {
				own := min(bytes, c.unpaid)
				c.unpaid, matched[c], bytes = c.unpaid-own, matched[c]+own, bytes-own
			}
		}
		if bytes > 0 {
			rest = append(rest, ledger.Priced{InfoHash: h.InfoHash, Bytes: bytes, Worth: model.Scale(h.Worth, bytes, h.Bytes)})
		}
	}
	all.boundByHolds(rest)
	for c, bytes := range matched {
		c.unpaid += bytes
	}
}

// boundByHolds leaves no more unpaid than is withheld at the same torrent and price. The oldest bytes were paid first.
func (all repricedClaims) boundByHolds(holds []ledger.Priced) {
	kindOf := func(p ledger.Priced) ledger.Priced {
		return ledger.Priced{InfoHash: p.InfoHash, Bytes: 100, Worth: (model.Scale(p.Worth, 200, p.Bytes) + 1) / 2}
	}
	withheld := map[ledger.Priced]int64{}
	for _, h := range holds {
		withheld[kindOf(h)] += h.Bytes
	}
	for _, claims := range all {
		for i := range slices.Backward(claims) {
			c := &claims[i]
			c.unpaid = min(c.unpaid, withheld[kindOf(c.Priced)])
			withheld[kindOf(c.Priced)] -= c.unpaid
		}
	}
}
