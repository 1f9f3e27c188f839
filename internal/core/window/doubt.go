package window

import (
	"cmp"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Events name their witness, but need not name their session. Where they could be of either of
// two sessions, the buffer waits for what would be owed under both readings.

// traced reports whether the session is from a trace, whose events all have one clock.
func (s *session) traced() bool { return s.public && s.join.Assignment == 0 }

// shareDebts is called before s takes a report. own has the sessions of its witness. Those that might have sent it
// instead then owe from the earliest of their openings, and each event of one counts as word from all.
func (b *Buffer) shareDebts(s *session, own []*session, report *model.WitnessReport, nowMs int64, policy *model.Policy) {
	for _, other := range own {
		if other == s || !other.mayHaveSent(report, s) {
			continue
		}
		b.takeFromColdStore(other)
		other.openedAtMs = other.owesFromMs()
		earlierMs, laterMs := min(s.openedAtMs, other.openedAtMs), max(s.openedAtMs, other.openedAtMs)
		s.shared, other.shared = true, true
		for _, sharer := range own {
			if owing := sharer == s || !sharer.complete(); owing && sharer.shared && sharer.openedAtMs == laterMs {
				sharer.openedAtMs = earlierMs
			}
		}
	}
	for _, other := range own {
		sharing := s.shared && other.shared && other.openedAtMs == s.openedAtMs
		if sharing && !other.complete() && !b.isCutOff(other, nowMs, policy) {
			other.heardAtMs, other.closedAtMs, b.index = nowMs, 0, nil
		}
	}
}

// mayHaveSent reports whether a report that suits the session best may be this one's.
func (s *session) mayHaveSent(report *model.WitnessReport, best *session) bool {
	if s.complete() || s.fit(report) == fitNone || best.fit(report) == fitExact {
		return false
	}
	// Otherwise one session that never reported would leave every later one of its witness in doubt.
	stampedAtJoin := len(best.spans) == 0 && best.distanceMs(report) <= clockErrorMs
	return s.closedAtMs == 0 || !stampedAtJoin
}

// An equal join that passes for a retry may still be another stay's, which has not reported. It is told from
// one only by reports that cover both joins, by a clock that seems right. Otherwise that stay's reports are missing.
// A clock can be wrong unseen, so even then the time is in doubt, and has no guilty verdict.

// doubtAround notes a join that equals the session's own. The other stay began with either, and would be given up by a deadline.
func (b *Buffer) doubtAround(s *session, joinedAtMs int64, policy *model.Policy) {
	if policy.Follows(model.DoubtfulJoins) && !model.NamesAStay(s.witness) {
		b.takeFromColdStore(s)
		openedAtMs := s.owesFromMs()
		if s.shared { // it owes from another's opening
			openedAtMs = max(openedAtMs, s.startMs-s.aheadMs)
		}
		s.doubted = model.Period{FromMs: cmp.Or(s.doubted.FromMs, min(openedAtMs, joinedAtMs)), ToMs: max(s.doubted.ToMs, joinedAtMs+policy.DeadlineAfterMs())}
	}
}

// JoinResent records a ResentJoin. If the session that it equals has not reported, the report beside it may be a second stay's.
func (b *Buffer) JoinResent(event *model.WitnessEvent, clock *Clock, policy *model.Policy) {
	b.wake()
	if s := b.joinedAlike(event, policy); len(s.spans) == 0 {
		b.doubtAround(s, clock.NowMs, policy)
	}
}

// doubtedTimes lists those that overlap a period.
func (cov *coverage) doubtedTimes(period model.Period, policy *model.Policy) (times []model.Period) {
	for _, s := range cov.sessions {
		if s.doubted.OverlapMs(period) > 0 && !policy.Revokes(s.host) {
			times = append(times, s.doubted)
		}
	}
	return times
}

// silentStay returns the time of the other stay that a session's reports leave possible, or an empty period.
func (s *session) silentStay(policy *model.Policy) model.Period {
	if s.doubted.ToMs == 0 || len(s.spans) == 0 {
		return model.Period{}
	}
	beganMs, lastJoinMs := s.spans[0].FromMs, s.doubted.ToMs-policy.DeadlineAfterMs()
	wrongClock := s.aheadMs > clockErrorMs || s.hasFirst() && beganMs < s.doubted.FromMs-policy.GraceMs()
	if wrongClock {
		return s.doubted
	}
	return model.Period{FromMs: s.doubted.FromMs, ToMs: max(s.doubted.FromMs, min(beganMs, lastJoinMs))}
}

// appendOwed appends the session's gaps, and its silentStay.
func (s *session) appendOwed(periods []model.Period, policy *model.Policy) []model.Period {
	if stay := s.silentStay(policy); stay.LengthMs() != 0 {
		periods = append(periods, stay)
	}
	return s.appendGaps(periods, policy)
}
