package identity

import (
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// A member that loses its access still has transfers under way. Its peers leave the lists
// at once, and what they go on to report is counted, or their seeders would go unpaid.

// CutOff unlists a peer whose member has lost its access.
func (s *Registry) CutOff(sw *swarms.Swarm, i int32, leechersOnly bool) {
	if p := sw.At(i); !p.Listed() || leechersOnly && p.Role != swarms.RoleLeecher {
		return
	}
	sw.Preserve()
	s.Unlist(sw, i)
	sw.Edit(i).Flags |= swarms.FlagCutOff
}

// Superseded reports whether p has been heard under a later authority than a's. Then a may
// add bytes, but says nothing of where p is, or whether it is listed.
func (s *Registry) Superseded(p *swarms.Peer, a *model.Announce) bool {
	return p.MovedOn(a) || p.Listed() && s.Overtaken(a)
}

// Accepts reports whether a may count for p. A replaced passkey may be in a thief's hands,
// so it speaks only for a peer that has used it, and from that peer's address if it has moved on.
func (s *Registry) Accepts(sw *swarms.Swarm, p *swarms.Peer, a *model.Announce) bool {
	switch used := p.Passkeys; {
	case !a.OldPasskey:
		return true
	case used.Latest == model.PasskeyUnknown:
		if p.Flags&swarms.FlagCutOff != 0 {
			return true
		}
	case used.Latest == a.Authorization.Passkey:
		return true
	case used.Former != a.Authorization.Passkey && used.Former != model.PasskeyUnknown:
		return false
	}
	var buffer [2]netip.AddrPort
	return slices.ContainsFunc(sw.AppendAddrs(buffer[:0], p), func(e netip.AddrPort) bool { return e.Addr() == a.Addr.Addr().Unmap() })
}
