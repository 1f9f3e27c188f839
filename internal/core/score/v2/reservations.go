package v2

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/belief"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/bymember"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/payment"
)

// A storm's surplus that waits for a proof is set aside, so that nobody else is blamed for it. But it may be true, and
// credit cannot be taken back. So from level 4 the downloads that would back it are reserved, at the cost of the
// most doubted claims. Those that are likely to be false always leave room for it. The others do so only while its
// member can be asked, and until surplusAgeMax.

// surplusAgeMax is chosen: it is when the bar for payment falls for the last time, and within two days by default.
const surplusAgeMax = 64

// sharesAfterReservations is the stage shares.
func (s *scorer) sharesAfterReservations(a *assessment) []payment.Share {
	shares := a.shares()
	reserved, awaited := s.reservations(a)
	if reserved == 0 {
		return shares
	}
	// A claim that is likely true counts in full, although it may have yet to reach the bar.
	free, due := a.Budget, make([]float64, len(shares))
	var order []int
	for i := range shares {
		if payee := &a.Payees[i]; !payee.Convicted {
			due[i] = max(payee.Paid, min(max(shares[i].Backed, a.believedIfProved(i)), float64(s.payable(a, &a.entries[i]))))
			free, order = free-due[i], append(order, i)
		}
	}
	slices.SortStableFunc(order, func(i, j int) int { return cmp.Compare(a.doubt(j), a.doubt(i)) })
	for _, i := range order {
		needed, blamed := awaited, a.Results[i].Posterior[belief.Honest] < 0.5
		if blamed {
			needed = reserved
		}
		cut := exact.Clamp(needed-free, 0, due[i]-a.Payees[i].Paid)
		if needed == 0 || cut == 0 {
			continue
		}
		shares[i].Backed, free = min(shares[i].Backed, due[i]-cut), free+cut
		if blamed {
			shares[i].Believed = min(shares[i].Believed, due[i]-cut) // or its allowance would pay it
		} else {
			a.entries[i].onlyWaits = true
		}
	}
	return shares
}

// reservations returns the held surpluses that a whole proof would release, and the part whose members are still awaited.
// A member with neither a download nor a piece reserves nothing.
func (s *scorer) reservations(a *assessment) (reserved, awaited float64) {
	if !s.asksForProof(a.period) {
		return 0, 0
	}
	for i := range a.entries {
		e := &a.entries[i]
		if e.prior.Convicted || s.downloads.Backed(e.Member) == 0 && a.vouchedFor(e) == 0 {
			continue
		}
		held := max(0, a.believedIfProved(i)-float64(max(s.payable(a, e), e.drawn)))
		if reserved += held; a.Age < surplusAgeMax && a.period.canAsk(e) {
			awaited += held
		}
	}
	return reserved, awaited
}

// canAsk reports whether an audit can still get a whole proof from a storm's member.
func (p *period) canAsk(e *entry) bool {
	if p.pieces == nil {
		return true
	}
	proof := bymember.Find(*p.pieces, e.Member)
	return proof == nil || !proof.pastAudits
}

// doubt returns the chance that a claim is false, with nothing set aside if the regression has not weighed it.
func (a *assessment) doubt(i int) float64 {
	switch {
	case a.storm.solved() && a.storm.payees[i].Source:
		return 0
	case a.storm.solved():
		return 1 - a.storm.payees[i].Posterior[0]
	case a.beforeAside != nil:
		return 1 - a.beforeAside[i].Posterior[belief.Honest]
	}
	return 1 - a.Results[i].Posterior[belief.Honest]
}
