package window

import (
	"cmp"
	"iter"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Up to feature level 3, reports and their gaps were placed by the witness's clock. This runs only for logs of those levels.

// reporting returns the session that a report belongs to, or nil if there is none yet.
// Reports name only their witness, which may have been here several times. before is the
// ended session whose numbering the report continues, if any.
func (cov *coverage) reporting(event *model.WitnessEvent, policy *model.Policy) (s, before *session, repeat bool) {
	report := event.Report
	var own []*session
	for s := range cov.sessionsNamed(event.Witness) {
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
		own = append(own, s)
	}
	if policy.Follows(model.NumberedReports) {
		return bestFit(own, report), before, false
	}
	return fitByPeriod(own, report), before, false
}

// fitByPeriod is bestFit before feature level 3.
func fitByPeriod(sessions []*session, report *model.WitnessReport) *session {
	var adjoining, begun, upcoming *session
	for _, s := range sessions {
		switch {
		case s.final && report.ToMs > s.coveredToMs():
		case s.adjoins(report):
			adjoining = s
		case s.startMs < report.ToMs:
			begun = s
		case upcoming == nil:
			upcoming = s
		}
	}
	if adjoining == nil && begun != nil && begun.closedAtMs != 0 && upcoming != nil && len(upcoming.spans) == 0 {
		return upcoming // the join of a spooled session was logged after all that it reports
	}
	return cmp.Or(adjoining, begun, upcoming)
}

// isFirst reports whether no earlier report of the session s, which may be nil, can be missing.
//
// A witness either numbers each session's reports from 1, or numbers on from its last
// session. So the number after that session's last fits both a first report and a later
// one whose predecessors were lost. Level 1 believes the former. Level 2 does so only if
// the report leaves no time for another: it begins where that session ended, or at the join.
func (cov *coverage) isFirst(report *model.WitnessReport, s, before *session, nowMs int64, policy *model.Policy) bool {
	switch {
	case report.Seq <= 1:
		return true
	case before == nil:
		return false
	case policy.Follows(model.NumberedReports) && s != nil && s.joined && len(s.spans) == 0 && report.FromMs == s.heardAtMs:
		return true // it begins in the very millisecond of the join
	case !policy.Follows(model.MissingReports) || before.coveredToMs() == report.FromMs:
		return true
	}
	if s == nil || !s.joined {
		return false
	}
	// Whatever its clock says, a period began no later than its length before now. If that is by the join,
	// from which an unassigned witness owes reports, no earlier one is owed. Any allowance for the time on
	// the way would hide as short a report of a witness with a slow clock. A trace has one clock.
	_, granted := cov.findGrant(s.id)
	if traced := granted && s.join.Assignment == 0; policy.Follows(model.NumberedReports) && !traced {
		return report.FromMs == s.startMs || s.join.Assignment == 0 && len(s.spans) == 0 && nowMs-report.LengthMs() <= s.startMs
	}
	return s.beginsAtJoin(report.Period, nowMs, policy)
}

// shareDebt is called before s takes a report for its first, and so stops owing the time before it. Unless
// the stamps single s out, the report may be that of another session that lacks its first. That one
// then owes what either would have, until a report of its own shows that both have begun.
func (b *Buffer) shareDebt(s *session, report *model.WitnessReport) {
	distanceMs := report.FromMs - s.startMs // the reports that overtook it may be another's too
	if len(s.spans) == 0 {
		distanceMs = s.distanceMs(report)
	}
	if s.hasFirst() || distanceMs <= clockErrorMs {
		return
	}
	for _, other := range b.sessions {
		if other != s && other.of(s.host, s.witness) && !other.hasFirst() && other.joined {
			other.startMs, other.heardAtMs, other.closedAtMs = min(other.startMs, s.startMs), max(other.heardAtMs, s.heardAtMs), 0
			b.index = nil
		}
	}
}

// sessionForAtLevel3 is sessionFor up to feature level 3.
func (b *Buffer) sessionForAtLevel3(event *model.WitnessEvent, admit Admit, nowMs int64, policy *model.Policy) (*session, error) {
	s, before, repeat := b.reporting(event, policy)
	if repeat {
		return nil, nil
	}
	report, level3 := event.Report, policy.Follows(model.NumberedReports)
	first := b.isFirst(report, s, before, nowMs, policy)
	if level3 && s != nil {
		if err := b.admitReport(s, report, first, nowMs, policy); err != nil {
			return nil, err
		}
	}
	aheadMs := report.ToMs - nowMs
	if first && s != nil && level3 {
		b.shareDebt(s, report)
		aheadMs = max(aheadMs, report.FromMs-s.startMs) // it may have begun as soon as it was expected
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
	case len(s.spans) > 0 && report.FromMs > s.spans[0].FromMs:
	case len(s.spans) > 0 && report.FromMs == s.spans[0].FromMs && (!level3 || !first):
	case first:
		// The join was timed by our clock and the report by the witness's. Only the
		// number can tell a gap between the two from a report that is missing.
		s.startMs = report.FromMs
	case report.FromMs < s.startMs || level3 && report.FromMs == s.startMs:
		s.startMs = report.FromMs - 1 // the join was logged late, and an earlier report is missing
	}
	if level3 {
		s.aheadMs, s.behindMs = max(s.aheadMs, aheadMs), s.mostBehindMs(report, first, nowMs)
	}
	// A witness whose clock is far ahead owes the time until then. From level 3 it does so only while its first report is missing.
	if policy.Follows(model.MissingReports) && s.startMs > nowMs+clockErrorMs && (!level3 || !first && !s.hasFirst()) {
		s.startMs = nowMs
	}
	b.takeFromColdStore(s)
	return s, nil
}

// gapsAtLevel3 is gaps up to feature level 3. At that level they are in the shard's time, and take in all that the witness's clock leaves in doubt.
func (s *session) gapsAtLevel3(policy *model.Policy) iter.Seq[model.Period] {
	if !policy.Follows(model.NumberedReports) {
		return s.gapsAtLevel2(policy)
	}
	return func(yield func(model.Period) bool) {
		aheadMs, hiddenMs, earliestMs := s.mostAheadMs(), s.hiddenAheadMs(policy), s.startMs
		if s.hasFirst() {
			earliestMs -= s.aheadMs // it is then by the witness's clock
		}
		place := func(fromMs, toMs int64) model.Period {
			byMs := s.heardByMs(toMs)
			if i, found := s.findGapEnd(toMs); found {
				byMs = s.gapEnds[i].byMs
			}
			fromMs = max(fromMs-aheadMs-hiddenMs, min(fromMs, earliestMs))
			// A clock that seems to be a little ahead may be right, and logged time behind.
			return model.Period{FromMs: min(fromMs, byMs-1), ToMs: max(byMs, min(toMs, byMs+clockErrorMs))}
		}
		fromMs := s.startMs
		for _, span := range s.spans {
			if fromMs < span.FromMs && !yield(place(fromMs, span.FromMs)) {
				return
			}
			fromMs = max(fromMs, span.ToMs)
		}
		for atMs := range s.numbers.skips() {
			if !yield(place(atMs-1, atMs)) {
				return
			}
		}
		fromMs = max(fromMs-aheadMs-hiddenMs, min(fromMs-aheadMs, earliestMs))
		if endMs := s.expectedToMs(); !s.final && fromMs < endMs {
			yield(model.Period{FromMs: fromMs, ToMs: endMs})
		}
	}
}

// gapsAtLevel2 believes the witness's clock, except that an incomplete session which seems to
// have ended over a grace before it was last heard also lacks the time between.
func (s *session) gapsAtLevel2(policy *model.Policy) iter.Seq[model.Period] {
	return func(yield func(model.Period) bool) {
		fromMs, endMs := s.startMs, s.expectedToMs()
		if s.final && !s.complete() && endMs < s.heardAtMs-policy.GraceMs() {
			endMs = s.heardAtMs
		}
		for _, span := range s.spans {
			toMs := min(span.FromMs, endMs)
			if fromMs < toMs && !yield(model.Period{FromMs: fromMs, ToMs: toMs}) {
				return
			}
			fromMs = max(fromMs, span.ToMs)
		}
		if fromMs < endMs {
			yield(model.Period{FromMs: fromMs, ToMs: endMs})
		}
	}
}

// mostAheadMs returns how far the witness's clock can be ahead. No report arrives
// before it ends, and none begins before its session is expected.
func (s *session) mostAheadMs() int64 {
	if len(s.spans) == 0 {
		return 0
	}
	return max(s.aheadMs, s.coveredToMs()-s.heardAtMs, s.spans[0].FromMs-s.startMs)
}

// hiddenAheadMs returns how much further ahead a clock can be that has been seen to be ahead. A witness
// that nobody assigned may begin before its join is logged, which like any request takes up to a grace.
func (s *session) hiddenAheadMs(policy *model.Policy) int64 {
	if s.join.Assignment != 0 || s.aheadMs <= clockErrorMs {
		return 0
	}
	return policy.GraceMs()
}

// beganByMsAtLevel3 returns the latest time at which a report that arrives now can have begun. It
// is called before the report is taken.
//
// A report's delay bounds how far the clock is behind. Either clock may have been set during this
// one, so the delay of the one before counts too, and without any the arrival is all that is known.
// Logged time can stand still, so what else has the time of that arrival may be earlier.
func (s *session) beganByMsAtLevel3(report *model.WitnessReport, nowMs int64) int64 {
	if i, _ := s.findGapEnd(report.FromMs); i < len(s.gapEnds) {
		return s.gapEnds[i].byMs // it lies in that gap, anywhere in which a clock may have been set
	}
	if len(s.spans) == 0 {
		return nowMs + 1
	}
	if s.fillsGap(report) {
		return s.heardByMs(report.FromMs)
	}
	return min(nowMs+1, report.FromMs+max(nowMs-report.ToMs, s.heardAtMs-s.coveredToMs()))
}
