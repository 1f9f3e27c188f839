package evidence

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// MissingReport is a part of a witness's session that no report covered when the
// window was sealed. Each window whose time or claims it overlaps lists it.
type MissingReport struct {
	Session uint64
	Host    model.HostID
	// Member is whom the session audits, or zero.
	Member model.MemberID
	model.Period
	// TakeBytes is the session's whole assigned take, which is the most that its
	// silence may excuse. It is zero if nobody assigned the session.
	TakeBytes int64
}

// Code implements codec.Value.
func (m *MissingReport) Code(c *codec.Coder) {
	codec.Uint(c, &m.Session)
	codec.Uint(c, &m.Host)
	m.Member.Code(c)
	m.Period.Code(c)
	codec.Int(c, &m.TakeBytes)
}

// LacksReports reports whether an expected report is missing for part of the window,
// or of a claim's span. The verdict on such a claim must be "insufficient evidence".
func (in *Inputs) LacksReports(span model.Period) bool {
	return slices.ContainsFunc(in.Missing, func(m MissingReport) bool {
		return m.OverlapMs(span) > 0 || m.OverlapMs(in.Window) > 0
	})
}

// WasIdleInAGap reports whether a member's claim may have begun in a time that lacks a report, though its
// span does not reach there. Its verdict must be "insufficient evidence" too.
func (in *Inputs) WasIdleInAGap(member model.MemberID) bool {
	_, found := slices.BinarySearch(in.IdleInGaps, member)
	return found
}

// MayLackReports is LacksReports for the times in doubt. The verdict on such a claim must not be "guilty".
func (in *Inputs) MayLackReports(span model.Period) bool {
	return slices.ContainsFunc(in.Doubted, func(p model.Period) bool { return p.OverlapMs(span) > 0 || p.OverlapMs(in.Window) > 0 })
}
