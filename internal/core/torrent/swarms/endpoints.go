package swarms

import (
	"encoding/binary"
	"net/netip"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Endpoints is where a peer listens, as compact peer lists spell it. A dual-stack
// client announces once for each family. All zeros is none.
type Endpoints struct {
	V4 [6]byte
	V6 [18]byte
	// leadMs is how much later the peer was heard over IPv4 than over IPv6.
	leadMs int32
	// silentMs is how long before the peer's last announce the later of the two was heard. It is zero
	// unless that announce came from a narrower address, and before feature level 4.
	silentMs int32
}

// Code implements codec.Value.
func (e *Endpoints) Code(c *codec.Coder) {
	codec.Fixed(c, e.V4[:])
	codec.Fixed(c, e.V6[:])
	codec.Int(c, &e.leadMs)
	if c.AtLevel(4) {
		codec.Int(c, &e.silentMs)
	}
}

// Locate records an announce from addr, sinceMs after the previous one. It forgets an endpoint that has
// been silent for listedMs. Until then an address does not replace one that more peers can reach,
// since a client may announce from each of its networks.
func (e *Endpoints) Locate(addr netip.AddrPort, sinceMs, listedMs int64, reach func(netip.Addr) Scope) {
	silent4Ms := int64(e.silentMs) + max(0, -int64(e.leadMs)) + sinceMs
	silent6Ms := int64(e.silentMs) + max(0, int64(e.leadMs)) + sinceMs
	if silent4Ms > listedMs {
		e.V4 = [6]byte{}
	}
	if silent6Ms > listedMs {
		e.V6 = [18]byte{}
	}
	switch ip := addr.Addr().Unmap(); {
	case ip.Is4() && (!e.Listens4() || reach(ip) >= reach(netip.AddrFrom4([4]byte(e.V4[:])))):
		*(*[4]byte)(e.V4[:]), silent4Ms = ip.As4(), 0
		binary.BigEndian.PutUint16(e.V4[4:], addr.Port())
	case ip.Is6() && (!e.Listens6() || reach(ip) >= reach(netip.AddrFrom16([16]byte(e.V6[:])))):
		*(*[16]byte)(e.V6[:]), silent6Ms = ip.As16(), 0
		binary.BigEndian.PutUint16(e.V6[16:], addr.Port())
	}
	switch has4, has6 := e.V4 != [6]byte{}, e.V6 != [18]byte{}; {
	case !has4 && !has6:
		silent4Ms, silent6Ms = 0, 0
	case !has4:
		silent4Ms = silent6Ms
	case !has6:
		silent6Ms = silent4Ms
	}
	e.silentMs, e.leadMs = int32(min(silent4Ms, silent6Ms)), int32(silent6Ms-silent4Ms)
}

// Listens4 reports whether it has an IPv4 port. A client that cannot be dialled announces port zero.
func (e *Endpoints) Listens4() bool { return e.V4[4]|e.V4[5] != 0 }

// Listens6 is Listens4 for IPv6.
func (e *Endpoints) Listens6() bool { return e.V6[16]|e.V6[17] != 0 }

// EndpointsOf returns where p listens. Most peers have IPv4 alone, so only the
// others get room for both families.
func (sw *Swarm) EndpointsOf(p *Peer) Endpoints {
	if p.Flags&FlagWide != 0 {
		return sw.wideAt(binary.LittleEndian.Uint32(p.address[:]))
	}
	return Endpoints{V4: p.address}
}

// SetEndpoints replaces those of p, which must come from Edit.
func (sw *Swarm) SetEndpoints(p *Peer, e Endpoints) {
	sw.contacts.forget(p)
	sw.storeEndpoints(p, e)
}

func (sw *Swarm) storeEndpoints(p *Peer, e Endpoints) {
	switch {
	case p.Flags&FlagWide != 0:
		sw.setWide(binary.LittleEndian.Uint32(p.address[:]), &e)
	case e.V6 == [18]byte{} && e.silentMs == 0:
		p.address = e.V4
	default:
		p.Flags, p.address = p.Flags|FlagWide, [6]byte{}
		binary.LittleEndian.PutUint32(p.address[:], sw.addWide(&e))
	}
}

// IsOnlyAt reports whether addr is p's one endpoint, and is of IPv4. That is usual, and quick to tell.
func (p *Peer) IsOnlyAt(addr netip.AddrPort) bool {
	if !addr.Addr().Is4() || p.Flags&FlagWide != 0 {
		return false
	}
	return addr.Addr().As4() == [4]byte(p.address[:]) && addr.Port() == binary.BigEndian.Uint16(p.address[4:]) && addr.Port() != 0
}

// Locate records that a peer announced from addr, sinceMs after its previous announce.
func (sw *Swarm) Locate(i int32, addr netip.AddrPort, sinceMs, listedMs int64, reach func(netip.Addr) Scope) {
	if sw.At(i).IsOnlyAt(addr) {
		return
	}
	p := sw.Edit(i)
	e := sw.EndpointsOf(p)
	e.Locate(addr, sinceMs, listedMs, reach)
	sw.SetEndpoints(p, e)
	sw.reindexAddresses(i)
}

// AppendAddrs appends p's endpoints, including those with port zero.
func (sw *Swarm) AppendAddrs(dst []netip.AddrPort, p *Peer) []netip.AddrPort {
	e := sw.EndpointsOf(p)
	if e.V4 != [6]byte{} {
		dst = append(dst, netip.AddrPortFrom(netip.AddrFrom4([4]byte(e.V4[:])), binary.BigEndian.Uint16(e.V4[4:])))
	}
	if e.V6 != [18]byte{} {
		dst = append(dst, netip.AddrPortFrom(netip.AddrFrom16([16]byte(e.V6[:])), binary.BigEndian.Uint16(e.V6[16:])))
	}
	return dst
}

// NotePasskey follows a peer to a new passkey. It keeps only that announce's endpoint, since a thief
// with the former one may have added another.
func (sw *Swarm) NotePasskey(self int32, a *model.Announce) {
	p := sw.Edit(self)
	if used := a.Authorization.Passkey; used != p.Passkeys.Latest && used != model.PasskeyUnknown && !a.OldPasskey {
		p.Passkeys = Passkeys{used, p.Passkeys.Latest}
		sw.SetEndpoints(p, Endpoints{})
		sw.Hear(self, a.Addr, 0, 0)
	}
}

// EndpointLike returns p's endpoint in the address family of another, or else any that it has.
func (sw *Swarm) EndpointLike(p *Peer, other netip.AddrPort) (like netip.AddrPort) {
	var buffer [2]netip.AddrPort
	for _, addr := range sw.AppendAddrs(buffer[:0], p) {
		if !like.IsValid() || addr.Addr().Is4() == other.Addr().Unmap().Is4() {
			like = addr
		}
	}
	return like
}

// Unmapped spells an IPv4 address as records do.
func Unmapped(addr netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(addr.Addr().Unmap(), addr.Port())
}
