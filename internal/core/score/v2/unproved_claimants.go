package v2

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/bymember"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/lots"
)

// unprovedOneIn is chosen: a claim rests on unproved downloads that could pay this part of what it has held.
const unprovedOneIn = 10

// UnprovedClaimants lists, in rising order, the members whose held bytes in a swarm rest on a free download that is not
// proved, their own or another's. It knows of those that were reported after the verdict too. It changes no verdict.
func UnprovedClaimants(scorerState []byte) (members []model.MemberID, _ error) {
	if len(scorerState) == 0 || isOfVersion1(scorerState) {
		return nil, nil
	}
	s, err := decodeState(&evidence.Inputs{ScorerState: scorerState})
	if err != nil || !slices.ContainsFunc(s.freeCopies, func(f freeCopy) bool { return f.unproved() > 0 }) {
		return nil, err
	}
	unproved := func(member model.MemberID) int64 {
		if f := bymember.Find(s.freeCopies, member); f != nil {
			return f.unproved()
		}
		return 0
	}
	sum := func(list []lots.Lot) (bytes int64) {
		for _, lot := range list {
			bytes = model.Add(bytes, min(lot.Free, unproved(lot.Member)))
		}
		return bytes
	}
	fresh := sum(s.stock.fresh)
	for _, p := range append(s.closed, s.open) {
		free := model.Add(fresh, sum(p.lots))
		for i := range p.accounts {
			a := &p.accounts[i]
			if held := a.claimed - a.paid; held > 0 && (unproved(a.Member) > 0 || free > held/unprovedOneIn) {
				members = append(members, a.Member)
			}
		}
	}
	return bymember.Sorted(members), nil
}
