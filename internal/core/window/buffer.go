package window

import (
	"slices"
	"sort"

	"github.com/lanternhold/lanternhold/internal/core/canary"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/possession"
)

// Buffer is all that one torrent has on the way to its verdicts. Its zero value is empty.
//
// None of its four parts knows of another. Buffer's own methods are those that join them, as when a report
// becomes evidence or an audit ends with its witness's session.
type Buffer struct {
	// Canaries is nil for most torrents. The shard keeps and encodes it.
	Canaries *canary.Book

	windowQueue
	coverage
	auditBook
	closedAudits
	// proofs is empty below feature level 7.
	proofs possession.Book
	index  *index // or nil; no part of a snapshot
}

// Code implements codec.Value.
func (b *Buffer) Code(c *codec.Coder) {
	b.claims.Code(c)
	codec.Uint(c, &b.claimsTaken)
	codec.Immutable(c, &b.observations)
	codec.Slice(c, &b.trials)
	codec.Int(c, &b.evidenceAtMs)
	codec.Int(c, &b.revisitAtMs)
	codec.Int(c, &b.waitedAtMs)
	codec.Int(c, &b.lastEndMs)
	if c.Decoding() {
		var state []byte
		codec.Borrowed(c, &state)
		b.scorerState = append(b.scorerState[:0], state...)
	} else {
		codec.ImmutableBytes(c, &b.scorerState)
	}
	codec.Optional(c, &b.sealed)
	b.codeSessions(c)
	codec.Uint(c, &b.sessionsEver)
	codePointers(c, &b.audits)
	codec.Slice(c, &b.isolations)
	codec.Slice(c, &b.outcomes)
	if c.AtLevel(2) {
		codec.Slice(c, &b.grants)
		codec.Slice(c, &b.arrears)
		b.closedAudits.Code(c)
		codec.Slice(c, &b.watchTakes)
	}
	if c.AtLevel(3) {
		padded, recorded := b.padding != 0, b.proofs.Len() > 0
		if codec.Flags(c, &b.unauditable, &b.undownloaded, &padded, &recorded); padded {
			codec.Int(c, &b.padding)
		}
		if recorded {
			b.proofs.Code(c)
		}
		evidence.CodeTours(c, b.observations)
	}
	if c.AtLevel(4) {
		evidence.CodeProofs(c, b.observations)
	}
	if c.Decoding() && c.Err() == nil {
		b.moveToColdStore()
	}
}

// Recycle empties the buffer, and keeps memory for the next that is decoded into it. No draft or snapshot may have seen it.
func (b *Buffer) Recycle() {
	claims, state := b.claims.first.claims[:0], b.scorerState[:0]
	*b = Buffer{}
	b.claims.first.claims, b.scorerState = claims, state
}

func codePointers[T any, P codec.Pointer[T]](c *codec.Coder, v *[]*T) {
	codec.SliceOf(c, v, func(c *codec.Coder, item **T) {
		if c.Decoding() {
			*item = new(T)
		}
		P(*item).Code(c)
	})
}

// DueThroughMs returns the end of the latest window that is due.
func DueThroughMs(clock *Clock, policy *model.Policy) int64 {
	return clock.Ago(policy.DueAfterMs()) / policy.WindowMs * policy.WindowMs
}

// Sealable returns the next window, if it is due and either has all its reports
// or has reached its deadline.
func (b *Buffer) Sealable(clock *Clock, policy *model.Policy) (model.Period, bool) {
	atMs, ok := b.PendingAtMs()
	if !ok || b.sealed != nil || atMs > DueThroughMs(clock, policy) {
		return model.Period{}, false
	}
	endMs := endOfWindow(atMs, policy)
	window := model.Period{FromMs: max(endMs-policy.WindowMs, b.lastEndMs), ToMs: endMs}
	return window, endMs <= clock.Ago(policy.DueAfterMs()+policy.DeadlineAfterMs()) || !b.reportsMissing(window, policy)
}

// LagMs returns how long the oldest window has been ready and not final. Time
// spent waiting for reports, its own or an earlier window's, is no lag.
func (b *Buffer) LagMs(clock *Clock, policy *model.Policy) int64 {
	window, ready := b.Sealable(clock, policy)
	if b.sealed != nil {
		window, ready = b.sealed.window, true
	}
	if !ready {
		return 0
	}
	waitMs := policy.DueAfterMs() + b.heldUpMs(window, policy)
	return max(0, min(clock.Ago(waitMs)-window.ToMs, clock.NowMs-b.waitedAtMs))
}

// LagsOverThroughMs returns the latest PendingAtMs of a buffer whose LagMs can be over lagMs.
func LagsOverThroughMs(lagMs int64, clock *Clock, policy *model.Policy) int64 {
	return (clock.Ago(policy.DueAfterMs()) - lagMs - 1) / policy.WindowMs * policy.WindowMs
}

// heldUpMs returns how long past due a window waits for a deadline: its own, or that of
// the latest one before it that lacks reports. The buffer does not remember which windows
// it skipped, so those count too.
func (b *Buffer) heldUpMs(window model.Period, policy *model.Policy) int64 {
	deadlineMs := policy.DeadlineAfterMs()
	back := sort.Search(int(deadlineMs/policy.WindowMs)+1, func(back int) bool {
		return b.reportsMissing(model.Period{FromMs: window.FromMs - int64(back)*policy.WindowMs, ToMs: window.ToMs}, policy)
	})
	return max(0, deadlineMs-int64(back)*policy.WindowMs)
}

// waiting reports whether the oldest window is due and lacks reports.
func (b *Buffer) waiting(clock *Clock, policy *model.Policy) bool {
	window, ready := b.Sealable(clock, policy)
	return window.ToMs != 0 && !ready
}

// scorerStateKeptMs is how long an idle torrent's scorer state lasts from level 2. The
// scorer limits what a member's downloads back over as long.
const scorerStateKeptMs = 30 * model.DayMs

// Expire forgets the sessions and audits that ended before cutoffMs, and reports whether the
// book holds nothing else that is still needed.
func (b *Buffer) Expire(cutoffMs int64, policy *model.Policy) (empty bool) {
	gapsCutoffMs, stateCutoffMs := cutoffMs, cutoffMs
	if policy.Follows(model.ClosedAudits) {
		// A claim may span a horizon, and then waits for its window.
		gapsCutoffMs -= policy.HorizonMs()
		if len(b.scorerState) > 0 && !b.undownloaded {
			stateCutoffMs = min(cutoffMs, cutoffMs+policy.HorizonMs()-scorerStateKeptMs)
		}
	}
	b.sessions = shrink(slices.DeleteFunc(b.sessions, func(s *session) bool {
		gapsAreOld := !s.open() && s.lastAtMs() < gapsCutoffMs
		return gapsAreOld || s.complete() && s.doubted.ToMs == 0 && s.lastAtMs() < cutoffMs
	}))
	b.coldStore.expire(cutoffMs)
	b.dropGrants()
	b.proofs.Expire(cutoffMs)
	b.outcomes = shrink(slices.DeleteFunc(b.outcomes, func(o memberOutcomes) bool { return o.atMs < cutoffMs }))
	b.watchTakes = shrink(slices.DeleteFunc(b.watchTakes, func(w watchTake) bool { return w.assignedAtMs < cutoffMs-watchTakesKeptMs }))
	_, pending := b.PendingAtMs()
	return !pending && len(b.sessions)+len(b.coldStore.entries)+len(b.audits)+len(b.subjects)+len(b.watchTakes) == 0 && b.lastEndMs < stateCutoffMs
}
