package torrent

import (
	"net/netip"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// rowAgeMs dates a row before any start that is heard here. It is above a client's patience, and
// no client waits for one reply while a tracker is stopped, its rows are imported and the move is ended.
const rowAgeMs = 3 * 60 * 1000

// inherit begins k's counter from its heritage, if it has one. seen says that an earlier level has heard a.
//
// Any request of a client whose record was forgotten may be a replay. Its counter begins
// again with each, until one brings a receipt back or no replay can come any more.
// A record that has left its swarm keeps no address, and takes none from a replay, so it begins again after one too.
func (s *Shard) inherit(sw *swarm, p *peer, k *account, a *model.Announce, seen bool) {
	s.skipPaidRows(sw, p, k, a)
	h := &k.heritage
	if !h.present {
		return
	}
	expired := h.Blank && h.AtMs < s.clock.Ago(s.policy.HorizonMs())
	returns := h.Blank && s.policy.Follows(model.ForgottenClientsGoOn)
	if k.counter.Issued(a, s.clock.NowMs) || expired && k.counter.Begun() {
		if h.present = false; returns && !k.answersReturn(a) {
			k.firstRise = firstRise{}
		}
		return
	}
	if returns {
		s.noteReturn(sw, k, a)
	}
	lower, recalled := a.Uploaded < h.Counter.Up || a.Downloaded < h.Counter.Down, p.flags&flagRecalled != 0
	if h.Addr = sw.endpointLike(p, a.Addr); k.counter.Begun() && !h.Blank {
		h.Addr = netip.AddrPort{} // it is a replay's
	}
	homeless := recalled && !h.Addr.IsValid()
	// Some sites store no port, or another than the client names.
	rowsHost := k.homeAtMs != 0 && h.Addr.Addr() == a.Addr.Addr().Unmap()
	if rowsHost || homeless && !lower && !seen {
		h.Addr = a.Addr
	}
	// A row without an address fits a replay too, and a second machine if its client may keep one peer id for good.
	if p.onlyImported() && !h.Addr.IsValid() && a.Seq == 0 && s.policy.Follows(model.RowsStayAtHome) {
		s.rebaseHiddenRow(k, a)
	}
	// Lower counters of a Transmission may be another tier's, and then show no reset.
	h.Apart = h.Apart || k.key != 0 && lower
	startsAnew := k.key != 0 && a.Event == model.EventStarted && a.Uploaded|a.Downloaded == 0
	if startsAnew && p.activity.announces == 0 && h.Name == 0 && s.policy.Follows(model.OwnRowsFirst) {
		h.AtMs = max(1, h.AtMs-rowAgeMs)
	}
	k.counter.Inherit(&h.Heritage, a)
	k.inheritNumbers()
	h.present = h.Blank && !expired || homeless && seen && !k.counter.Issued(a, s.clock.NowMs)
}

// endpointLike returns p's endpoint in the address family of another, or else any that it has.
func (sw *swarm) endpointLike(p *peer, other netip.AddrPort) (like netip.AddrPort) {
	var buffer [2]netip.AddrPort
	for _, addr := range sw.appendAddrs(buffer[:0], p) {
		if !like.IsValid() || addr.Addr().Is4() == other.Addr().Unmap().Is4() {
			like = addr
		}
	}
	return like
}
