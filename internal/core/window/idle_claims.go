package window

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A deaf client's idle announce cannot be told from a late copy of its last. So the bytes of its next claim may
// have moved at any time since its counters last changed. A gap in that time labels the claim. It excuses nothing
// and is not held against its witness again, or every old gap would serve an idle seeder's claims for days.

// membersIdleInGaps returns, in rising order, the members with a claim of upload in a window whose idle time lacks a report.
func (b *Buffer) membersIdleInGaps(window model.Period, policy *model.Policy) (members []model.MemberID) {
	if !policy.Follows(model.GapsByLoggedTime) {
		return nil
	}
	var few [gapsUsualMax]model.Period
	// An open session always has a gap since its last report, which is seldom as early as a due window.
	gaps := slices.DeleteFunc(b.appendAllGaps(few[:0], policy), func(gap model.Period) bool { return gap.FromMs >= window.ToMs })
	if len(gaps) == 0 {
		return nil
	}
	inAGap := func(idle model.Period) bool {
		return idle.FromMs < idle.ToMs && slices.ContainsFunc(gaps, func(gap model.Period) bool { return gap.OverlapMs(idle) > 0 })
	}
	for claims, bounds := range b.claims.through(window.ToMs) {
		if !inAGap(bounds.idle) {
			continue
		}
		for i := range claims {
			if inAGap(idleTimeOf(&claims[i])) {
				members = append(members, claims[i].Member)
			}
		}
	}
	slices.Sort(members)
	return slices.Compact(members)
}

// appendAllGaps appends the times on which an expected report has not come.
func (b *Buffer) appendAllGaps(gaps []model.Period, policy *model.Policy) []model.Period {
	for _, s := range b.sessions {
		if !policy.Revokes(s.host) {
			gaps = s.appendGaps(gaps, policy)
		}
	}
	for i := range b.unreported {
		if m := &b.unreported[i]; !policy.Revokes(m.Host) {
			gaps = append(gaps, m.Period)
		}
	}
	return gaps
}
