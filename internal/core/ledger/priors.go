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

// Priors returns the priors of the members that have a record, in the order asked.
var Priors = fsm.Query(1, func(s *Shard, members *MemberIDs) (PriorList, error) {
	priors := make(PriorList, 0, len(*members))
	for i, member := range *members {
		s.accounts.prefetch(i, len(*members), func(i int) model.MemberID { return (*members)[i] })
		if known := s.accounts.load(member, &s.account); known {
			s.account.Upgrade(s.policy())
			priors = append(priors, s.account.Prior(member))
		}
	}
	return priors, nil
})
