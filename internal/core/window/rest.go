package window

import (
	"iter"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// These bound the scorer's state and the claims of a buffer that may be packed, which each announce would copy.
const restingStateBytesMax, waitingClaimsMax = 1024, 16

// AtRest reports whether the buffer is small, and only remembers: no window, witness or trial is waiting on it.
func (b *Buffer) AtRest() bool {
	_, pending := b.PendingAtMs()
	return !pending && b.isSmallAndUnwitnessed()
}

func (b *Buffer) isSmallAndUnwitnessed() bool {
	witnessed := len(b.sessions)+len(b.coldStore.entries)+len(b.audits)+len(b.subjects)+len(b.drawn) > 0
	return !witnessed && len(b.scorerState) <= restingStateBytesMax && b.claims.len() <= waitingClaimsMax
}

// OnlyAwaitsTime reports whether the buffer is small, and needs nothing until its next window is due. That window is
// then Sealable, its LagMs follows from PendingAtMs alone, and the buffer has no FreeDownloaders.
func (b *Buffer) OnlyAwaitsTime(policy *model.Policy) bool {
	heldUp := b.waitedAtMs != 0 || len(b.unreported) > 0
	if heldUp || b.sealed != nil || !b.isSmallAndUnwitnessed() {
		return false
	}
	for range b.FreeDownloaders(0, policy) {
		return false
	}
	return !b.HasFreeDownloads()
}

// Claimants yields the member of each unsealed claim.
func (q *windowQueue) Claimants() iter.Seq[model.MemberID] {
	return func(yield func(model.MemberID) bool) {
		for claim := range q.claims.all() {
			if !yield(claim.Member) {
				return
			}
		}
	}
}
