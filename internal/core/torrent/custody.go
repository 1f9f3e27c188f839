package torrent

import (
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

// A member's shard must know whether its passkey is used from more than one endpoint,
// since a thief's trials must not convict the owner. So it is told of each endpoint when a
// peer first uses it, and then once a day for as long as that peer announces.

// noteEndpoint comes before an announce changes p, which is nil for a new peer.
func (s *Shard) noteEndpoint(sw *swarm, p *peer, a *model.Announce) {
	if !s.policy.Has(model.Level2) || a.OldPasskey {
		return
	}
	var buffer [2]netip.AddrPort
	var known []netip.AddrPort
	if p != nil {
		known = sw.appendAddrs(buffer[:0], p)
		// Each member's day begins at a time of its own, which spreads the work.
		offsetMs := int64(model.Mix(uint64(a.Member)) % model.DayMs)
		if (p.heardAtMs+offsetMs)/model.DayMs != (s.clock.NowMs+offsetMs)/model.DayMs {
			s.sendEndpoints(a.Member, known...)
		}
	}
	if addr := unmapped(a.Addr); addr.IsValid() && !slices.Contains(known, addr) {
		s.sendEndpoints(a.Member, addr)
	}
}

// sendKnownEndpoints sends those of every peer record, when the shard reaches level 2.
func (s *Shard) sendKnownEndpoints() {
	var buffer [2]netip.AddrPort
	for _, sw := range s.sweepQueue {
		for i := range sw.peers {
			s.sendEndpoints(sw.peers[i].member, sw.appendAddrs(buffer[:0], &sw.peers[i])...)
		}
	}
}

func (s *Shard) sendEndpoints(member model.MemberID, endpoints ...netip.AddrPort) {
	for _, endpoint := range endpoints {
		var text [18]byte
		*(*[16]byte)(text[:]) = endpoint.Addr().As16()
		binary.BigEndian.PutUint16(text[16:], endpoint.Port())
		digest := sha256.Sum256(text[:])
		s.outbox.AddUsage(&outbox.Usage{Member: member, Endpoint: binary.BigEndian.Uint64(digest[:]) | 1})
	}
}
