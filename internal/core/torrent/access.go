package torrent

import (
	"errors"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// Unlist takes members' peers off the lists, and returns the number of the last unlisting
// that the shard has applied. It passes over those up to that number.
var Unlist = fsm.Command(60, (*Shard).unlistMembers).Since(model.Level2)

func (s *Shard) unlistMembers(at fsm.Stamp, unlistings *model.Unlistings) (model.UnlistingNumber, error) {
	if !s.frame.Policy.Follows(model.OrderedAccess) && slices.ContainsFunc(*unlistings, model.Unlisting.Withdraws) {
		return 0, errors.New("this shard has not reached feature level 3 yet")
	}
	if !s.frame.Policy.Follows(model.LoadsStartAfresh) && slices.ContainsFunc(*unlistings, func(u model.Unlisting) bool { return u.Loading }) {
		return 0, fsm.ErrUnavailable // the shard follows the directory within moments
	}
	if s.frame.Policy.Follows(model.OrderedAccess) {
		s.registry.RaiseFences(*unlistings)
	}
	leechersOnly := map[model.MemberID]bool{}
	var members []model.MemberID
	for _, u := range *unlistings {
		if u.Number > s.registry.LastUnlisting && u.Withdraws() {
			s.registry.LastUnlisting = u.Number
			s.withdraw(at, &u)
		} else if u.Number > s.registry.LastUnlisting {
			only, known := leechersOnly[u.Member]
			if !known {
				members = append(members, u.Member)
			}
			s.registry.LastUnlisting, leechersOnly[u.Member] = u.Number, u.LeechersOnly && (only || !known)
		}
	}
	if len(members) == 0 {
		return s.registry.LastUnlisting, nil
	}
	for sw := range s.swarms.With(members...) {
		if len(members) > sw.Len() {
			for i := range sw.End() {
				if only, wanted := leechersOnly[sw.At(i).Member]; wanted {
					s.registry.CutOff(sw, i, only)
				}
			}
			continue
		}
		for _, member := range members {
			for i := sw.NewestOf(member); i != swarms.NoPeer; i = sw.At(i).Older {
				s.registry.CutOff(sw, i, leechersOnly[member])
			}
		}
	}
	return s.registry.LastUnlisting, nil
}
