package torrent

import (
	"encoding/binary"
	"net/netip"
)

// hear records an announce from addr, sinceMs after the previous one. It forgets
// the other family once that has been silent for listedMs.
func (e *endpoints) hear(addr netip.AddrPort, sinceMs, listedMs int64) {
	var leadMs int64
	if ip := addr.Addr().Unmap(); ip.Is4() {
		*(*[4]byte)(e.v4[:]) = ip.As4()
		binary.BigEndian.PutUint16(e.v4[4:], addr.Port())
		leadMs = max(0, int64(e.leadMs)) + sinceMs
		if leadMs > listedMs {
			e.v6 = [18]byte{}
		}
	} else if ip.Is6() {
		*(*[16]byte)(e.v6[:]) = ip.As16()
		binary.BigEndian.PutUint16(e.v6[16:], addr.Port())
		leadMs = min(0, int64(e.leadMs)) - sinceMs
		if -leadMs > listedMs {
			e.v4 = [6]byte{}
		}
	}
	e.leadMs = 0
	if e.v4 != [6]byte{} && e.v6 != [18]byte{} {
		e.leadMs = int32(leadMs)
	}
}

// hear records that a peer announced from addr, sinceMs after its previous announce.
func (sw *swarm) hear(i int32, addr netip.AddrPort, sinceMs, listedMs int64) {
	p := sw.edit(i)
	e := sw.endpointsOf(p)
	e.hear(addr, sinceMs, listedMs)
	sw.setEndpoints(p, e)
	sw.reindexAddresses(i)
}
