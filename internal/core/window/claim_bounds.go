package window

import (
	"iter"
	"math"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// claimBounds sums up some claims. While a storm's window is due, each tick and each
// witness's report asks about them, and a walk over its claims would hold up the shard for milliseconds.
type claimBounds struct {
	fromMs, uploadFromMs, toMs int64
	// idle spans the times in which their uploads may have begun, if idle announces were copies.
	idle model.Period
	// joins counts those that show a new leecher, and free says that any may download at less than the full charge.
	joins int64
	free  bool
}

var noClaims = claimBounds{
	fromMs: math.MaxInt64, uploadFromMs: math.MaxInt64, toMs: math.MinInt64, idle: model.Period{FromMs: math.MaxInt64, ToMs: math.MinInt64},
}

func joinsOf(claim *evidence.Claim) int64 {
	if claim.Joined && claim.LeftAfter > 0 {
		return 1
	}
	return 0
}

// idleTimeOf may be empty.
func idleTimeOf(claim *evidence.Claim) model.Period {
	return model.Period{FromMs: claim.FromMs - int64(claim.IdleMs), ToMs: claim.FromMs}
}

// take follows a claim that is new, or into which a later one has been merged. Its joins must then have been taken off.
func (b *claimBounds) take(claim *evidence.Claim) {
	b.fromMs, b.toMs = min(b.fromMs, claim.FromMs), max(b.toMs, claim.ToMs)
	b.joins, b.free = b.joins+joinsOf(claim), b.free || downloadsFree(claim) || partlyFree(claim)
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

// mayHaveFree returns false only if no claim downloads at less than the full charge. For a short list it does not look.
func (l *claimList) mayHaveFree() bool {
	if len(l.rest) == 0 {
		return true
	}
	for _, bounds := range l.through(math.MaxInt64) {
		if bounds.free {
			return true
		}
	}
	return false
}
