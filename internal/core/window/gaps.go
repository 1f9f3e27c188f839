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

// gaps yields the parts of a session that no report covers. An open session's last gap has no end.
// From feature level 3 they are in the shard's time, and take in all that the witness's clock leaves in doubt.
func (s *session) gaps(policy *model.Policy) iter.Seq[model.Period] {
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

// beganByMs returns the latest time at which a report that arrives now can have begun. It
// is called before the report is taken.
//
// A report's delay bounds how far the clock is behind. Either clock may have been set during this
// one, so the delay of the one before counts too, and without any the arrival is all that is known.
// Logged time can stand still, so what else has the time of that arrival may be earlier.
func (s *session) beganByMs(report *model.WitnessReport, nowMs int64) int64 {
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
