package ledger

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// HeldNow is a member's holds, without a statement's delay. A torrent and reason can occur more than once.
// Bytes whose torrent was not kept have the zero hash.
type HeldNow = codec.List[HeldBytes, *HeldBytes]

// ReadHeldNow is for staff alone.
var ReadHeldNow = fsm.Query(171, func(s *Shard, member *model.MemberID) (all HeldNow, _ error) {
	unlisted := new(s.accounts.get(*member)).JudgedHeld()
	for _, h := range s.holds[*member].held {
		if unlisted -= h.bytes; h.bytes > 0 {
			all = append(all, HeldBytes{h.hash, h.reason.code, h.bytes})
		}
	}
	if unlisted > 0 {
		all = append(all, HeldBytes{Bytes: unlisted})
	}
	return all, nil
}).Since(model.Level(model.StaffSeeTheHolds))

// Withholding is a repricing, and some members whose withheld upload it will correct once that is paid.
type Withholding struct {
	Repricing
	Members MemberIDs
}

// Code implements codec.Value.
func (w *Withholding) Code(c *codec.Coder) {
	w.Repricing.Code(c)
	w.Members.Code(c)
}

// ListWithholdings returns those of some members.
var ListWithholdings = fsm.Query(172, func(s *Shard, members *MemberIDs) (all codec.List[Withholding, *Withholding], _ error) {
	for _, r := range s.repricings.standing {
		w := Withholding{Repricing: r.Repricing}
		for _, member := range *members {
			if left := r.remainders[member]; left.Withheld > 0 || left.Mark != 0 {
				w.Members = append(w.Members, member)
			}
		}
		if len(w.Members) > 0 {
			all = append(all, w)
		}
	}
	return all, nil
}).Since(model.Level(model.StaffSeeTheHolds))
