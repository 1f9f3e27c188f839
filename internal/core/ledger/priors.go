package ledger

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// The lists that Priors takes and returns.
type (
	// MemberIDs is a list of members.
	MemberIDs = codec.List[model.MemberID, *model.MemberID]
	// PriorList is Priors' reply.
	PriorList = codec.List[evidence.Prior, *evidence.Prior]
)

// muchHeldOneIn is fitted in simulation.
const muchHeldOneIn = 5

// Priors returns the members' priors, in the order asked. Below level 3 it leaves out those without a record.
// From then on they have a newcomer's, so that a missing prior means that the record was unavailable.
var Priors = fsm.Query(1, func(s *Shard, members *MemberIDs) (PriorList, error) {
	priors := make(PriorList, 0, len(*members))
	var untried map[model.MemberID]uint8
	for i, member := range *members {
		s.beforeAccount(i, len(*members), func(i int) model.MemberID { return (*members)[i] })
		if known := s.accounts.glance(member, &s.account); known {
			s.account.Upgrade(s.policy())
			prior := s.account.Prior(member)
			prior.Inflates = s.policy().Follows(model.InflatersPaidLast) && s.account.Inflates()
			prior.MuchHeld = s.policy().Follows(model.InflatersPaidLast) && s.account.JudgedHeld() > s.account.Judged/muchHeldOneIn
			if s.policy().Follows(model.EarnedSlack) && !prior.EverVerified && s.account.Storage.ShowedNothing(s.policy(), 0) {
				if untried == nil {
					untried = s.draws.untried()
				}
				prior.Unanswered = prior.Unanswered || s.account.Storage.ShowedNothing(s.policy(), untried[member])
			}
			priors = append(priors, prior)
		} else if s.policy().Follows(model.ProofOfPossession) {
			priors = append(priors, evidence.Prior{Version: evidence.Version2, Member: member})
		}
	}
	return priors, nil
})
