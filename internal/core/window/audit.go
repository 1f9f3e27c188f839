package window

import (
	"iter"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// auditBook is a torrent's audits that have a session, and what it remembers of members from past ones.
// A member has at most one audit, one isolation and one entry of outcomes.
type auditBook struct {
	audits     []*audit // in the order of their sessions
	isolations []isolation
	outcomes   []memberOutcomes // in order of member
	watchTakes []watchTake
	toured     map[model.MemberID][]*audit // see bookings; no part of a snapshot
	quiet      quiet
}

// auditsMax bounds one torrent's open audits. Further assignments are declined.
const auditsMax = 1024

// audit is an assignment on its way to becoming a trial.
//
// A trial runs from the member's last announce before the assignment to its
// first after the assignment's end, so it holds every claim that the witness
// can have caused. For a closed audit neither end depends on the draw.
type audit struct {
	model.Assignment
	trial   evidence.Trial // ToMs is zero until the closing announce
	session uint64         // zero when no witness goes
	// strayed is set when its witness had another session here meanwhile. What it took
	// then would look like an excess, so there is no trial.
	strayed bool
	// unsound is set, from level 7, if its witness says that it may have been unable to reach the member.
	unsound bool
	// counted is set once the member has announced all that the witness took. Anyone
	// who sees that upload on the site knows the draw, and could download from the
	// member unannounced. So later claims are left out, which can only lower an excess.
	counted bool
	// lingerMs, from feature level 2, keeps a serving audit of an idle swarm open for one more
	// announce, at least that much later. A proxy may add its share an announce late.
	lingerMs, lingersUntilMs int64
	// booked lists a tour's members.
	booked []model.MemberID
	proof  partProof
}

func (a *audit) Code(c *codec.Coder) {
	a.Assignment.Code(c)
	a.trial.Code(c)
	codec.Uint(c, &a.session)
	partial := a.proof.heldBytes != 0
	if codec.Flags(c, &a.strayed, &a.counted, &partial, &a.unsound); partial {
		a.proof.Code(c)
	}
	if c.AtLevel(2) {
		codec.Int(c, &a.lingerMs)
		codec.Int(c, &a.lingersUntilMs)
	}
	if a.IsTour() {
		codec.Slice(c, &a.booked)
	}
}

func (cov *coverage) sessionOf(a *audit) *session {
	i, ok := cov.findSession(a.session)
	if !ok {
		return nil
	}
	return cov.sessions[i]
}

// Scene is the swarm as an audit finds it.
type Scene struct {
	// AnnouncedAtMs is when the audited member last announced.
	AnnouncedAtMs int64
	// Leechers lists the other members that leech, and stops after IsolatedLeechersMax+1.
	Leechers []model.MemberID
	// LeechedAtMs is when a leecher last finished or stopped.
	LeechedAtMs int64
}

// Holds reports whether the assignment with this ID is open.
func (book *auditBook) Holds(id uint64) bool {
	return slices.ContainsFunc(book.audits, func(a *audit) bool { return a.ID == id })
}

// Assign records a new audit, and reports whether it did. It declines
// one that is over, and one whose member or witness is busy in this swarm.
// Whether it does so never depends on the draw.
func (b *Buffer) Assign(assignment *model.Assignment, scene *Scene, clock *Clock, policy *model.Policy) bool {
	b.wake()
	if assignment.ToMs <= clock.NowMs || len(b.audits) >= auditsMax || !policy.Follows(model.ClosedAudits) && b.sessionCount() >= SessionsMax ||
		b.Audited(assignment.Member) && assignment.Member != 0 || b.OnTrial(assignment.Member) ||
		b.Hosts(assignment.Host, assignment.Witness) {
		return false
	}
	if assignment.Isolated {
		b.isolate(assignment, scene, policy)
	}
	a := &audit{Assignment: *assignment, trial: evidence.Trial{
		Assignment: assignment.ID, Kind: assignment.Kind, Member: assignment.Member, Host: assignment.Host,
		Shown: assignment.Shown, ShownPercent: assignment.ShownPercent, TakeBytes: assignment.TakeBytes,
		TakeStepBytes: assignment.TakeStepBytes, TakeLevels: assignment.TakeLevels,
		Period:    model.Period{FromMs: scene.AnnouncedAtMs},
		Disturbed: b.Contested(assignment.Member, scene),
	}}
	if policy.Follows(model.ClosedAudits) && a.Kind == model.AuditServing && !a.trial.Disturbed {
		a.lingerMs = policy.IntervalMs / 2
	}
	if a.Shown {
		s := b.openSession(a.Host, a.Witness, clock.NowMs, clock.NowMs)
		s.join, s.public = model.WitnessJoin{Addr: a.Addr, Assignment: a.ID}, a.Kind == model.AuditWatch
		a.session = s.id
		if policy.Follows(model.ClosedAudits) {
			b.grant(s.id, assignment)
		}
	}
	if s := b.subject(a.Member); policy.Follows(model.DialledTrials) && s != nil {
		if s.endTail(); len(s.Shown) > 0 {
			s.show(a.Addr.Addr())
		}
	}
	if a.Kind == model.AuditWatch {
		b.disturb(0, clock.NowMs)
	}
	b.audits, b.index, b.unauditable = append(b.audits, a), nil, false
	return true
}

// Audited reports whether an audit of member is open.
func (book *auditBook) Audited(member model.MemberID) bool {
	return slices.ContainsFunc(book.audits, func(a *audit) bool { return a.Member == member })
}

// Watched reports whether a witness that everyone is shown is in the swarm.
func (cov *coverage) Watched() bool {
	return slices.ContainsFunc(cov.sessions, func(s *session) bool { return s.open() && s.public })
}

// Hosts reports whether a witness is in the swarm, or is named by an open audit.
func (b *Buffer) Hosts(host model.HostID, witness string) bool {
	return slices.ContainsFunc(b.audits, func(a *audit) bool { return a.Host == host && a.Witness == witness }) ||
		slices.ContainsFunc(b.sessions, func(s *session) bool { return s.open() && s.of(host, witness) })
}

// Assignments yields the open audits, each with what its witness may still take of the upload audits' budget.
func (b *Buffer) Assignments() iter.Seq2[*model.Assignment, int64] {
	return func(yield func(*model.Assignment, int64) bool) {
		for _, a := range b.audits {
			var toTake int64
			if s := b.sessionOf(a); s != nil && s.open() && a.Kind != model.AuditStorage {
				toTake = max(0, a.TakeBytes-a.trial.Received)
			}
			if !yield(&a.Assignment, toTake) {
				return
			}
		}
	}
}

// Tasks yields the audits whose witness should be in the swarm now. A finished
// one is left out, or a witness host that restarted would do it again.
func (b *Buffer) Tasks(nowMs int64) iter.Seq[*model.Assignment] {
	return func(yield func(*model.Assignment) bool) {
		for _, a := range b.audits {
			s := b.sessionOf(a)
			running := s != nil && s.open() && nowMs < a.ToMs
			if running && !yield(&a.Assignment) {
				return
			}
		}
	}
}

// CancelAudits drops the open audits, which then give no trial.
func (b *Buffer) CancelAudits() {
	b.audits, b.isolations, b.index, b.toured = nil, nil, nil, nil
	b.wake()
}

// Heard is an announce as audits see it.
type Heard struct {
	Member   model.MemberID
	Uploaded int64
	// Charged is the download that it is charged for.
	Charged int64
	// Leecher is set if the peer leeches, or did until this announce.
	Leecher bool
	// Current is set when the counters are the peer's latest, so can end a trial.
	Current bool
	Stopped bool
	// Inferred is set if Uploaded is the first rise of a run that the counter had to infer, or only part of a rise.
	Inferred bool
}

// Hear follows an announce in the open audits.
func (b *Buffer) Hear(heard Heard, nowMs int64) {
	if heard.Leecher {
		b.disturb(heard.Member, nowMs)
	}
	a := b.indexed().audits[heard.Member]
	if a == nil || a.trial.ToMs != 0 {
		return
	}
	if b.wake(); a.lingerMs > 0 {
		b.hearLingering(a, heard, nowMs)
		return
	}
	if !a.counted {
		a.trial.Claimed = model.Add(a.trial.Claimed, heard.Uploaded)
		a.counted = heard.Current && b.witnessLeft(a)
	}
	over := nowMs >= a.ToMs || a.Kind != model.AuditClosed && a.counted
	if heard.Current && over {
		a.trial.ToMs = nowMs
	}
}

func (b *Buffer) hearLingering(a *audit, heard Heard, nowMs int64) {
	a.trial.Claimed = model.Add(a.trial.Claimed, heard.Uploaded)
	if !heard.Current {
		return
	}
	if a.lingersUntilMs == 0 && (b.witnessLeft(a) || nowMs >= a.ToMs) {
		a.lingersUntilMs = nowMs + a.lingerMs
	}
	ends := nowMs >= a.lingersUntilMs || a.trial.Disturbed || heard.Stopped
	if a.lingersUntilMs != 0 && ends {
		a.trial.ToMs = nowMs
	}
}

func (cov *coverage) witnessLeft(a *audit) bool {
	s := cov.sessionOf(a)
	return s != nil && s.final
}

// observe adds one report. A closed audit counts all payload from anywhere, so
// that a member which we failed to recognize does not look like a faker.
func (a *audit) observe(observations []evidence.Observation, fromWitnesses int64) {
	if a.Kind == model.AuditStorage {
		a.markStorage(observations)
	}
	t, fromAnyone := &a.trial, a.Kind == model.AuditClosed || a.Kind == model.AuditWatch
	if fromAnyone {
		t.Received = model.Add(t.Received, fromWitnesses)
	}
	for i := range observations {
		e := &observations[i]
		if fromAnyone || e.Member == a.Member {
			t.Received = model.Add(t.Received, e.Received)
			t.Verified = model.Add(t.Verified, e.Verified)
		}
		if e.Member == a.Member {
			t.Reached = true
			t.Failed = model.Add(t.Failed, e.Failed)
			t.WantedMs = model.Add(t.WantedMs, max(0, e.WantedMs))
			t.UnchokedMs = model.Add(t.UnchokedMs, max(0, e.UnchokedMs))
		}
	}
}

// voidAfterMs is how long after its end an audit waits for its member's announce and its reports.
func voidAfterMs(policy *model.Policy) int64 {
	return max(ListedMs(policy), policy.DueAfterMs()+policy.DeadlineAfterMs())
}

// watchStaysOnMs is how long after its end a watch may stay to finish a piece.
func watchStaysOnMs(policy *model.Policy) int64 { return 2 * policy.IntervalMs }

// endAudits turns finished audits into trials. One whose member never announced
// again, or whose reports never became complete, is void: never a zero.
func (b *Buffer) endAudits(clock *Clock, policy *model.Policy) {
	voidBeforeMs := clock.Ago(voidAfterMs(policy))
	b.isolations = slices.DeleteFunc(b.isolations, func(e isolation) bool { return e.untilMs <= clock.NowMs })
	b.audits = slices.DeleteFunc(b.audits, func(a *audit) bool {
		if a.Kind == model.AuditStorage {
			return b.storageIsOver(a, clock.NowMs, voidBeforeMs)
		}
		if a.Kind == model.AuditProbe && b.witnessLeft(a) {
			a.ToMs, a.trial.ToMs = min(a.ToMs, clock.NowMs), clock.NowMs // it needs no announce, and frees its witness
		}
		if a.ToMs > clock.NowMs {
			return false // until then a repeated assignment must be recognized
		}
		s := b.sessionOf(a)
		neverCame := s != nil && !s.joined && len(s.spans) == 0
		if neverCame && s.open() {
			s.closedAtMs = clock.NowMs // the witness never came
		}
		if a.IsTour() {
			return b.endTour(a, voidBeforeMs)
		}
		if a.Kind == model.AuditWatch && policy.Follows(model.ClosedAudits) {
			if s != nil && s.open() && a.ToMs > clock.Ago(watchStaysOnMs(policy)) {
				return false
			}
			if s != nil {
				s.public = false // so a host that never leaves blocks no trial
			}
			b.endWatch(a, s)
		}
		if a.Kind == model.AuditWatch || a.strayed {
			return true
		}
		unreported := a.Shown && (s == nil || !s.complete())
		if unreported && policy.Follows(model.ProofRecords) && (s == nil || !s.open()) {
			return true // its witness never came or was given up, and it would keep every other from its member
		}
		if a.trial.ToMs == 0 || unreported {
			return a.ToMs < voidBeforeMs
		}
		b.noteEvidence(a.trial.FromMs, clock, policy)
		b.trials = append(b.trials, a.trial)
		b.countOutcome(a, policy)
		return true
	})
	if len(b.audits)+len(b.isolations) == 0 {
		b.audits, b.isolations = nil, nil
	}
}

// listedMsMin outlasts the shortest period that stock clients accept, whatever
// interval they are given.
const listedMsMin = 11 * 60 * 1000

// ListedMs is how long a silent peer stays in peer lists: it may miss one announce.
func ListedMs(policy *model.Policy) int64 {
	return max(silenceMs(policy), listedMsMin)
}

func silenceMs(policy *model.Policy) int64 { return 2*policy.LongestIntervalMs() + policy.GraceMs() }

// SweepEveryMs is how much later than ListedMs a silent peer may leave them.
func SweepEveryMs(policy *model.Policy) int64 {
	// This is chosen, so that a trial cluster's idle swarms are not unpacked all the time.
	const sweepEveryMsMin = 30_000
	if !policy.Follows(model.PromptLapses) {
		return ListedMs(policy) / 4
	}
	return max(silenceMs(policy)/4, sweepEveryMsMin)
}
