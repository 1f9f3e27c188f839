package window

import (
	"cmp"
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// reporting returns the session that a report belongs to, or nil if there is none yet.
// Reports name only their witness, which may have been here several times. before is the
// ended session whose numbering the report continues, if any.
func (b *Buffer) reporting(event *model.WitnessEvent, policy *model.Policy) (s, before *session, repeat bool) {
	report := event.Report
	var own []*session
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
func (b *Buffer) isFirst(report *model.WitnessReport, s, before *session, nowMs int64, policy *model.Policy) bool {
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
	_, granted := b.findGrant(s.id)
	if traced := granted && s.join.Assignment == 0; policy.Follows(model.NumberedReports) && !traced {
		return report.FromMs == s.startMs || s.join.Assignment == 0 && len(s.spans) == 0 && nowMs-report.LengthMs() <= s.startMs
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

// fit is how well a report's number and period suit a session. A higher one is better.
type fit int

const (
	// fitNone is another session's report.
	fitNone fit = iota
	// fitTorn has the next number, but not the next period, or the clock was set back meanwhile.
	fitTorn
	// fitPossible leaves room for the reports between.
	fitPossible
	// fitExact begins where one of the session's reports ended, or ends where the next by number begins.
	fitExact
)

// fit goes by the witness's own numbers and clock, so an error of that clock changes nothing.
func (s *session) fit(report *model.WitnessReport) fit {
	i, had := s.numbers.find(report.Seq)
	switch {
	case s.final && report.ToMs > s.coveredToMs():
		return fitNone
	case len(s.numbers) == 0 && len(s.spans) > 0 && s.adjoins(report):
		return fitExact
	case len(s.numbers) == 0 && len(s.spans) > 0 && report.Seq <= s.lastSeq && report.FromMs > s.coveredToMs():
		return fitNone // of a session from before level 3 only the last number is known
	case len(s.numbers) == 0:
		return fitPossible
	case had && s.adjoins(report):
		return fitTorn // it numbers its reports wrongly
	case had, s.final && report.Seq > s.lastSeq, report.Final && report.Seq < s.lastSeq:
		return fitNone
	}
	result := fitPossible
	if i > 0 {
		result = fitBetween(s.numbers[i-1].lastSeq, report.Seq, report.FromMs-s.numbers[i-1].ToMs)
	}
	if i < len(s.numbers) && result != fitExact {
		if report.ToMs > s.numbers[i].FromMs {
			return fitNone
		}
		if next := fitBetween(report.Seq, s.numbers[i].firstSeq, s.numbers[i].FromMs-report.ToMs); next != fitPossible {
			return next
		}
	}
	return result
}

// fitBetween judges two reports by their numbers and the time from the end of one to the start of the other.
func fitBetween(seq, laterSeq uint64, apartMs int64) fit {
	switch {
	case apartMs == 0:
		return fitExact
	case apartMs < 0 || seq+1 == laterSeq:
		return fitTorn
	}
	return fitPossible
}

func (s *session) adjoins(report *model.WitnessReport) bool {
	return slices.ContainsFunc(s.spans, func(span model.Period) bool { return span.ToMs == report.FromMs })
}

// distanceMs is how far a report lies from the session's others, or from its opening if it has none.
func (s *session) distanceMs(report *model.WitnessReport) int64 {
	if len(s.spans) > 0 {
		return max(0, s.spans[0].FromMs-report.ToMs, report.FromMs-s.coveredToMs())
	}
	return max(0, s.startMs-report.FromMs, report.FromMs-s.heardAtMs)
}

// bestFit returns, of a witness's sessions, the one that a report suits best, or nil.
func bestFit(sessions []*session, report *model.WitnessReport) (best *session) {
	bestFit, bestMs := fitTorn, int64(math.MaxInt64)
	for _, s := range sessions {
		fit, distanceMs := s.fit(report), s.distanceMs(report)
		if fit > bestFit || fit == bestFit && distanceMs <= bestMs {
			best, bestFit, bestMs = s, fit, distanceMs
		}
	}
	return best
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
