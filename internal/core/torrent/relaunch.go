package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/count/sequence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// A peer's first announce is its base, since another tracker may have paid those bytes. But a measured client takes a new
// identity at each launch, and counts from zero under it. If its last launch read this tracker's replies at the same endpoint,
// it has had no other tracker since, and a first announce with bytes only shows that its started was lost.

// relaunch says that a new peer is the next launch of a client. The zero value says that it may not be.
type relaunch struct {
	// afterMs is when the last launch was heard.
	afterMs int64
	// mayBeReplay says that the site has moved in within the horizon, so the announce may be a copy of one that the other tracker paid.
	mayBeReplay bool
}

// relaunchOf comes before an unknown client is given a record.
func (s *Shard) relaunchOf(sw *swarm, a *model.Announce) (r relaunch) {
	if a.Uploaded|a.Downloaded == 0 || !s.policy.Follows(model.RelaunchesCount) || s.importing || !mayBeNewLaunch(a) {
		return r
	}
	var k account
	for i := sw.newestOf(a.Member); i != noPeer; i = sw.peers[i].older {
		p := &sw.peers[i]
		if !sw.listensAt(p, a.Addr) {
			continue
		}
		s.load(p, &k)
		last := k.latest()
		if last.Uploaded|last.Downloaded != 0 && !sequence.Fell(a.Uploaded, a.Downloaded, last.Uploaded, last.Downloaded) {
			return relaunch{} // a script may keep its totals under a new peer id
		}
		if echoes, _ := k.counter.Returns(); echoes && proof.IsMeasured(&p.id) && !k.countedElsewhere(p, a) {
			r.afterMs = max(r.afterMs, p.heardAtMs)
		}
	}
	// A second client behind one NAT may name the same port. It sends no started, and is heard soon after a move.
	sinceMs, movedAtMs := r.afterMs, max(sw.importedAtMs, s.imports.Closed().IssuedAtMs())
	if a.Event != model.EventStarted {
		sinceMs = min(sinceMs, s.clock.Ago(window.ListedMs(&s.policy)))
	}
	if sinceMs <= movedAtMs || s.beforeRestore(r.afterMs) {
		return relaunch{}
	}
	r.mayBeReplay = movedAtMs > s.clock.Ago(s.policy.HorizonMs())
	return r
}

// mayBeNewLaunch reports whether a is a measured client's that no tracker has answered yet.
func mayBeNewLaunch(a *model.Announce) bool {
	identified := proof.IsMeasured(&a.PeerID) && (a.Key != 0 || !a.PeerID.IsTransmission())
	return identified && a.Seq == 0 && !a.Unread && a.Echo.Empty() && a.TrackerID.Chain == 0
}

// countRelaunch follows the count of a, which has begun k's counter.
func (s *Shard) countRelaunch(r relaunch, k *account, a *model.Announce, t *tally) {
	switch {
	case r.afterMs == 0:
	case r.mayBeReplay:
		s.deferRise(k, a, proof.Pair{Up: a.Uploaded, Down: a.Downloaded}, r.afterMs)
	default:
		t.Uploaded, t.Downloaded, t.Inferred = a.Uploaded, a.Downloaded, true
	}
}
