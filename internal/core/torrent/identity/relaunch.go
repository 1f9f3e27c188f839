package identity

import (
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/count/sequence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/account"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// A peer's first announce is its base, since another tracker may have paid those bytes. But a measured client takes a new
// identity at each launch, and counts from zero under it. If its last launch read this tracker's replies at the same endpoint,
// it has had no other tracker since, and a first announce with bytes only shows that its started was lost.

// relaunchOf comes before an unknown client is given a record.
func (s *Registry) relaunchOf(sw *swarms.Swarm, a *model.Announce) (r account.Relaunch) {
	if a.Uploaded|a.Downloaded == 0 || !s.Policy.Follows(model.RelaunchesCount) || s.Importing || !mayBeNewLaunch(a) {
		return r
	}
	var k account.Account
	for i := sw.NewestOf(a.Member); i != swarms.NoPeer; i = sw.At(i).Older {
		p := sw.At(i)
		if !sw.ListensAt(p, a.Addr) {
			continue
		}
		s.swarms.PeekAccount(p, &k)
		last := k.Latest()
		if last.Uploaded|last.Downloaded != 0 && !sequence.Fell(a.Uploaded, a.Downloaded, last.Uploaded, last.Downloaded) {
			return account.Relaunch{} // a script may keep its totals under a new peer id
		}
		if echoes, _ := k.Counter.Returns(); echoes && proof.IsMeasured(&p.ID) && !k.CountedElsewhere(p.HeardAtMs, a) {
			r.AfterMs = max(r.AfterMs, p.HeardAtMs)
		}
	}
	// A second client behind one NAT may name the same port. It sends no started, and is heard soon after a move.
	sinceMs, movedAtMs := r.AfterMs, max(sw.ImportedAtMs, s.Imports.Closed().IssuedAtMs())
	if a.Event != model.EventStarted {
		sinceMs = min(sinceMs, s.Clock.Ago(window.ListedMs(&s.Policy)))
	}
	if sinceMs <= movedAtMs || s.BeforeRestore(r.AfterMs) {
		return account.Relaunch{}
	}
	r.MayBeReplay = movedAtMs > s.Clock.Ago(s.Policy.HorizonMs())
	return r
}

// mayBeNewLaunch reports whether a is a measured client's that no tracker has answered yet.
func mayBeNewLaunch(a *model.Announce) bool {
	identified := proof.IsMeasured(&a.PeerID) && (a.Key != 0 || !a.PeerID.IsTransmission())
	return identified && a.Seq == 0 && !a.Unread && a.Echo.Empty() && a.TrackerID.Chain == 0
}
