package v2

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/bymember"
)

// sureAge is chosen: it leaves time for late claims.
const sureAge = 12

// divideExcused reports the changes in an account's ExcusedParts, and returns all that is excused.
// believed is what its record excuses of the bytes that are open.
func (s *scorer) divideExcused(a *assessment, e *entry, believed, open int64) (excused int64) {
	var parts evidence.ExcusedParts
	if s.in.Policy.Follows(model.SureBytes) {
		parts.Sure = min(open, s.surelySent(a, e))
	}
	if s.in.Policy.Follows(model.AllowanceFloor) {
		if a.Age == 0 && e.pooled() > e.reach {
			e.lacked = max(e.lacked, s.lackedByOthers(e.Member))
		}
		parts.Unreceived = max(0, believed-exact.Amount(e.reached(a.period)+float64(e.lacked)-float64(e.drawn)))
	}
	change := &e.finding.ExcusedParts
	change.Sure = signed(float64(change.Sure) + float64(parts.Sure-e.excusedParts.Sure))
	change.Unreceived = signed(float64(change.Unreceived) + float64(parts.Unreceived-e.excusedParts.Unreceived))
	e.excusedParts = parts
	return max(believed, parts.Sure)
}

// lackedByOthers returns what the other members say they lack, as far as they still announce. A ghost takes that and shows no progress.
func (s *scorer) lackedByOthers(member model.MemberID) int64 {
	if s.lacked == nil {
		s.lacked = new(int64)
		for i := range s.downloads.Active {
			*s.lacked = model.Add(*s.lacked, s.downloads.Active[i].Lacks())
		}
	}
	if own := bymember.Find(s.downloads.Active, member); own != nil {
		return *s.lacked - own.Lacks()
	}
	return *s.lacked
}

// surelySent returns the undrawn downloads that are left if every other claim is true. They are not drawn, so that a late rival
// can still have them, and the judge bounds what a member gets in this way. Free downloads with a cap of their own are left out.
func (s *scorer) surelySent(a *assessment, e *entry) int64 {
	if a.Age < sureAge || a.period.storm != nil || !e.sendsGoodData() || e.prior.Convicted || e.ownDownload || s.lacksOwnProof(e) {
		return 0
	}
	bytes := exact.Amount(e.reached(a.period) - max(0, a.Gap.Bytes) - float64(e.drawn))
	for _, capped := range a.sources.parts(bytes, s.in.Size) {
		bytes -= capped.Bytes
	}
	return max(0, bytes)
}

func (p *period) hasExcusedParts() bool {
	return slices.ContainsFunc(p.accounts, func(a account) bool { return a.excusedParts != evidence.ExcusedParts{} || a.lacked > 0 })
}

func (p *period) codeExcusedParts(c *codec.Coder) {
	for i := range p.accounts {
		p.accounts[i].excusedParts.Code(c)
		codec.Int(c, &p.accounts[i].lacked)
	}
}
