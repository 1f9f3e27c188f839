package window

import (
	"iter"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// gapsUsualMax is how many gaps are listed without an allocation. Each tick asks for those of every waiting window.
const gapsUsualMax = 8

// missing yields the gaps that overlap a window or the span of one of its claims of
// upload, however old. A revoked host's reports are not expected.
func (b *Buffer) missing(window model.Period, policy *model.Policy) iter.Seq2[*session, model.Period] {
	return func(yield func(*session, model.Period) bool) {
		sinceMs, claimsRead := window.FromMs, false
		var few [gapsUsualMax]model.Period
		for _, s := range b.sessions {
			for _, gap := range s.appendOwed(few[:0], policy) {
				if gap.ToMs <= sinceMs && !claimsRead {
					sinceMs, claimsRead = b.claimedSinceMs(window), true
				}
				gap.ToMs = min(gap.ToMs, window.ToMs)
				if gap.ToMs > max(gap.FromMs, sinceMs) && !policy.Revokes(s.host) && !yield(s, gap) {
					return
				}
			}
		}
	}
}

// claimedSinceMs returns the earliest time at which a window's claimed upload may have moved.
func (q *windowQueue) claimedSinceMs(window model.Period) int64 {
	sinceMs := window.FromMs
	for _, bounds := range q.claims.through(window.ToMs) {
		sinceMs = min(sinceMs, bounds.uploadFromMs)
	}
	return sinceMs
}

// reportsMissing reports whether a window must wait for its deadline.
func (b *Buffer) reportsMissing(window model.Period, policy *model.Policy) bool {
	if !policy.Follows(model.MissingReports) {
		return b.reportsMissingAtLevel1(window, policy)
	}
	for range b.missing(window, policy) {
		return true
	}
	return b.lacksTrialWithin(window, policy) || len(b.missingTrialReports(window, policy)) > 0 || len(b.membersIdleInGaps(window, policy)) > 0
}

// reportsMissingAtLevel1 looks back only an interval, and overlooks a session that was
// given up before the window.
func (cov *coverage) reportsMissingAtLevel1(window model.Period, policy *model.Policy) bool {
	period := model.Period{FromMs: window.FromMs - policy.LongestIntervalMs(), ToMs: window.ToMs}
	return slices.ContainsFunc(cov.sessions, func(s *session) bool {
		return s.lacks(period) && (s.closedAtMs == 0 || s.closedAtMs > window.FromMs)
	})
}

// missingReports lists the gaps that a window's verdicts must take account of.
func (b *Buffer) missingReports(window model.Period, policy *model.Policy) (reports []evidence.MissingReport) {
	if !policy.Follows(model.MissingReports) {
		return nil
	}
	for s, gap := range b.missing(window, policy) {
		grant := b.grantOf(s.id)
		reports = append(reports, evidence.MissingReport{Session: s.id, Host: s.host, Member: grant.member, Period: gap, TakeBytes: grant.takeBytes})
	}
	return append(reports, b.missingTrialReports(window, policy)...)
}
