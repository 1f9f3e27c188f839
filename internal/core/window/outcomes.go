package window

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score"
)

// AuditHistory counts a member's recent serving and possession audits in one swarm. It
// steers later audits, and is no evidence.
type AuditHistory struct {
	// Idle counts the serving audits in which the witness was the only leecher, and Excessive
	// those of them in which the member claimed more than it served. Busy counts the others.
	Idle, Excessive, Busy int64
	// Sampled counts the possession audits, and Verified all audits that checked a piece.
	Sampled, Verified int64
}

// Code implements codec.Value.
func (h *AuditHistory) Code(c *codec.Coder) {
	for _, n := range [...]*int64{&h.Idle, &h.Excessive, &h.Busy, &h.Sampled, &h.Verified} {
		codec.Int(c, n)
	}
}

func (h *AuditHistory) count(t *evidence.Trial) {
	if t.Verified > 0 {
		h.Verified++
	}
	switch {
	case t.Kind == model.AuditProbe:
	case t.Kind == model.AuditPossession:
		h.Sampled++
	case t.Disturbed:
		h.Busy++
	case score.Excessive(t):
		h.Idle, h.Excessive = h.Idle+1, h.Excessive+1
	default:
		h.Idle++
	}
}

type memberOutcomes struct {
	AuditHistory
	closed closedOutcomes
	member model.MemberID
	atMs   int64 // of the latest; they expire at the horizon
	// free is set from level 3 if a sealed claim of the member's had a free download.
	free  bool
	proof partProof
	// finishedAtMs is when a witness last reported the member as a finisher.
	finishedAtMs int64
}

func (o *memberOutcomes) Code(c *codec.Coder) {
	if c.AtLevel(2) {
		o.AuditHistory.Code(c)
	} else {
		o.closed.Code(c)
	}
	o.member.Code(c)
	codec.Int(c, &o.atMs)
	if c.AtLevel(3) {
		partial, finished := o.proof.heldBytes != 0, o.finishedAtMs != 0
		if codec.Flags(c, &o.free, &partial, &finished); partial {
			o.proof.Code(c)
		}
		if finished {
			codec.Near(c, &o.finishedAtMs, o.atMs)
		}
	}
}

func (book *auditBook) findOutcomes(member model.MemberID) (int, bool) {
	return slices.BinarySearchFunc(book.outcomes, member, func(o memberOutcomes, m model.MemberID) int { return cmp.Compare(o.member, m) })
}

// AuditHistory returns a member's. Once its proof has lapsed, the earlier requests for a piece do not count.
func (book *auditBook) AuditHistory(member model.MemberID) AuditHistory {
	i, ok := book.findOutcomes(member)
	if !ok {
		return AuditHistory{}
	}
	history, proof := book.outcomes[i].AuditHistory, &book.outcomes[i].proof
	if proof.lapsed {
		history.Sampled, history.Verified = proof.sampled, 0
	}
	return history
}

// Invites reports whether a member's audit takes its call from anywhere. Every second one does, until it has sent a piece.
// So does the first if trials could neither dial it nor get its call, since a client that is refused shuns that witness host.
func (b *Buffer) Invites(member model.MemberID) bool {
	audits, trials := b.AuditHistory(member), b.TrialHistory(member)
	asked := audits.Idle + audits.Busy + audits.Sampled
	inTurn := asked%2 == 1 || asked == 0 && trials.Unreached()
	return audits.Verified == 0 && inTurn
}

func (book *auditBook) countOutcome(a *audit, policy *model.Policy) {
	t, level2 := &a.trial, policy.Follows(model.ClosedAudits)
	closed := t.Kind == model.AuditClosed && !t.Disturbed
	if !t.Shown || !level2 && !closed {
		return
	}
	i, ok := book.findOutcomes(t.Member)
	if !ok {
		book.outcomes = slices.Insert(book.outcomes, i, memberOutcomes{member: t.Member})
	}
	o := &book.outcomes[i]
	o.atMs = t.ToMs
	o.countProof(a)
	if level2 {
		o.count(t)
	} else {
		o.closed.count(t)
	}
}

// The bounds on the takes of watches that a buffer remembers: as long as staff's order can
// stand, and several times as many as it can have watchers.
const (
	watchTakesKeptMs = 30 * model.DayMs
	watchTakesMax    = 256
)

// watchTake is what a watch that has ended took.
type watchTake struct{ assignedAtMs, bytes int64 }

func (w *watchTake) Code(c *codec.Coder) {
	codec.Int(c, &w.assignedAtMs)
	codec.Int(c, &w.bytes)
}

// endWatch remembers a watch's take. One that came and lacks a report may have taken it all.
func (book *auditBook) endWatch(a *audit, s *session) {
	bytes := min(a.trial.Received, a.TakeBytes)
	if s != nil && s.joined && !s.complete() {
		bytes = a.TakeBytes
	}
	if bytes == 0 {
		return
	}
	if len(book.watchTakes) == watchTakesMax {
		book.watchTakes[1].bytes = model.Add(book.watchTakes[1].bytes, book.watchTakes[0].bytes)
		book.watchTakes = slices.Delete(book.watchTakes, 0, 1)
	}
	book.watchTakes = append(book.watchTakes, watchTake{a.FromMs, bytes})
}

// Watches returns how many watchers are in the swarm, and what those that were assigned
// since a time have taken or still may.
func (b *Buffer) Watches(sinceMs int64) (watchers, takenBytes int64) {
	for _, w := range b.watchTakes {
		if w.assignedAtMs >= sinceMs {
			takenBytes = model.Add(takenBytes, w.bytes)
		}
	}
	for _, a := range b.audits {
		if a.Kind != model.AuditWatch {
			continue
		}
		bytes := a.TakeBytes
		if s := b.sessionOf(a); s != nil && s.open() {
			watchers++
		} else {
			bytes = min(bytes, a.trial.Received)
		}
		if a.FromMs >= sinceMs {
			takenBytes = model.Add(takenBytes, bytes)
		}
	}
	return watchers, takenBytes
}
