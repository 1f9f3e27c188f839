package v2

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/belief"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/bymember"
)

// A leaver has given a partial proof, and no audit can get a whole one: when the storm's record ends it has left, or has under
// half of the torrent. A storm's fastest members are leavers, and a cheat can be their twin. So leavers' surpluses are paid
// last, and only from the downloads that the other believed claims leave. They get none of the slack.

// notePastAudits follows a storm's whole record.
func (p *pieces) notePastAudits(members []model.MemberID) {
	*p = bymember.Insert(*p, slices.Clone(members))
	for _, member := range members {
		bymember.Find(*p, member).pastAudits = true
	}
}

// weighWithLeavers is the stage weigh. It first weighs the leavers as if they had whole proofs. If the claims
// that are then believed exceed the downloads, the leavers bear that excess, and the period is weighed again.
func (s *scorer) weighWithLeavers(a *assessment) {
	assured := s.findLeavers(a)
	s.weigh(a)
	if len(assured) == 0 {
		return
	}
	var surplus, believed float64
	for i := range a.entries {
		e := &a.entries[i]
		bytes := max(float64(e.drawn), a.believed(i))
		if least, leaves := assured[e.Member]; leaves {
			surplus += max(0, bytes-least)
		}
		believed += bytes
	}
	excess := exact.Clamp(believed-a.backing, 0, surplus)
	for i := range a.entries {
		member := a.entries[i].Member
		if least, leaves := assured[member]; leaves {
			a.leavers[member] = exact.Amount(a.believed(i) - float64(max(0, a.believed(i)-least)*(excess/max(1, surplus))))
		}
	}
	if excess > 0 {
		a.storm = nil
		s.weigh(a)
	}
}

// findLeavers lifts their limits, once audits have had their time. It returns what each would be paid under its limit.
func (s *scorer) findLeavers(a *assessment) (assured map[model.MemberID]float64) {
	recorded := a.period.pieces != nil && a.period.storm != nil && a.period.storm.Recorded
	if !recorded || a.Age < stormAuditedAge {
		return nil
	}
	assured, a.leavers = map[model.MemberID]float64{}, map[model.MemberID]int64{}
	for i := range a.entries {
		e := &a.entries[i]
		proof := bymember.Find(*a.period.pieces, e.Member)
		leaves := proof != nil && proof.host != 0 && proof.pastAudits
		if most := s.payable(a, e); leaves && e.sendsGoodData() && most < e.pooled() {
			assured[e.Member], a.leavers[e.Member] = float64(max(most, e.drawn)), e.pooled()
		}
	}
	return assured
}

// believed returns how much of a claim would be paid if its member's proof were whole, and there were downloads enough.
func (a *assessment) believed(i int) float64 {
	if !a.entries[i].sendsGoodData() {
		return 0
	}
	return a.believedIfProved(i)
}

// believedIfProved is the same for a member that may have sent no piece yet.
func (a *assessment) believedIfProved(i int) float64 {
	e := &a.entries[i]
	switch {
	case a.storm.solved():
		payee := a.storm.payees[i]
		payee.Most = e.reached(a.period)
		return payee.Believed(a.storm.bar)
	case a.Results[i].Posterior[belief.Honest] >= 0.5:
		return e.reached(a.period)
	}
	return 0
}
