package window

import (
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Pending returns the starts of the windows that are not final, and the members that have claims in them. It is for an offline backup.
func (q *windowQueue) Pending(policy *model.Policy) (startsMs []int64, claimants []model.MemberID, _ error) {
	firstMs, pending := q.PendingAtMs()
	if !pending {
		return nil, nil, nil
	}
	starts, members := map[int64]bool{}, map[model.MemberID]bool{}
	noteWindow := func(atMs int64) { starts[endOfWindow(max(atMs, firstMs), policy)-policy.WindowMs] = true }
	noteWindow(firstMs)
	for claim := range q.claims.all() {
		noteWindow(claim.ToMs)
		members[claim.Member] = true
	}
	if q.sealed != nil {
		var inputs evidence.Inputs
		if err := codec.Decode(q.sealed.Inputs(nil), &inputs); err != nil {
			return nil, nil, err
		}
		for i := range inputs.Claims {
			members[inputs.Claims[i].Member] = true
		}
	}
	return slices.Sorted(maps.Keys(starts)), slices.Sorted(maps.Keys(members)), nil
}
