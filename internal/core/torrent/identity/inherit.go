package identity

import (
	"net/netip"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/account"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// rowAgeMs dates a row before any start that is heard here. It is above a client's patience, and
// no client waits for one reply while a tracker is stopped, its rows are imported and the move is ended.
const rowAgeMs = 3 * 60 * 1000

// Inherit begins k's counter from its heritage, if it has one. seen says that an earlier level has heard a.
//
// Any request of a client whose record was forgotten may be a replay. Its counter begins
// again with each, until one brings a receipt back or no replay can come any more.
// A record that has left its swarm keeps no address, and takes none from a replay, so it begins again after one too.
func (s *Registry) Inherit(sw *swarms.Swarm, p *swarms.Peer, k *account.Account, a *model.Announce, seen bool) {
	s.skipPaidRows(sw, p, k, a)
	h := &k.Heritage
	if !h.Present {
		return
	}
	expired := h.Blank && h.AtMs < s.Clock.Ago(s.Policy.HorizonMs())
	returns := h.Blank && s.Policy.Follows(model.ForgottenClientsGoOn)
	if k.Counter.Issued(a, s.Clock.NowMs) || expired && k.Counter.Begun() {
		if h.Present = false; returns && !k.AnswersReturn(a) {
			k.FirstRise = account.FirstRise{}
		}
		return
	}
	if returns {
		s.noteReturn(sw, k, a)
	}
	lower, recalled := a.Uploaded < h.Counter.Up || a.Downloaded < h.Counter.Down, p.Flags&swarms.FlagRecalled != 0
	if h.Addr = sw.EndpointLike(p, a.Addr); k.Counter.Begun() && !h.Blank {
		h.Addr = netip.AddrPort{} // it is a replay's
	}
	homeless := recalled && !h.Addr.IsValid()
	// Some sites store no port, or another than the client names.
	rowsHost := k.HomeAtMs != 0 && h.Addr.Addr() == a.Addr.Addr().Unmap()
	if rowsHost || homeless && !lower && !seen {
		h.Addr = a.Addr
	}
	// A row without an address fits a replay too, and a second machine if its client may keep one peer id for good.
	if p.OnlyImported() && !h.Addr.IsValid() && a.Seq == 0 && s.Policy.Follows(model.RowsStayAtHome) {
		s.teller.RebaseHiddenRow(k, a)
	}
	// Lower counters of a Transmission may be another tier's, and then show no reset.
	h.Apart = h.Apart || k.Key != 0 && lower
	startsAnew := k.Key != 0 && a.Event == model.EventStarted && a.Uploaded|a.Downloaded == 0
	if startsAnew && p.Activity.Announces == 0 && h.Name == 0 && s.Policy.Follows(model.OwnRowsFirst) {
		h.AtMs = max(1, h.AtMs-rowAgeMs)
	}
	k.Counter.Inherit(&h.Heritage, a)
	k.InheritNumbers()
	h.Present = h.Blank && !expired || homeless && seen && !k.Counter.Issued(a, s.Clock.NowMs)
}
