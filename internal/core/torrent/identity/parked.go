package identity

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// A record that is forgotten before its stopped may be of a live client. Its swarm keeps the newest of
// those whole, for a horizon, so clients that take turns with their member's records lose no byte.

// findParked returns the position of a's client among its member's parked records, or -1. sw may be nil.
func findParked(sw *swarms.Swarm, a *model.Announce) int {
	if sw == nil || sw.Forgotten == nil {
		return -1
	}
	tag := identityTag(&a.PeerID, keyTag(a))
	return slices.IndexFunc(sw.Forgotten[a.Member].Parked, func(p swarms.ParkedPeer) bool { return p.Tag == tag })
}

// unpark gives a's client its parked record back, and returns the index of that.
func (s *Registry) unpark(sw *swarms.Swarm, a *model.Announce) (int32, error) {
	r := sw.Forgotten[a.Member].Parked[findParked(sw, a)]
	self, err := s.placeRetired(sw, a, &r.RetiredPeer)
	if err != nil {
		return swarms.NoPeer, err
	}
	s.swarms.Counters.Put(sw.Edit(self), r.Counted)
	if f, at := sw.Forgotten[a.Member], findParked(sw, a); at >= 0 { // making room may have moved it
		f.Parked = slices.Delete(f.Parked, at, at+1)
		sw.SetForgotten(a.Member, f)
	}
	return self, nil
}
