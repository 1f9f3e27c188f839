package api

import (
	"fmt"
	"slices"

	"github.com/lanternhold/lanternhold/internal/api/fanout"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// endedCases has the suspicions and convictions that have ended since the last round, by member shard. That of one which is down is nil.
type endedCases []*ledger.EndedCases

// readEndedCases comes after the open cases are listed, so that a case which ends meanwhile is in one of the two.
func (s *Service) readEndedCases() (_ endedCases, complete bool) {
	if !new(s.Directory.Policy()).Follows(model.EndedCases) {
		return nil, true
	}
	ended, delay, err := fromServing(s.Layout.MemberGroups(), func(shard fsm.Group) (ledger.EndedCases, error) {
		return ledger.ReadEndedCases.Call(s.Cluster, shard, &codec.Empty{})
	})
	if err != nil {
		return nil, false
	}
	whole := !slices.ContainsFunc(fanout.Present(ended), func(page ledger.EndedCases) bool { return len(page) == ledger.PageRowsMax })
	return ended, whole && !delay.Delayed
}

// conditions has the keys that they had while they were open, so one that was told then is not told again.
func (e endedCases) conditions() conditions {
	all := conditions{}
	for _, ended := range slices.Concat(fanout.Present(e)...) {
		target := fmt.Sprintf("/v1/members/%d", ended.Member)
		all.add(actionCaseOpened, target, target, "The member was suspect for a moment. Its history shows why.")
		if ended.ConvictedAtMs != 0 {
			all.add(actionConvicted, fmt.Sprint(target, " ", ended.ConvictedAtMs), target, "The conviction has been undone since. The member's history shows why.")
		}
	}
	return all
}

// forgetEndedCases comes once they are logged. It also ends the conditions of the cleared members, so that the next case of each is told.
func (s *Service) forgetEndedCases(ended endedCases) error {
	for i, page := range ended {
		if page == nil || len(*page) == 0 {
			continue
		}
		if _, err := ledger.ForgetEndedCases.Call(s.Cluster, s.Layout.MemberGroups()[i], page); err != nil {
			return err
		}
		var changes []directory.Condition
		for _, c := range *page {
			if c.Cleared && s.hasWebhooks() {
				changes = append(changes, directory.Condition{Key: fmt.Sprintf("%s /v1/members/%d", actionCaseOpened, c.Member)})
			}
		}
		if err := s.changeConditions(changes); err != nil {
			return err
		}
	}
	return nil
}
