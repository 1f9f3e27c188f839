package torrent

import (
	"errors"
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A member that loses its access still has transfers under way. Its peers leave the lists
// at once, and what they go on to report is counted, or their seeders would go unpaid.

// Unlist takes members' peers off the lists, and returns the number of the last unlisting
// that the shard has applied. It passes over those up to that number.
var Unlist = fsm.Command(60, (*Shard).unlistMembers).Since(model.Level2)

func (s *Shard) unlistMembers(at fsm.Stamp, unlistings *model.Unlistings) (model.UnlistingNumber, error) {
	if !s.policy.Has(model.Level3) && slices.ContainsFunc(*unlistings, model.Unlisting.Withdraws) {
		return 0, errors.New("this shard has not reached feature level 3 yet")
	}
	leechersOnly := map[model.MemberID]bool{}
	var members []model.MemberID
	for _, u := range *unlistings {
		if u.Number > s.lastUnlisting && u.Withdraws() {
			s.lastUnlisting = u.Number
			s.withdraw(at, &u)
		} else if u.Number > s.lastUnlisting {
			only, known := leechersOnly[u.Member]
			if !known {
				members = append(members, u.Member)
			}
			s.lastUnlisting, leechersOnly[u.Member] = u.Number, u.LeechersOnly && (only || !known)
		}
	}
	for _, sw := range s.sweepQueue {
		if len(members) > len(sw.peers) {
			for i := range sw.peers {
				if only, wanted := leechersOnly[sw.peers[i].member]; wanted {
					s.cutOff(sw, int32(i), only)
				}
			}
			continue
		}
		for _, member := range members {
			for i := sw.newestOf(member); i != noPeer; i = sw.peers[i].older {
				s.cutOff(sw, i, leechersOnly[member])
			}
		}
	}
	return s.lastUnlisting, nil
}

func (s *Shard) cutOff(sw *swarm, i int32, leechersOnly bool) {
	if p := &sw.peers[i]; !p.listed() || leechersOnly && p.role != roleLeecher {
		return
	}
	sw.preserve()
	s.unlist(sw, i)
	sw.edit(i).flags |= flagCutOff
}

// accepts reports whether a may count for p. A replaced passkey may be in a thief's hands,
// so it does not speak for a peer that has moved on to the new one.
func (s *Shard) accepts(sw *swarm, p *peer, a *model.Announce) bool {
	if !a.OldPasskey || p.flags&flagCutOff != 0 {
		return true
	}
	var buffer [2]netip.AddrPort
	return slices.ContainsFunc(sw.appendAddrs(buffer[:0], p), func(e netip.AddrPort) bool { return e.Addr() == a.Addr.Addr().Unmap() })
}
