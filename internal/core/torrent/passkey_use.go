package torrent

import (
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// A member's shard must know whether its passkey is used from more than one endpoint,
// since a thief's trials must not convict the owner. So it is told of each endpoint when a
// peer first uses it, and then once a day for as long as that peer announces.

// noteEndpoint comes before an announce changes p, which is nil for a new peer.
func (s *Shard) noteEndpoint(sw *swarms.Swarm, p *swarms.Peer, a *model.Announce) {
	if a.OldPasskey {
		return
	}
	// Each member's day begins at a time of its own, which spreads the work.
	offsetMs := int64(model.Mix(uint64(a.Member)) % model.DayMs)
	dayBegins := p != nil && (p.HeardAtMs+offsetMs)/model.DayMs != (s.frame.Clock.NowMs+offsetMs)/model.DayMs
	if p != nil && !dayBegins && p.IsOnlyAt(a.Addr) {
		return
	}
	var buffer [2]netip.AddrPort
	var known []netip.AddrPort
	if p != nil {
		known = sw.AppendAddrs(buffer[:0], p)
	}
	if dayBegins {
		s.sendEndpoints(a.Member, known...)
	}
	if addr := swarms.Unmapped(a.Addr); addr.IsValid() && !slices.Contains(known, addr) {
		s.sendEndpoints(a.Member, addr)
	}
}

// sendKnownEndpoints sends those of every peer record, when the shard reaches level 2.
func (s *Shard) sendKnownEndpoints() {
	var buffer [2]netip.AddrPort
	for sw := range s.swarms.Unpacked() {
		for i := range sw.End() {
			s.sendEndpoints(sw.At(i).Member, sw.AppendAddrs(buffer[:0], sw.At(i))...)
		}
	}
}

func (s *Shard) sendEndpoints(member model.MemberID, endpoints ...netip.AddrPort) {
	for _, endpoint := range endpoints {
		s.outbox.AddUsage(&outbox.Usage{Member: member, Endpoint: outbox.EndpointOf(endpoint)})
	}
}

// PasskeyUse is a use of a member's passkey that concerns no swarm, such as a scrape.
type PasskeyUse struct {
	Member   model.MemberID
	Endpoint outbox.Endpoint
}

// Code implements codec.Value.
func (s *PasskeyUse) Code(c *codec.Coder) {
	s.Member.Code(c)
	s.Endpoint.Code(c)
}

// NotePasskeyUse passes a PasskeyUse on to its member's shard.
var NotePasskeyUse = fsm.Command(61, func(s *Shard, _ fsm.Stamp, seen *PasskeyUse) (codec.Empty, error) {
	if seen.Member == 0 || seen.Endpoint.Address == 0 {
		return codec.Empty{}, fsm.Refuse(fsm.Invalid, "a passkeyUse needs a member and an address")
	}
	s.outbox.AddUsage(&outbox.Usage{Member: seen.Member, Endpoint: seen.Endpoint})
	return codec.Empty{}, nil
}).Since(model.Level2)
