package window

import (
	"cmp"
	"iter"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// SessionsMax bounds, at level 1, the sessions that one torrent has seen within the horizon.
	// Level 2 has quotas for each witness host instead.
	SessionsMax = 16384
	// spansMax bounds the holes in one session's reports. A report that would make
	// another is dropped, and so stays missing.
	spansMax = 256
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
	// public is set when everyone is shown the witness, and not one member alone.
	public  bool
	startMs int64
	spans   []model.Period // what reports cover, in order and apart
	lastSeq uint64
	final   bool // then the session ended with its last span
	// closedAtMs is when the witness was given up for silent, or zero.
	closedAtMs int64
	heardAtMs  int64
	// aheadMs, from feature level 3, is by how much the witness's clock has been seen to be ahead.
	aheadMs int64
	// behindMs, from feature level 3, is the most by which its clock can have been behind at the end of a gap.
	behindMs int64
	// overdueWindows, from feature level 3, counts the windows that were sealed without its reports.
	overdueWindows int64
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
	codec.Bool(c, &s.joined)
	codec.Bool(c, &s.public)
	codec.Int(c, &s.startMs)
	codec.Slice(c, &s.spans)
	codec.Uint(c, &s.lastSeq)
	ahead, behind, overdue := s.aheadMs != 0, s.behindMs != 0, s.overdueWindows != 0
	codec.Flags(c, &s.final, &ahead, &behind, &overdue)
	if ahead {
		codec.Int(c, &s.aheadMs)
	}
	if behind {
		codec.Int(c, &s.behindMs)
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

// complete reports whether the session has ended and no report of it is missing.
func (s *session) complete() bool {
	return s.final && len(s.spans) == 1 && s.spans[0].FromMs <= s.startMs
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
	if report.LengthMs() == 0 {
		return report.Seq <= s.lastSeq && s.covers(report.Period) && (s.final || !report.Final)
	}
	return s.covers(report.Period) || report.Seq <= s.lastSeq &&
		slices.ContainsFunc(s.spans, func(span model.Period) bool { return span.OverlapMs(report.Period) > 0 })
}

// cover adds a report's period, unless that makes too many holes.
func (s *session) cover(period model.Period) bool {
	first := 0
	for first < len(s.spans) && s.spans[first].ToMs < period.FromMs {
		first++
	}
	end := first
	for ; end < len(s.spans) && s.spans[end].FromMs <= period.ToMs; end++ {
		period = model.Period{FromMs: min(period.FromMs, s.spans[end].FromMs), ToMs: max(period.ToMs, s.spans[end].ToMs)}
	}
	if end == first && len(s.spans) == spansMax {
		return false
	}
	s.spans = slices.Replace(s.spans, first, end, period)
	return true
}

func (b *Buffer) openSession(host model.HostID, witness string, startMs, nowMs int64) *session {
	for _, a := range b.audits {
		a.strayed = a.strayed || a.Shown && a.Host == host && a.Witness == witness
	}
	b.sessionsEver++
	s := &session{id: b.sessionsEver, host: host, witness: witness, public: true, startMs: startMs, heardAtMs: nowMs}
	b.sessions = append(b.sessions, s)
	return s
}

// OpenSessions yields the machine of each session from which more reports are expected.
func (b *Buffer) OpenSessions() iter.Seq[model.HostID] {
	return func(yield func(model.HostID) bool) {
		for _, s := range b.sessions {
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
// that overtook the join has opened it.
func (b *Buffer) awaiting(event *model.WitnessEvent, policy *model.Policy) (awaited *session, repeat bool) {
	for s := range b.sessionsNamed(event.Witness) {
		switch {
		case !s.of(event.Host, event.Witness):
		case s.joined && s.join.PeerID == event.Join.PeerID && (s.join.Assignment == event.Join.Assignment || !policy.Has(model.Level3)):
			return nil, true
		case s.joined:
		case s.join.Assignment != 0 && s.join.Assignment == event.Join.Assignment:
			awaited = s
		case s.join.Assignment == 0 && awaited == nil:
			awaited = s
		}
	}
	return awaited, false
}

// Admit is asked before an event opens a session that nobody assigned. If it returns
// an error, the event changes nothing.
type Admit func() error

// Join records that a witness entered the swarm. A repeat changes nothing.
func (b *Buffer) Join(event *model.WitnessEvent, admit Admit, clock *Clock, policy *model.Policy) error {
	b.index = nil
	s, repeat := b.awaiting(event, policy)
	if repeat {
		return nil
	}
	if s == nil {
		if err := admit(); err != nil {
			return err
		}
		s = b.openSession(event.Host, event.Witness, clock.NowMs, clock.NowMs)
		s.public = b.listsAtOpening(s, policy) && event.Join.Assignment == 0 // an audit that is over is shown to nobody
	}
	b.takeFromColdStore(s)
	if len(s.spans) == 0 {
		s.closedAtMs = 0
		// An assigned witness may be at work long before its join is logged, so it owes reports from its assignment.
		if s.join.Assignment == 0 || !policy.Has(model.Level3) {
			s.startMs = clock.NowMs
		}
	}
	s.join, s.joined, s.heardAtMs = *event.Join, true, clock.NowMs
	return nil
}

// reporting returns the session that a report belongs to, or nil if there is none yet.
// Reports name only their witness, which may have been here several times. before is the
// ended session whose numbering the report continues, if any.
func (b *Buffer) reporting(event *model.WitnessEvent) (s, before *session, repeat bool) {
	report := event.Report
	var adjoining, begun, upcoming *session
	for s := range b.sessionsNamed(event.Witness) {
		// A witness may have moved to another host since its last session.
		if s.final && s.lastSeq+1 == report.Seq && s.coveredToMs() <= report.FromMs {
			before = s
		}
		if !s.of(event.Host, event.Witness) {
			continue
		}
		if s.repeats(report) {
			return nil, nil, true
		}
		switch {
		case s.final && report.ToMs > s.coveredToMs():
		case slices.ContainsFunc(s.spans, func(span model.Period) bool { return span.ToMs == report.FromMs }):
			adjoining = s
		case s.startMs < report.ToMs:
			begun = s
		case upcoming == nil:
			upcoming = s
		}
	}
	if adjoining == nil && begun != nil && begun.closedAtMs != 0 && upcoming != nil && len(upcoming.spans) == 0 {
		return upcoming, before, false // the join of a spooled session was logged after all that it reports
	}
	return cmp.Or(adjoining, begun, upcoming), before, false
}

// isFirst reports whether no earlier report of the session s, which may be nil, can be missing.
//
// A witness either numbers each session's reports from 1, or numbers on from its last
// session. So the number after that session's last fits both a first report and a later
// one whose predecessors were lost. Level 1 believes the former. Level 2 does so only if
// the report leaves no time for another: it begins where that session ended, or at the join.
func (b *Buffer) isFirst(report *model.WitnessReport, s, before *session, nowMs int64, policy *model.Policy) bool {
	switch {
	case report.Seq <= 1:
		return true
	case policy.Has(model.Level3) && s != nil && s.joined && len(s.spans) == 0 && report.FromMs == s.heardAtMs:
		return true // it begins in the very millisecond of the join
	case before == nil:
		return false
	case !policy.Has(model.Level2) || before.coveredToMs() == report.FromMs:
		return true
	}
	if s == nil || !s.joined {
		return false
	}
	// A live witness with a slow clock whose first reports were short and lost sends the very same
	// events as one whose report was a moment on the way. A trace has one clock.
	_, granted := b.findGrant(s.id)
	if traced := granted && s.join.Assignment == 0; policy.Has(model.Level3) && !traced {
		return report.FromMs == s.startMs
	}
	return s.beginsAtJoin(report.Period, nowMs, policy)
}

// beginsAtJoin reports whether a period that arrives now leaves none of a session before it.
//
// A witness that serves an assignment may be at work before its join is logged, so only
// the very same time will do. Any other owes reports from the logged join on. Its clock
// may be behind, but its period cannot have begun later than its length before now.
func (s *session) beginsAtJoin(period model.Period, nowMs int64, policy *model.Policy) bool {
	if period.FromMs == s.startMs {
		return true
	}
	stampedInTime := period.FromMs < s.startMs && period.FromMs >= s.startMs-policy.GraceMs()
	return s.join.Assignment == 0 && stampedInTime && nowMs-period.LengthMs() <= s.startMs+reportTransitMs
}

// sessionFor returns the session that a report belongs to, or nil for a repeat.
func (b *Buffer) sessionFor(event *model.WitnessEvent, admit Admit, nowMs int64, policy *model.Policy) (*session, error) {
	s, before, repeat := b.reporting(event)
	if repeat {
		return nil, nil
	}
	report := event.Report
	first := b.isFirst(report, s, before, nowMs, policy)
	aheadMs := report.ToMs - nowMs
	if first && s != nil && s.joined && len(s.spans) == 0 {
		aheadMs = max(aheadMs, report.FromMs-s.heardAtMs) // it had begun when its join was logged
	}
	switch {
	case s == nil:
		if err := admit(); err != nil {
			return nil, err
		}
		s = b.openSession(event.Host, event.Witness, report.FromMs, nowMs)
		s.public = b.listsAtOpening(s, policy)
		if !first {
			s.startMs-- // it overtook its join, and perhaps other reports, which are then missing
		}
	case len(s.spans) > 0 && report.FromMs >= s.spans[0].FromMs:
	case first:
		// The join was timed by our clock and the report by the witness's. Only the
		// number can tell a gap between the two from a report that is missing.
		s.startMs = report.FromMs
	case report.FromMs < s.startMs:
		s.startMs = report.FromMs - 1 // the join was logged late, and an earlier report is missing
	}
	level3 := policy.Has(model.Level3)
	if level3 && aheadMs > clockErrorMs {
		s.aheadMs = max(s.aheadMs, aheadMs)
	}
	// A witness whose clock is far ahead owes the time until then. From level 3 it does so only while its first report is missing.
	hasFirst := first || len(s.spans) > 0 && s.spans[0].FromMs <= s.startMs
	if policy.Has(model.Level2) && s.startMs > nowMs+clockErrorMs && (!level3 || !hasFirst) {
		s.startMs = nowMs
	}
	b.takeFromColdStore(s)
	return s, nil
}

// Advance closes the sessions of silent witnesses, calling silent for each, and ends
// audits. It reports whether any session or audit is still open.
func (b *Buffer) Advance(clock *Clock, policy *model.Policy, silent func(model.HostID)) (watched bool) {
	b.index = nil
	level2 := policy.Has(model.Level2)
	if policy.Has(model.Level3) {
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
	return watched || len(b.audits)+len(b.isolations) > 0
}
