package witness

import (
	"math"
	"net/netip"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/witness/wire"
)

// challenges holds a session's draws. An audit of one member has one, so that further endpoints bring the member no further
// chances. A watch or a tour has one for each endpoint that it dials, and one for each host that calls.
type challenges struct {
	byRemote map[netip.AddrPort]*wire.Challenge
	// told is set once a task has said what its members lack. An earlier cluster does not.
	told bool
}

// learnHoldings follows learn. The caller holds mu.
func (s *session) learnHoldings(task *model.Task) {
	if len(task.Left) != len(task.Dial) {
		return
	}
	// Members that share an endpoint cannot be told apart, so the one that lacks most speaks for it.
	lacks := map[netip.AddrPort]int64{}
	for i, addr := range task.Dial {
		lacks[unmapped(addr)] = max(lacks[unmapped(addr)], task.Left[i])
	}
	for addr, leftBytes := range lacks {
		if e := s.endpoints[addr]; e != nil {
			e.holding, s.challenges.told = wire.Announced(leftBytes), true
		}
	}
}

// challengeFor returns the draw for a new connection, and what its remote is taken to hold. A caller has port zero. The caller holds mu.
func (s *session) challengeFor(remote netip.AddrPort) (*wire.Challenge, wire.Holding) {
	key := remote
	switch {
	case s.task.Member != 0:
		key = netip.AddrPort{}
	case remote.Port() == 0:
		key = netip.AddrPortFrom(wire.HostOf(remote.Addr()), 0)
	}
	if s.challenges.byRemote == nil {
		s.challenges.byRemote = map[netip.AddrPort]*wire.Challenge{}
	}
	if s.challenges.byRemote[key] == nil {
		s.challenges.byRemote[key] = wire.NewChallenge(s.task.Seed+uint64(len(s.challenges.byRemote)), s.standIns(remote)...)
	}
	return s.challenges.byRemote[key], s.holdingOf(remote)
}

// standIns lets a tour take a piece that libtorrent allows our address while it chokes us, since a storm's fastest members leave
// before they would unchoke a witness. The cluster knows those pieces, and takes one for a partial proof.
func (s *session) standIns(remote netip.AddrPort) []uint {
	if !s.task.IsTour() {
		return nil
	}
	return model.AllowedFast(s.self.Torrent.InfoHash, s.self.Torrent.Pieces(), s.task.listener.port(familyOf(remote.Addr())).public.Addr())
}

// holdingOf takes a caller to hold the most that any endpoint which may be its own has announced. The caller holds mu.
func (s *session) holdingOf(remote netip.AddrPort) (most wire.Holding) {
	if !s.challenges.told {
		return wire.Announced(math.MaxInt64)
	}
	if s.names(remote) {
		return s.endpoints[remote].holding
	}
	for addr, e := range s.endpoints {
		if s.task.Member != 0 || wire.HostOf(addr.Addr()) == wire.HostOf(remote.Addr()) {
			most = most.Most(e.holding)
		}
	}
	return most
}
