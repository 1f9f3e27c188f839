package window

import (
	"iter"
	"math"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// claimBounds sums up the times of some claims. While a storm's window is due, each tick and each
// witness's report asks for those, and a walk over its claims would hold up the shard for milliseconds.
type claimBounds struct {
	fromMs, uploadFromMs, toMs int64
	// idle spans the times in which their uploads may have begun, if idle announces were copies.
	idle model.Period
}

var noClaims = claimBounds{math.MaxInt64, math.MaxInt64, math.MinInt64, model.Period{FromMs: math.MaxInt64, ToMs: math.MinInt64}}

// idleTimeOf may be empty.
func idleTimeOf(claim *evidence.Claim) model.Period {
	return model.Period{FromMs: claim.FromMs - int64(claim.IdleMs), ToMs: claim.FromMs}
}

// take follows a claim that is new, or into which a later one has been merged.
func (b *claimBounds) take(claim *evidence.Claim) {
	b.fromMs, b.toMs = min(b.fromMs, claim.FromMs), max(b.toMs, claim.ToMs)
	if claim.Uploaded > 0 {
		b.uploadFromMs = min(b.uploadFromMs, claim.FromMs)
	}
	if idle := idleTimeOf(claim); claim.IdleMs > 0 {
		b.idle = model.Period{FromMs: min(b.idle.FromMs, idle.FromMs), ToMs: max(b.idle.ToMs, idle.ToMs)}
	}
}

// through yields, with their bounds, the pages of the claims before the first that ends after a time. It reads the claims of only two.
func (l *claimList) through(toMs int64) iter.Seq2[[]evidence.Claim, claimBounds] {
	return func(yield func([]evidence.Claim, claimBounds) bool) {
		for n, claims := -1, l.first.claims; ; n, claims = n+1, l.rest[n+1].claims {
			bounds, own := noClaims, 0
			if n >= 0 && l.rest[n].bounds.toMs <= toMs {
				bounds, own = l.rest[n].bounds, len(claims)
			}
			for ; own < len(claims) && claims[own].ToMs <= toMs; own++ {
				bounds.take(&claims[own])
			}
			if !yield(claims[:own], bounds) || own < len(claims) || n+1 == len(l.rest) {
				return
			}
		}
	}
}
