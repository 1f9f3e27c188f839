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

// IsWitnessed reports whether the buffer knows of any session, audit or trial.
func (b *Buffer) IsWitnessed() bool {
	return len(b.sessions)+len(b.coldStore.entries)+len(b.audits)+len(b.subjects)+len(b.drawn) > 0
}

// TakesOnlyClaims reports whether an announce without a claim, padding or a stopped would change nothing in it, and learn nothing from it.
func (b *Buffer) TakesOnlyClaims() bool { return !b.IsWitnessed() && len(b.outcomes) == 0 }

func (b *Buffer) isSmallAndUnwitnessed() bool {
	return !b.IsWitnessed() && len(b.scorerState) <= restingStateBytesMax && b.claims.len() <= waitingClaimsMax && !b.proofs.AsksAnyone()
}

// OnlyAwaitsTime reports whether the buffer is small, and needs nothing until its next window is due. That window is
// then Sealable, its LagMs follows from PendingAtMs alone, and the buffer has nobody to ask for a piece.
func (b *Buffer) OnlyAwaitsTime(policy *model.Policy) bool {
	heldUp := b.waitedAtMs != 0 || len(b.unreported) > 0
	if heldUp || b.sealed != nil || !b.isSmallAndUnwitnessed() {
		return false
	}
	for range b.FreeDownloaders(0, policy) {
		return false
	}
	return !b.HasFreeDownloads() && (!policy.Follows(model.ProofRecords) || !b.hasFreeProgress())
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

// Touch reads the fields that an announce will, and so fetches them into the cache.
func (b *Buffer) Touch() int64 {
	return int64(b.claims.len()+len(b.outcomes)+len(b.audits)+len(b.subjects)+len(b.drawn)) + int64(b.claimsTaken)
}

// TouchClaim does the same for a peer's last claim, to which its next may be added.
func (q *windowQueue) TouchClaim(id ClaimID) int64 {
	if i, found := q.unsealed(id); found {
		claim := q.claims.at(i)
		return claim.ToMs + int64(claim.Revision)
	}
	return 0
}
