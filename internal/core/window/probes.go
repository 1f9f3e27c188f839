package window

import "github.com/lanternhold/lanternhold/internal/core/model"

// EndedAudits counts those that await their window. Advance only adds to them.
func (b *Buffer) EndedAudits() int { return len(b.trials) }

// MissedProbes returns the members whose probe got nothing, among the ended audits after the first so many.
func (b *Buffer) MissedProbes(after int) (members []model.MemberID) {
	for i := after; i < len(b.trials); i++ {
		if t := &b.trials[i]; t.Kind == model.AuditProbe && t.Received == 0 {
			members = append(members, t.Member)
		}
	}
	return members
}
