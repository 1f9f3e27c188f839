package simulate

import (
	"net/netip"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// hostAgainst has one witness host work for a storm's cheats. It reports that their lines are
// too fast to time. Of a share of the others it reports a trickle, and it takes eleven times
// the draw in their closed audits.
func hostAgainst(share float64) func(*world) {
	return func(w *world) {
		victims, friends := map[netip.Addr]bool{}, map[netip.Addr]bool{}
		for _, m := range w.members {
			friends[m.addr.Addr()] = m.invents != nil
			victims[m.addr.Addr()] = m.invents == nil && w.chance(share)
		}
		for _, v := range w.witnesses[:witnessesPerHost] {
			v.edits = func(seen *model.PeerObservation) {
				const timedMs = 5000
				if friends[seen.Addr.Addr()] {
					seen.UnchokedMs = 1
				} else if victims[seen.Addr.Addr()] && seen.Received > 0 {
					seen.Received, seen.Pieces, seen.UnchokedMs, seen.WantedMs = blockBytes, nil, timedMs, timedMs
				}
			}
			v.asks = func(p *peer, drawn int64) int64 {
				if victims[p.addr.Addr()] {
					return ringFactor * drawn
				}
				return drawn
			}
		}
	}
}
