package witness

import (
	"net/netip"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/sleep"
	"github.com/lanternhold/lanternhold/internal/witness/wire"
)

// A tour takes a drawn piece from each endpoint that its task lists, and hangs up. The list grows as members announce.

// tourDialsMax leaves a tour room for callers, since each dial of a firewalled member takes the whole timeout.
const tourDialsMax = connectionsMax * 2 / 3

// followTour gives each new endpoint its share of the take, and gives up those that are not listed until they are again. The caller holds mu.
func (s *session) followTour(listed []netip.AddrPort) {
	for addr, e := range s.endpoints {
		isListed := slices.ContainsFunc(listed, func(other netip.AddrPort) bool { return unmapped(other) == addr })
		if e.share == nil || isListed && e.unlisted && e.dials == 0 { // a dial reads its share without the lock
			e.share, e.unlisted = s.needs.Share(), false
		}
		if !isListed && !e.share.Finished() {
			e.unlisted = true
			e.share.Stop()
		}
	}
}

// wantsDial reports whether a tour is to dial an endpoint. The caller holds mu.
func (s *session) wantsDial(e *endpoint) bool {
	return e.share == nil || !e.share.Finished() && s.open < tourDialsMax
}

// awaitShare returns what a tour still wants from a caller's host, or nil. A member is shown the witness
// in the very reply that books it, so it may call before a poll has brought its name.
func (s *session) awaitShare(caller netip.Addr) *wire.Needs {
	for deadline := time.Now().Add(3*s.host.pollEvery() + time.Second); ; {
		if share, named := s.shareOf(caller); named || time.Now().After(deadline) || !sleep.For(s.asking, stepEvery) {
			return share
		}
	}
}

func (s *session) shareOf(caller netip.Addr) (_ *wire.Needs, named bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for addr, e := range s.endpoints {
		if wire.HostOf(addr.Addr()) != wire.HostOf(caller) {
			continue
		}
		if named = true; !e.share.Finished() {
			return e.share, true
		}
	}
	return nil, named
}
