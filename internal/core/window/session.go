package window

import (
	"iter"
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// SessionsMax bounds, at level 1, the sessions that one torrent has seen within the horizon.
	// Level 2 has quotas for each witness host instead.
	SessionsMax = 16384
	// spansMax bounds the holes in one session's reports. A report that would make another is refused.
	// It is more than the reports of a horizon, at the usual three in half an hour.
	spansMax = 1024
	// spansMaxAtLevel2 is that bound before feature level 3, where such a report is acknowledged and dropped.
	spansMaxAtLevel2 = 256
	// reportTransitMs is how much longer than its join a prompt report may take to be logged.
	// It is derived from the time that an election takes.
	reportTransitMs = 1000
	// clockErrorMs is derived: logged time may lag a true clock by this much before a node stops stamping.
	clockErrorMs = 2000
)

// session is one witness's time in one swarm, from which reports are expected. An
// assignment, a join or a report opens it, whichever comes first.
type session struct {
	id      uint64
	host    model.HostID
	witness string
	join    model.WitnessJoin
	joined  bool
	// otherAddr, from feature level 3, is where a second join says that it listens in the other address family.
	otherAddr netip.AddrPort
	// public is set when everyone is shown the witness, and not one member alone.
	public  bool
	startMs int64
	spans   []model.Period // what reports cover, in order and apart
	// numbers is kept if the first report came from feature level 3 on.
	numbers numberRuns
	lastSeq uint64
	final   bool // then the session ended with its last span
	// closedAtMs is when the witness was given up for silent, or zero.
	closedAtMs int64
	// heardAtMs is when its last event came. From feature level 3 it stops once the session is over.
	heardAtMs int64
	// aheadMs, from feature level 3, is the most by which the witness's clock can be ahead.
	aheadMs int64
	// behindMs, from feature level 3, is the most by which it can be behind, or zero while that is unknown.
	behindMs int64
	// gapEnds, from feature level 3, has one for each gap that a later report shows, in order.
	gapEnds []gapEnd
	// overdueWindows, from feature level 3, counts the windows that were sealed without its reports.
	overdueWindows int64
	// barred, from feature level 3, is set once arrears have ended it. That stands when its host is forgiven.
	barred bool
	// openedAtMs, from feature level 4, is the logged time of its first event, or of that of a session whose debts it shares.
	openedAtMs int64
	// shared is set if its reports may be those of another session with the same name and openedAtMs.
	shared bool
	// equalJoins is kept from feature level 4, unless the session has an assignment or names its stay.
	equalJoins equalJoins
	// mayBeRetry is set if an equal join opened it, which may have come before the end of the session that it equals.
	mayBeRetry bool
	// doubted, from feature level 5, is when another stay with an equal join may have gone unreported.
	doubted model.Period
}

// codeHead codes the start of a session. A decoder stops before the join if that is nil.
func codeHead(c *codec.Coder, id *uint64, host *model.HostID, witness *[]byte, join *model.WitnessJoin) {
	codec.Uint(c, id)
	codec.Uint(c, host)
	codec.Borrowed(c, witness)
	if join != nil {
		join.Code(c)
	}
}

func (s *session) Code(c *codec.Coder) {
	witness := []byte(s.witness)
	codeHead(c, &s.id, &s.host, &witness, &s.join)
	if c.Decoding() {
		s.witness = string(witness)
	}
	timed, rejoined, doubted := s.openedAtMs != 0, s.equalJoins.count > 0, s.doubted.ToMs != 0
	if codec.Flags(c, &s.joined, &timed, &s.shared, &s.mayBeRetry, &rejoined, &doubted); timed {
		codec.Int(c, &s.openedAtMs)
	}
	if doubted {
		s.doubted.Code(c)
	}
	if rejoined {
		s.equalJoins.Code(c)
	}
	codec.Bool(c, &s.public)
	codec.Int(c, &s.startMs)
	codec.Slice(c, &s.spans)
	codec.Uint(c, &s.lastSeq)
	ahead, gapped, overdue, numbered := s.aheadMs != 0, len(s.gapEnds) > 0, s.overdueWindows != 0, len(s.numbers) > 0
	behind, dualStack := s.behindMs != 0, s.otherAddr.IsValid()
	codec.Flags(c, &s.final, &ahead, &gapped, &overdue, &numbered, &behind, &s.barred, &dualStack)
	if dualStack {
		codec.AddrPort(c, &s.otherAddr)
	}
	if behind {
		codec.Int(c, &s.behindMs)
	}
	if numbered {
		codec.Slice(c, (*[]numberRun)(&s.numbers))
	}
	if ahead {
		codec.Int(c, &s.aheadMs)
	}
	if gapped {
		codec.Slice(c, &s.gapEnds)
	}
	if overdue {
		codec.Int(c, &s.overdueWindows)
	}
	codec.Int(c, &s.closedAtMs)
	codec.Int(c, &s.heardAtMs)
}

func (s *session) open() bool { return !s.final && s.closedAtMs == 0 }

func (s *session) present() bool { return s.joined && s.open() }

func (s *session) of(host model.HostID, witness string) bool {
	return s.host == host && s.witness == witness
}

func (s *session) coveredToMs() int64 {
	if len(s.spans) == 0 {
		return s.startMs
	}
	return s.spans[len(s.spans)-1].ToMs
}

// lastAtMs is the time from which the session is kept for a horizon.
func (s *session) lastAtMs() int64 { return max(s.heardAtMs, s.coveredToMs()) }

func (s *session) hasFirst() bool { return len(s.spans) > 0 && s.spans[0].FromMs <= s.startMs }

// complete reports whether the session has ended and no report of it is missing.
func (s *session) complete() bool {
	wholeTime := s.final && len(s.spans) == 1 && s.hasFirst()
	return wholeTime && !s.numbers.skipsAny()
}

// lacks reports whether part of period lies in the session and in no report.
func (s *session) lacks(period model.Period) bool {
	expected := model.Period{FromMs: max(period.FromMs, s.startMs), ToMs: min(period.ToMs, s.expectedToMs())}
	return expected.LengthMs() > 0 && !s.covers(expected)
}

func (s *session) covers(period model.Period) bool {
	return slices.ContainsFunc(s.spans, func(span model.Period) bool {
		return span.FromMs <= period.FromMs && period.ToMs <= span.ToMs
	})
}

// repeats reports whether the session has had this report already. The period
// decides, since a witness that joins again may number its reports afresh.
func (s *session) repeats(report *model.WitnessReport) bool {
	if report.Seq < s.lastSeq && s.numbers.lacks(report.Seq) {
		return false
	}
	if i, had := s.numbers.find(report.Seq); had && report.LengthMs() == 0 && (report.ToMs < s.numbers[i].FromMs || report.ToMs > s.numbers[i].ToMs) {
		return false // another session's, under the same number
	}
	if report.LengthMs() == 0 {
		endsIt := report.Final && !s.final
		return report.Seq <= s.lastSeq && s.covers(report.Period) && !endsIt
	}
	return s.covers(report.Period) || report.Seq <= s.lastSeq &&
		slices.ContainsFunc(s.spans, func(span model.Period) bool { return span.OverlapMs(report.Period) > 0 })
}

// hasRoomFor reports whether a report leaves the session within spansMax.
func (s *session) hasRoomFor(report *model.WitnessReport) bool {
	touches := func(span model.Period) bool { return span.FromMs <= report.ToMs && report.FromMs <= span.ToMs }
	return (len(s.spans) < spansMax || slices.ContainsFunc(s.spans, touches)) &&
		(len(s.numbers) < spansMax || len(s.numbers.with(report)) <= spansMax)
}

// take enters a report that is no repeat, and reports whether it did.
func (s *session) take(report *model.WitnessReport, cutOff bool, nowMs int64, policy *model.Policy) bool {
	heardAtMs, limit := nowMs, spansMaxAtLevel2
	if policy.Follows(model.NumberedReports) {
		limit = spansMax
		beganByMs := s.beganByMs(report, nowMs, policy)
		if cutOff && !report.Final {
			beganByMs = min(beganByMs, s.closedAtMs) // nothing later is owed
		}
		defer s.noteGapEnds(report, beganByMs)
		if len(s.spans) == 0 || len(s.numbers) > 0 {
			s.numbers = s.numbers.with(report)
		}
		// A stream of late reports must neither keep the session nor stretch a gap that level 2 left.
		if s.final || cutOff && !report.Final {
			heardAtMs = max(s.heardAtMs, s.closedAtMs)
		}
	}
	if covered := s.cover(report.Period, limit); !covered {
		return false
	}
	s.lastSeq, s.heardAtMs = max(s.lastSeq, report.Seq), heardAtMs
	s.final = s.final || report.Final && report.ToMs == s.coveredToMs()
	return true
}

// cover adds a report's period, unless that makes more spans than a limit.
func (s *session) cover(period model.Period, limit int) bool {
	first := 0
	for first < len(s.spans) && s.spans[first].ToMs < period.FromMs {
		first++
	}
	end := first
	for ; end < len(s.spans) && s.spans[end].FromMs <= period.ToMs; end++ {
		period = model.Period{FromMs: min(period.FromMs, s.spans[end].FromMs), ToMs: max(period.ToMs, s.spans[end].ToMs)}
	}
	if end == first && len(s.spans) == limit {
		return false
	}
	s.spans = slices.Replace(s.spans, first, end, period)
	return true
}

func (b *Buffer) openSession(host model.HostID, witness string, startMs, nowMs int64) *session {
	for _, a := range b.audits {
		if a.Shown && a.Host == host && a.Witness == witness {
			a.strayed = true
		}
	}
	b.sessionsEver++
	s := &session{id: b.sessionsEver, host: host, witness: witness, public: true, startMs: startMs, heardAtMs: nowMs}
	b.sessions = append(b.sessions, s)
	return s
}

// OpenSessions yields the machine of each session from which more reports are expected.
func (cov *coverage) OpenSessions() iter.Seq[model.HostID] {
	return func(yield func(model.HostID) bool) {
		for _, s := range cov.sessions {
			if s.open() && !yield(s.host) {
				return
			}
		}
	}
}

// WithinLimit reports whether an event is within SessionsMax. Open sessions can always go on.
func (b *Buffer) WithinLimit(event *model.WitnessEvent) bool {
	return b.sessionCount() < SessionsMax || event.Report != nil && b.Hosts(event.Host, event.Witness)
}

// awaiting returns the session that a join belongs to, if an assignment or a report
// that overtook the join has opened it, or if that session has joined already.
func (cov *coverage) awaiting(event *model.WitnessEvent, policy *model.Policy) (awaited *session, repeat bool) {
	for s := range cov.sessionsNamed(event.Witness) {
		switch {
		case !s.of(event.Host, event.Witness):
		case s.joined && s.isRetriedBy(event.Join, policy):
			return s, true
		case s.joined:
		case s.join.Assignment != 0 && s.join.Assignment == event.Join.Assignment:
			awaited = s
		case s.join.Assignment == 0 && awaited == nil:
			awaited = s
		}
	}
	return awaited, false
}

// isRetriedBy reports whether a join may be the session's own again. Only one that
// equals it can be, and a join under its peer id while it is open adds nothing.
func (s *session) isRetriedBy(join *model.WitnessJoin, policy *model.Policy) bool {
	if s.join.PeerID != join.PeerID {
		return false
	}
	addressFits := s.join.Addr == join.Addr || s.open() || s.isWidenedBy(join)
	return !policy.Follows(model.NumberedReports) || s.join.Assignment == join.Assignment && addressFits
}

// isWidenedBy reports whether a join under the session's peer id and assignment is for its other address family.
func (s *session) isWidenedBy(join *model.WitnessJoin) bool {
	return join.Assignment != 0 && join.Addr.Addr().Is4() != s.join.Addr.Addr().Is4()
}

// Admit is asked before an event opens a session that nobody assigned. If it returns
// an error, the event changes nothing.
type Admit func() error

// Join records a PlainJoin, by which a witness entered the swarm. A repeat changes nothing.
func (b *Buffer) Join(event *model.WitnessEvent, admit Admit, clock *Clock, policy *model.Policy) error {
	b.wake()
	b.index = nil
	s, repeat := b.awaiting(event, policy)
	if repeat {
		if policy.Follows(model.NumberedReports) && !s.final && !s.otherAddr.IsValid() && s.isWidenedBy(event.Join) {
			s.otherAddr = event.Join.Addr
		}
		return nil
	}
	if s == nil {
		if err := admit(); err != nil {
			return err
		}
		s = b.openSession(event.Host, event.Witness, clock.NowMs, clock.NowMs)
		s.public = b.listsAtOpening(s, policy) && event.Join.Assignment == 0 // an audit that is over is shown to nobody
	}
	b.dropRetries(event)
	b.takeFromColdStore(s)
	if len(s.spans) == 0 {
		s.closedAtMs = 0
		// An assigned witness may be at work long before its join is logged, so it owes reports from its assignment.
		if s.join.Assignment == 0 || !policy.Follows(model.NumberedReports) {
			s.startMs = clock.NowMs
		}
	}
	s.join, s.joined, s.heardAtMs = *event.Join, true, clock.NowMs
	return nil
}

// admitReport refuses a report that its session cannot take. The witness is told, since
// windows are sealed without regard to it.
func (cov *coverage) admitReport(s *session, report *model.WitnessReport, first bool, nowMs int64, policy *model.Policy) error {
	// A final report lets a session that was cut off list one last gap, which a host gets only so often.
	owed := !report.Final && (report.FromMs+s.mostBehindMs(report, first, nowMs) < s.closedAtMs || s.fillsGap(report))
	switch {
	case !s.hasRoomFor(report):
		return fsm.Refuse(fsm.Conflict, "this stay has %d gaps; send this report again after those that are missing", spansMax)
	case cov.isCutOff(s, nowMs, policy) && !owed && (!report.Final || cov.overdueWindows(s.host, nowMs, policy) >= hostOverdueWindowsMax):
		return fsm.Refuse(fsm.Conflict, "this stay kept owing reports, so it was ended at %d", s.closedAtMs)
	}
	return nil
}

// Advance closes the sessions of silent witnesses, calling silent for each, and ends
// audits. It reports whether any session or audit is still open.
func (b *Buffer) Advance(clock *Clock, policy *model.Policy, silent func(model.HostID)) (watched bool) {
	b.index = nil
	level2 := policy.Follows(model.MissingReports)
	if policy.Follows(model.NumberedReports) {
		b.denyRevokedTakes(clock, policy)
	}
	if level2 {
		b.sessions = slices.DeleteFunc(b.sessions, func(s *session) bool { return !s.complete() && policy.Revokes(s.host) })
	}
	silentSinceMs := clock.Ago(policy.DeadlineAfterMs())
	for _, s := range b.sessions {
		if s.open() && (s.heardAtMs <= silentSinceMs || b.closedByArrears(s, clock.NowMs, policy)) {
			s.closedAtMs = clock.NowMs
			silent(s.host)
		}
		if level2 && s.open() && b.grantOf(s.id).listedToMs < clock.NowMs {
			s.public = false
		}
		watched = watched || s.open()
	}
	b.endAudits(clock, policy)
	b.moveToColdStore()
	b.dropGrants()
	b.quiet = quiet{b.nextDeadlineMs(clock.NowMs, policy), policy.Revision}
	return watched || len(b.audits)+len(b.isolations) > 0
}
