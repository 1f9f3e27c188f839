package torrent

import (
	"encoding/binary"
	"net/netip"

	"github.com/lanternhold/lanternhold/internal/core/codec"
)

// endpoints is where a peer listens, as compact peer lists spell it. A dual-stack
// client announces once for each family. All zeros is none.
type endpoints struct {
	v4 [6]byte
	v6 [18]byte
	// leadMs is how much later the peer was heard over IPv4 than over IPv6.
	leadMs int32
	// silentMs is how long before the peer's last announce the later of the two was heard. It is zero
	// unless that announce came from a narrower address, and before feature level 4.
	silentMs int32
}

func (e *endpoints) Code(c *codec.Coder) {
	codec.Fixed(c, e.v4[:])
	codec.Fixed(c, e.v6[:])
	codec.Int(c, &e.leadMs)
	if c.AtLevel(4) {
		codec.Int(c, &e.silentMs)
	}
}

// locate records an announce from addr, sinceMs after the previous one. It forgets an endpoint that has
// been silent for listedMs. Until then an address does not replace one that more peers can reach,
// since a client may announce from each of its networks.
func (e *endpoints) locate(addr netip.AddrPort, sinceMs, listedMs int64, reach func(netip.Addr) scope) {
	silent4Ms := int64(e.silentMs) + max(0, -int64(e.leadMs)) + sinceMs
	silent6Ms := int64(e.silentMs) + max(0, int64(e.leadMs)) + sinceMs
	if silent4Ms > listedMs {
		e.v4 = [6]byte{}
	}
	if silent6Ms > listedMs {
		e.v6 = [18]byte{}
	}
	switch ip := addr.Addr().Unmap(); {
	case ip.Is4() && (!e.listens4() || reach(ip) >= reach(netip.AddrFrom4([4]byte(e.v4[:])))):
		*(*[4]byte)(e.v4[:]), silent4Ms = ip.As4(), 0
		binary.BigEndian.PutUint16(e.v4[4:], addr.Port())
	case ip.Is6() && (!e.listens6() || reach(ip) >= reach(netip.AddrFrom16([16]byte(e.v6[:])))):
		*(*[16]byte)(e.v6[:]), silent6Ms = ip.As16(), 0
		binary.BigEndian.PutUint16(e.v6[16:], addr.Port())
	}
	switch has4, has6 := e.v4 != [6]byte{}, e.v6 != [18]byte{}; {
	case !has4 && !has6:
		silent4Ms, silent6Ms = 0, 0
	case !has4:
		silent4Ms = silent6Ms
	case !has6:
		silent6Ms = silent4Ms
	}
	e.silentMs, e.leadMs = int32(min(silent4Ms, silent6Ms)), int32(silent6Ms-silent4Ms)
}

// A client that cannot be dialled announces port zero.
func (e *endpoints) listens4() bool { return e.v4[4]|e.v4[5] != 0 }
func (e *endpoints) listens6() bool { return e.v6[16]|e.v6[17] != 0 }

// endpointsOf returns where p listens. Most peers have IPv4 alone, so only the
// others get room for both families.
func (sw *swarm) endpointsOf(p *peer) endpoints {
	if p.flags&flagWide != 0 {
		return sw.wide[binary.LittleEndian.Uint32(p.address[:])]
	}
	return endpoints{v4: p.address}
}

func (sw *swarm) setEndpoints(p *peer, e endpoints) {
	switch {
	case p.flags&flagWide != 0:
		sw.wide[binary.LittleEndian.Uint32(p.address[:])] = e
	case e.v6 == [18]byte{} && e.silentMs == 0:
		p.address = e.v4
	default:
		p.flags, p.address = p.flags|flagWide, [6]byte{}
		binary.LittleEndian.PutUint32(p.address[:], uint32(len(sw.wide)))
		sw.wide = append(sw.wide, e)
	}
}

// locate records that a peer announced from addr, sinceMs after its previous announce.
func (sw *swarm) locate(i int32, addr netip.AddrPort, sinceMs, listedMs int64, reach func(netip.Addr) scope) {
	p := sw.edit(i)
	e := sw.endpointsOf(p)
	e.locate(addr, sinceMs, listedMs, reach)
	sw.setEndpoints(p, e)
	sw.reindexAddresses(i)
}

// appendAddrs appends p's endpoints, including those with port zero.
func (sw *swarm) appendAddrs(dst []netip.AddrPort, p *peer) []netip.AddrPort {
	e := sw.endpointsOf(p)
	if e.v4 != [6]byte{} {
		dst = append(dst, netip.AddrPortFrom(netip.AddrFrom4([4]byte(e.v4[:])), binary.BigEndian.Uint16(e.v4[4:])))
	}
	if e.v6 != [18]byte{} {
		dst = append(dst, netip.AddrPortFrom(netip.AddrFrom16([16]byte(e.v6[:])), binary.BigEndian.Uint16(e.v6[16:])))
	}
	return dst
}
