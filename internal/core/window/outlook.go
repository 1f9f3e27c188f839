package window

import "github.com/lanternhold/lanternhold/internal/core/model"

// Unsealed returns a member's claimed upload that no window has been sealed with yet.
func (q *windowQueue) Unsealed(member model.MemberID) (bytes int64) {
	for claim := range q.claims.all() {
		if claim.Member == member {
			bytes = model.Add(bytes, claim.Uploaded)
		}
	}
	return bytes
}

// NextDueMs returns when the next window falls due if the shard serves until then, or
// zero if nothing waits to be scored.
func (q *windowQueue) NextDueMs(policy *model.Policy) int64 {
	atMs, pending := q.PendingAtMs()
	if !pending {
		return 0
	}
	return endOfWindow(atMs, policy) + policy.DueAfterMs()
}

// SealedThroughMs returns the end of the last window that was sealed, or zero.
func (q *windowQueue) SealedThroughMs() int64 { return q.lastEndMs }
