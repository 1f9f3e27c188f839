package v2

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A witness's stay that nobody assigned backs nothing, since its machine may lie. But what it got is real if the
// machine is honest, and then opens a gap. From level 5 that gap makes nobody suspect. Its bytes stay held.

// unassigned returns the part of a period's pooled claims that such stays say they got.
func (s *scorer) unassigned(p *period) (bytes float64) {
	if !s.in.Policy.Follows(model.OwnFaults) {
		return 0
	}
	for i := range p.accounts {
		a := &p.accounts[i]
		bytes += float64(max(0, a.pooled()-max(0, a.claimed-a.witnessed.Total())))
	}
	return bytes
}

// gapIsUnassigned reports whether they got most of the gap, and known causes explain the rest.
func (a *assessment) gapIsUnassigned() bool {
	return a.short > 0 && a.unassigned > a.short/2 && a.short <= a.unassigned+a.Gap.Excuse+a.Gap.Timing+a.Gap.Tolerance()
}

// heldForUnassigned reports whether they account for the gap, or got most of an account's unpaid bytes.
func (s *scorer) heldForUnassigned(a *assessment, e *entry) bool {
	return a.gapIsUnassigned() || s.in.Policy.Follows(model.OwnFaults) && e.witnessed.Unassigned > (e.claimed-e.paid)/2
}

// spansSilentStay reports whether such a stay owes a report on a claim's time. It has no take to bound what it got, so the
// claim's unbacked bytes are no evidence, as after an outage.
func (s *scorer) spansSilentStay(claim *evidence.Claim) bool {
	return s.in.Policy.Follows(model.SilenceHoldsNothing) && slices.ContainsFunc(s.in.Missing, func(m evidence.MissingReport) bool {
		return m.TakeBytes == 0 && m.Member == 0 && m.OverlapMs(claim.Period) > 0
	})
}
