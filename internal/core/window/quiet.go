package window

import (
	"math"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// quiet is the time in which Advance would change nothing, unless the sessions, audits, isolations or arrears change
// first. Whatever changes those calls wake. It is no part of a snapshot, so it must never show in a result.
//
// A large site has thousands of open audits in each shard, and few of them end at any one tick.
type quiet struct {
	untilMs  int64
	revision uint64 // of the policy
}

func (book *auditBook) wake() { book.quiet.untilMs = 0 }

// IsQuiet reports whether Advance would change nothing, and return true.
func (book *auditBook) IsQuiet(clock *Clock, policy *model.Policy) bool {
	return clock.NowMs < book.quiet.untilMs && policy.Revision == book.quiet.revision
}

// nextDeadlineMs follows Advance, and returns the earliest time at which that may do more. Outages only put off the
// deadlines that count served time, so the buffer stays awake from when one of those may have passed until it has.
func (b *Buffer) nextDeadlineMs(nowMs int64, policy *model.Policy) int64 {
	nextMs, watched := int64(math.MaxInt64), len(b.audits)+len(b.isolations) > 0
	for _, s := range b.sessions {
		if !s.open() {
			continue
		}
		if nextMs, watched = min(nextMs, s.heardAtMs+policy.DeadlineAfterMs()), true; s.public {
			nextMs = min(nextMs, b.grantOf(s.id).listedToMs)
		}
	}
	for i := range b.isolations {
		nextMs = min(nextMs, b.isolations[i].untilMs)
	}
	for _, a := range b.audits {
		nextMs = min(nextMs, a.ToMs+voidAfterMs(policy))
		for _, atMs := range [...]int64{a.ToMs, a.FromMs + storageRepeatMs} {
			if atMs > nowMs {
				nextMs = min(nextMs, atMs)
			}
		}
		if a.Kind == model.AuditWatch {
			nextMs = min(nextMs, a.ToMs+watchStaysOnMs(policy))
		}
		if a.Kind == model.AuditProbe && b.witnessLeft(a) {
			return 0 // it ends at the latest tick
		}
	}
	if !watched {
		return 0
	}
	return nextMs
}
