package torrent

import (
	"errors"
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A member that loses its access still has transfers under way. Its peers leave the lists
// at once, and what they go on to report is counted, or their seeders would go unpaid.

// Unlist takes members' peers off the lists, and returns the number of the last unlisting
// that the shard has applied. It passes over those up to that number.
var Unlist = fsm.Command(60, (*Shard).unlistMembers).Since(model.Level2)

func (s *Shard) unlistMembers(at fsm.Stamp, unlistings *model.Unlistings) (model.UnlistingNumber, error) {
	if !s.policy.Follows(model.OrderedAccess) && slices.ContainsFunc(*unlistings, model.Unlisting.Withdraws) {
		return 0, errors.New("this shard has not reached feature level 3 yet")
	}
	if !s.policy.Follows(model.LoadsStartAfresh) && slices.ContainsFunc(*unlistings, func(u model.Unlisting) bool { return u.Loading }) {
		return 0, fsm.ErrUnavailable // the shard follows the directory within moments
	}
	if s.policy.Follows(model.OrderedAccess) {
		s.raiseFences(*unlistings)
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
	if len(members) == 0 {
		return s.lastUnlisting, nil
	}
	for sw := range s.swarmsWith(members...) {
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

// passkeys are the last two that a peer has used while they were current. They are unknown for
// a peer that has not been heard since feature level 2, and so is the former one for a peer that has.
type passkeys struct{ latest, former model.PasskeyHash }

func (k *passkeys) code(c *codec.Coder) {
	codec.Uint(c, &k.latest)
	codec.Uint(c, &k.former)
}

// movedOn reports whether a has a replaced passkey, and p is known to have used another since.
func (p *peer) movedOn(a *model.Announce) bool {
	return a.OldPasskey && p.passkeys.latest != model.PasskeyUnknown && p.passkeys.latest != a.Authorization.Passkey
}

// superseded reports whether p has been heard under a later authority than a's. Then a may
// add bytes, but says nothing of where p is, or whether it is listed.
func (s *Shard) superseded(p *peer, a *model.Announce) bool {
	return p.movedOn(a) || p.listed() && s.overtaken(a)
}

// accepts reports whether a may count for p. A replaced passkey may be in a thief's hands,
// so it speaks only for a peer that has used it, and from that peer's address if it has moved on.
func (s *Shard) accepts(sw *swarm, p *peer, a *model.Announce) bool {
	switch used := p.passkeys; {
	case !a.OldPasskey:
		return true
	case used.latest == model.PasskeyUnknown:
		if p.flags&flagCutOff != 0 {
			return true
		}
	case used.latest == a.Authorization.Passkey:
		return true
	case used.former != a.Authorization.Passkey && used.former != model.PasskeyUnknown:
		return false
	}
	var buffer [2]netip.AddrPort
	return slices.ContainsFunc(sw.appendAddrs(buffer[:0], p), func(e netip.AddrPort) bool { return e.Addr() == a.Addr.Addr().Unmap() })
}

// notePasskey follows a peer to a new passkey. It keeps only that announce's endpoint, since a thief
// with the former one may have added another.
func (sw *swarm) notePasskey(self int32, a *model.Announce) {
	p := sw.edit(self)
	if used := a.Authorization.Passkey; used != p.passkeys.latest && used != model.PasskeyUnknown && !a.OldPasskey {
		p.passkeys = passkeys{used, p.passkeys.latest}
		sw.setEndpoints(p, endpoints{})
		sw.hear(self, a.Addr, 0, 0)
	}
}
