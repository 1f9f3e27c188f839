package v2

import (
	"math"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/bymember"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/lots"
)

// UnprovedClaimants says, for each member of a swarm with held bytes, how many of them can rest on free downloads that are
// not proved. It knows of downloads and proofs that came after the verdict too. It changes no verdict.
//
// Nothing shows who sent an unproved download, so each claim of its period may rest on all of it. A member whose own
// download is unproved may have had no data, so none of its claims is clear. See journal/releases-in-bulk.md.
func UnprovedClaimants(scorerState []byte) (map[model.MemberID]evidence.Unproved, error) {
	if len(scorerState) == 0 || isOfVersion1(scorerState) {
		return nil, nil
	}
	s, err := decodeState(&evidence.Inputs{ScorerState: scorerState})
	if err != nil {
		return nil, err
	}
	claimants := map[model.MemberID]evidence.Unproved{}
	loose, _ := s.unprovedIn(s.stock.fresh) // what any period may yet be given
	for i := range s.history {
		spare, _ := s.unprovedIn(s.history[i].Spares)
		loose = model.Add(loose, spare)
	}
	for _, p := range append(s.closed, s.open) {
		own, followed := s.unprovedIn(p.lots)
		for i := range p.accounts {
			a := &p.accounts[i]
			if a.paid >= a.claimed {
				continue
			}
			u := claimants[a.Member]
			if u.Bytes = model.Add(u.Bytes, min(a.claimed-a.paid, model.Add(own, loose))); followed {
				u.Known = append(u.Known, p.Period)
			}
			if f := bymember.Find(s.freeCopies, a.Member); f != nil && f.unproved() > 0 {
				u.Bytes = math.MaxInt64
			}
			claimants[a.Member] = u
		}
	}
	return claimants, nil
}

// unprovedIn sums the free bytes of some lots that no proof covers. followed is false if there are others of which
// nothing is known, since they were entered before level 6 or while no witness could ask.
func (s *state) unprovedIn(list []lots.Lot) (bytes int64, followed bool) {
	followed = true
	for _, lot := range list {
		if f := bymember.Find(s.freeCopies, lot.Member); f != nil {
			bytes = model.Add(bytes, min(lot.Free, f.unproved()))
		} else if lot.Free > 0 {
			followed = false
		}
	}
	return bytes, followed
}
