package v1

import (
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
)

// Handover is what the next version may use of a State.
type Handover struct {
	Unbacked, Dismissed, Excused, Advanced int64

	MemberBelief               evidence.MemberBelief
	Gaps                       ruling.Gaps
	ProvenLogRate              exact.Fixed
	ForgivenMs, LatestWindowMs int64
}

// Handover returns what the next version may use.
func (s *State) Handover() Handover {
	return Handover{
		Unbacked: s.credit.unbacked, Dismissed: s.credit.dismissed, Excused: s.credit.excused, Advanced: s.credit.advanced,
		MemberBelief: evidence.MemberBelief(s.memberBelief), Gaps: s.gaps, ProvenLogRate: s.pace.provenLog, ForgivenMs: s.forgivenMs, LatestWindowMs: s.pace.windowMs,
	}
}
