package window

import (
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// sessionFor returns the session that a report belongs to, or nil for a repeat.
func (b *Buffer) sessionFor(event *model.WitnessEvent, admit Admit, nowMs int64, policy *model.Policy) (*session, error) {
	if !policy.Follows(model.GapsByLoggedTime) {
		return b.sessionForAtLevel3(event, admit, nowMs, policy)
	}
	report := event.Report
	own := b.sessionsOf(event)
	if slices.ContainsFunc(own, func(s *session) bool { return s.has(report) }) {
		return nil, nil
	}
	s := bestFit(slices.DeleteFunc(slices.Clone(own), func(s *session) bool { return s.followsEndAfter(report, own) }), report)
	if s == nil {
		if err := admit(); err != nil {
			return nil, err
		}
		s = b.openSession(event.Host, event.Witness, min(report.FromMs, nowMs), nowMs)
		s.public = b.listsAtOpening(s, policy)
		s.oweFromTakenJoin(own, report)
	}
	first := report.Seq <= 1 || b.numbersOn(s, event, nowMs, policy)
	if err := b.admitReport(s, report, first, nowMs, policy); err != nil {
		return nil, err
	}
	b.takeFromColdStore(s)
	s.openedAtMs = s.owesFromMs()
	b.shareDebts(s, own, report, nowMs, policy)
	s.aheadMs, s.behindMs = max(s.aheadMs, report.ToMs-nowMs), s.mostBehindMs(report, first, nowMs)
	s.placeStart(report, first)
	return s, nil
}

// has reports whether the session has had a report. Periods alone do not say so, since a clock can be set back.
func (s *session) has(report *model.WitnessReport) bool {
	switch {
	case s.numbers.lacks(report.Seq):
		return false
	case report.Final && report.ToMs < s.coveredToMs():
		return s.covers(report.Period) // it did not end the session, which has later stamps
	}
	return s.repeats(report)
}

// placeStart moves startMs to the witness's clock, so that hasFirst is true once a first report is the earliest.
func (s *session) placeStart(report *model.WitnessReport, first bool) {
	switch {
	case len(s.spans) > 0 && report.FromMs > s.spans[0].FromMs:
	case first:
		s.startMs = report.FromMs
	case len(s.spans) == 0 || report.FromMs < s.spans[0].FromMs:
		s.startMs = min(s.startMs, report.FromMs-1)
	}
}

// numbersOn reports whether a report is a session's first, although it continues the numbers of its witness's last
// session. It is if it begins at the very stamp where that ended. Nearness to the join shows it only in a
// trace, which has one clock. A live witness gives first_seq instead.
func (cov *coverage) numbersOn(s *session, event *model.WitnessEvent, nowMs int64, policy *model.Policy) bool {
	report := event.Report
	for before := range cov.sessionsNamed(event.Witness) {
		if !before.final || before.lastSeq+1 != report.Seq || before.coveredToMs() > report.FromMs {
			continue
		}
		fromJoin := s.traced() && s.joined && s.beginsAtJoin(report.Period, nowMs, policy)
		if before.coveredToMs() == report.FromMs || fromJoin {
			return true
		}
	}
	return false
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
	if s.equalJoins.count > 0 && report.Seq <= 1 {
		return max(s.startMs-report.FromMs, report.FromMs-s.startMs)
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
