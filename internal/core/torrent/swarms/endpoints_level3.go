package swarms

import (
	"encoding/binary"
	"net/netip"
)

// Hear records an announce from addr, sinceMs after the previous one. It forgets
// the other family once that has been silent for listedMs.
func (e *Endpoints) Hear(addr netip.AddrPort, sinceMs, listedMs int64) {
	var leadMs int64
	if ip := addr.Addr().Unmap(); ip.Is4() {
		*(*[4]byte)(e.V4[:]) = ip.As4()
		binary.BigEndian.PutUint16(e.V4[4:], addr.Port())
		leadMs = max(0, int64(e.leadMs)) + sinceMs
		if leadMs > listedMs {
			e.V6 = [18]byte{}
		}
	} else if ip.Is6() {
		*(*[16]byte)(e.V6[:]) = ip.As16()
		binary.BigEndian.PutUint16(e.V6[16:], addr.Port())
		leadMs = min(0, int64(e.leadMs)) - sinceMs
		if -leadMs > listedMs {
			e.V4 = [6]byte{}
		}
	}
	e.leadMs = 0
	if e.V4 != [6]byte{} && e.V6 != [18]byte{} {
		e.leadMs = int32(leadMs)
	}
}

// Hear records that a peer announced from addr, sinceMs after its previous announce.
func (sw *Swarm) Hear(i int32, addr netip.AddrPort, sinceMs, listedMs int64) {
	p := sw.Edit(i)
	e := sw.EndpointsOf(p)
	e.Hear(addr, sinceMs, listedMs)
	sw.SetEndpoints(p, e)
	sw.reindexAddresses(i)
}
