package window

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A finisher is a seeder that has sent a storage audit's witness the rest of another member's piece. To the finisher's own
// audits that witness is a leecher, or the piece would be an excess. Its report may come before, during or after them.

// noteFinishers follows a report of a storage audit.
func (b *Buffer) noteFinishers(a *audit, observations []evidence.Observation, nowMs int64) {
	for i := range observations {
		if e := &observations[i]; e.Member != 0 && e.Member != a.Member && e.Received > 0 {
			b.noteFinisher(e.Member, max(a.FromMs, min(e.FromMs, nowMs-e.LengthMs())), nowMs)
		}
	}
}

// noteFinisher disturbs the member's audits that had not ended at sinceMs, and those that will begin before nowMs.
func (b *Buffer) noteFinisher(member model.MemberID, sinceMs, nowMs int64) {
	at, found := b.findOutcomes(member)
	if !found {
		b.outcomes = slices.Insert(b.outcomes, at, memberOutcomes{member: member})
	}
	b.outcomes[at].atMs, b.outcomes[at].finishedAtMs = nowMs, nowMs

	overlaps := func(toMs int64) bool { return toMs == 0 || toMs >= sinceMs }
	if a := b.indexed().audits[member]; a != nil && overlaps(a.trial.ToMs) {
		a.trial.Disturbed, b.index = true, nil
	}
	if s := b.subject(member); s != nil && s.trial != nil && s.trial.endedAtMs >= sinceMs {
		s.trial.disturbed = true
	}
	b.trials = slices.Clone(b.trials) // a draft may be reading them
	for i := range b.trials {
		if t := &b.trials[i]; t.Member == member && overlaps(t.ToMs) {
			t.Disturbed = true
		}
	}
}

// finishedSince reports whether a member may have been a finisher since a time.
func (book *auditBook) finishedSince(member model.MemberID, sinceMs int64) bool {
	at, found := book.findOutcomes(member)
	return found && book.outcomes[at].finishedAtMs > max(0, sinceMs-1)
}
