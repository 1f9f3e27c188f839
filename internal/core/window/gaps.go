package window

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// gapEnd places the end of one gap in the shard's time. It is fixed when the gap first
// shows, so that nothing which the witness sends later can stretch the gap.
type gapEnd struct {
	// stampMs is where the report after the gap begins by the witness's clock, and byMs the latest that this can have been.
	stampMs, byMs int64
}

func (g *gapEnd) Code(c *codec.Coder) {
	codec.Int(c, &g.stampMs)
	codec.Near(c, &g.byMs, g.stampMs)
}

func (s *session) findGapEnd(stampMs int64) (int, bool) {
	return slices.BinarySearchFunc(s.gapEnds, stampMs, func(g gapEnd, ms int64) int { return cmp.Compare(g.stampMs, ms) })
}

// appendGaps appends, in the shard's time, the parts of a session that a missing report may cover. An open
// session's last gap has no end.
//
// A missing report ended before a later one was logged, and is owed from the session's opening. Those two
// times bound a gap, whatever the witness's clock says. Its reports move the start as far as they say if the
// session cannot have begun before it was opened. Otherwise they move it by a head start less, unless it was given up or
// shares its debts, and below level 7 only for its last gap.
func (s *session) appendGaps(gaps []model.Period, policy *model.Policy) []model.Period {
	if !policy.Follows(model.GapsByLoggedTime) {
		return append(gaps, slices.Collect(s.gapsAtLevel3(policy))...)
	}
	for gap := range s.placeGaps(!s.shared && (s.join.Assignment != 0 || s.traced()), policy) {
		gaps = append(gaps, gap)
	}
	return gaps
}

// likelyOwes reports whether a gap overlaps a period if the session began no earlier than it was opened.
// Arrears go by this, so that the doubt about a gap's start ends no session sooner.
func (s *session) likelyOwes(period model.Period, policy *model.Policy) bool {
	for gap := range s.placeGaps(!s.shared, policy) {
		if gap.OverlapMs(period) > 0 {
			return true
		}
	}
	return false
}

// placeGaps yields the gaps of a session that is anchored, so that it began no earlier than it was opened, or is not.
func (s *session) placeGaps(anchored bool, policy *model.Policy) iter.Seq[model.Period] {
	return func(yield func(model.Period) bool) {
		wholeMs := min(s.owesFromMs(), s.startMs)
		var marked model.Period
		for hole := range s.holes() {
			gap := model.Period{FromMs: wholeMs, ToMs: s.endOfGapMs(hole.ToMs)}
			switch {
			case anchored:
				gap.FromMs = max(wholeMs, s.earliestMs(hole.FromMs))
			case !s.shared && policy.Follows(model.SilenceHoldsNothing): // where it began while it was the tail
				gap.FromMs = max(wholeMs, s.earliestMs(hole.FromMs)-s.headStartMs(policy))
			}
			// Gaps that all begin at the opening are yielded as one.
			if marked.ToMs != 0 && gap.FromMs != marked.FromMs && !yield(marked) {
				return
			}
			marked = model.Period{FromMs: min(gap.FromMs, gap.ToMs-1), ToMs: max(gap.ToMs, marked.ToMs)}
		}
		if marked.ToMs != 0 && !yield(marked) || s.final {
			return
		}
		tail := model.Period{FromMs: wholeMs, ToMs: s.expectedToMs()}
		switch {
		case anchored:
			tail.FromMs = max(wholeMs, s.earliestMs(s.coveredToMs()))
		case s.open():
			tail.FromMs = max(wholeMs, s.earliestMs(s.coveredToMs())-s.headStartMs(policy))
		}
		if tail.FromMs < tail.ToMs {
			yield(tail)
		}
	}
}

// headStartMs returns how long before its join was logged a session may have begun. Like any request, a join
// takes up to a grace. More would delay every window, so it is allowed only for a clock that is seen to be ahead.
func (s *session) headStartMs(policy *model.Policy) int64 {
	if toMs := s.coveredToMs(); toMs-s.earliestMs(toMs) > clockErrorMs {
		return policy.DeadlineAfterMs()
	}
	return policy.GraceMs()
}

// holes yields, by the witness's clock, the periods of the missing reports that a later one shows.
func (s *session) holes() iter.Seq[model.Period] {
	return func(yield func(model.Period) bool) {
		fromMs := s.startMs
		for _, span := range s.spans {
			if fromMs < span.FromMs && !yield(model.Period{FromMs: fromMs, ToMs: span.FromMs}) {
				return
			}
			fromMs = max(fromMs, span.ToMs)
		}
		for atMs := range s.numbers.skips() {
			if !yield(model.Period{FromMs: atMs - 1, ToMs: atMs}) {
				return
			}
		}
	}
}

// owesFromMs returns when the session was opened. Until openedAtMs is set, which its first report
// at feature level 4 does, that follows from startMs.
func (s *session) owesFromMs() int64 { return cmp.Or(s.openedAtMs, s.startMs-s.aheadMs) }

// earliestMs returns the earliest logged time of a stamp, if the session began no earlier than it was opened.
func (s *session) earliestMs(stampMs int64) int64 {
	if len(s.spans) == 0 {
		return s.owesFromMs()
	}
	return stampMs - max(s.aheadMs, s.coveredToMs()-s.heardAtMs, s.spans[0].FromMs-s.owesFromMs())
}

// endOfGapMs returns the latest logged time of the stamp at which a hole ends.
func (s *session) endOfGapMs(stampMs int64) int64 {
	byMs := s.heardByMs(stampMs)
	switch i, found := s.findGapEnd(stampMs); {
	case s.shared:
		byMs = s.heardAtMs + 1
	case found:
		byMs = s.gapEnds[i].byMs
	}
	// A clock that seems to be a little ahead may be right, and logged time behind.
	return max(byMs, min(stampMs, byMs+clockErrorMs))
}

// beganByMs returns the latest time at which a report that arrives now can have begun. It is called
// before the report is taken. Logged time can stand still, so what else has the time of its arrival may be earlier.
func (s *session) beganByMs(report *model.WitnessReport, nowMs int64, policy *model.Policy) int64 {
	if !policy.Follows(model.GapsByLoggedTime) {
		return s.beganByMsAtLevel3(report, nowMs)
	}
	if i, _ := s.findGapEnd(report.FromMs); i < len(s.gapEnds) {
		return s.gapEnds[i].byMs // it lies in that gap
	}
	if s.fillsGap(report) {
		return s.heardAtMs + 1
	}
	return nowMs + 1
}

// mostBehindMs returns how far the witness's clock can be behind, given a report that is about to be
// taken. No report arrives before it ends, and the first begins before its join is logged.
func (s *session) mostBehindMs(report *model.WitnessReport, first bool, nowMs int64) int64 {
	behindMs := nowMs - report.ToMs
	switch {
	case s.behindMs != 0:
		behindMs = min(behindMs, s.behindMs)
	case len(s.spans) > 0: // it is from before feature level 3
		behindMs = min(behindMs, s.heardAtMs-s.coveredToMs())
	case first && s.joined:
		behindMs = min(behindMs, s.heardAtMs-report.FromMs)
	}
	return max(1, behindMs)
}

// fillsGap reports whether a report is one that a later report has shown to be missing.
func (s *session) fillsGap(report *model.WitnessReport) bool {
	return len(s.spans) > 0 && report.ToMs <= s.coveredToMs()
}

// heardByMs returns the latest time for a stamp in a gap from before feature level 3, which has no gapEnd.
func (s *session) heardByMs(stampMs int64) int64 {
	return min(s.heardAtMs, stampMs+max(0, s.heardAtMs-s.coveredToMs()))
}

// noteGapEnds follows a report that has been taken, which may have closed gaps and may end one.
func (s *session) noteGapEnds(report *model.WitnessReport, beganByMs int64) {
	if i, found := s.findGapEnd(report.FromMs); !found {
		s.gapEnds = slices.Insert(s.gapEnds, i, gapEnd{report.FromMs, beganByMs})
	}
	s.gapEnds = shrink(slices.DeleteFunc(s.gapEnds, func(g gapEnd) bool {
		return report.FromMs <= g.stampMs && g.stampMs <= report.ToMs && !s.hasGapEndingAt(g.stampMs)
	}))
}

func (s *session) hasGapEndingAt(stampMs int64) bool {
	for atMs := range s.numbers.skips() {
		if atMs == stampMs {
			return true
		}
	}
	return stampMs > s.startMs && slices.ContainsFunc(s.spans, func(span model.Period) bool { return span.FromMs == stampMs })
}

// expectedToMs returns the time up to which reports are expected.
func (s *session) expectedToMs() int64 {
	switch {
	case s.final:
		return s.coveredToMs()
	case s.closedAtMs != 0:
		return s.closedAtMs
	}
	return math.MaxInt64
}
