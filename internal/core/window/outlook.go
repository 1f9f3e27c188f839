package window

import "github.com/lanternhold/lanternhold/internal/core/model"

// Unsealed returns a member's claimed upload that no window has been sealed with yet.
func (b *Buffer) Unsealed(member model.MemberID) (bytes int64) {
	for claim := range b.claims.all() {
		if claim.Member == member {
			bytes = model.Add(bytes, claim.Uploaded)
		}
	}
	return bytes
}

// NextDueMs returns when the next window falls due if the shard serves until then, or
// zero if nothing waits to be scored.
func (b *Buffer) NextDueMs(policy *model.Policy) int64 {
	atMs, pending := b.PendingAtMs()
	if !pending {
		return 0
	}
	return endOfWindow(atMs, policy) + policy.DueAfterMs()
}

// SealedThroughMs returns the end of the last window that was sealed, or zero.
func (b *Buffer) SealedThroughMs() int64 { return b.lastEndMs }
