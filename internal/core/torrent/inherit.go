package torrent

import (
	"net/netip"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// inherit begins k's counter from its heritage, if it has one. seen says that an earlier level has heard a.
//
// Any request of a client whose record was forgotten may be a replay. Its counter begins
// again with each, until one brings a receipt back or no replay can come any more.
func (s *Shard) inherit(sw *swarm, p *peer, k *account, a *model.Announce, seen bool) {
	h := &k.heritage
	if !h.present {
		return
	}
	unproven := h.Blank && h.AtMs >= s.clock.Ago(s.policy.HorizonMs()) && !k.counter.Issued(a, s.clock.NowMs)
	if unproven || !k.counter.Begun() {
		var buffer [2]netip.AddrPort
		for _, addr := range sw.appendAddrs(buffer[:0], p) {
			if !h.Addr.IsValid() || addr.Addr().Is4() == a.Addr.Addr().Unmap().Is4() {
				h.Addr = addr
			}
		}
		// Lower counters of a Transmission may be another tier's, and then show no reset.
		lower := a.Uploaded < h.Counter.Up || a.Downloaded < h.Counter.Down
		if goesOn := !lower && !seen; goesOn && p.flags&flagRecalled != 0 && !h.Addr.IsValid() {
			h.Addr = a.Addr // a record that has left its swarm keeps no address
		}
		h.Apart = h.Apart || k.key != 0 && lower
		k.counter.Inherit(&h.Heritage, a)
		k.inheritNumbers()
	}
	h.present = unproven
}
