package torrent

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// This file tells the scorer who was in a swarm. It reads the peers' records at the seal and keeps
// nothing, so a swarm without windows pays nothing for it.

// noteRun dates the run of a claim's peer.
func (f *frame) noteRun(claim *evidence.Claim, p *peer) {
	if f.policy.Follows(model.RivalsHeard) {
		claim.RunFromSec = p.activity.startedAtSec
	}
}

// presence is for the window that is being sealed.
func (f *frame) presence(sw *swarm, in *window.Draft) (presence evidence.Presence) {
	if !f.policy.Follows(model.RivalsHeard) {
		return presence
	}
	presence.Unheard = sw.lastHeardIn(model.Period{FromMs: f.clock.Ago(window.ListedMs(&f.policy)), ToMs: in.Window.ToMs})
	if first, joined := in.Leechers(); len(in.ScorerState) == 0 || joined >= sw.newLeechers {
		presence.EarlySeeders, presence.ManyEarlySeeders = sw.cameBefore(first)
	}
	return presence
}

// lastHeardIn returns the members with a listed peer that was last heard in a period, the longest silent first.
func (sw *swarm) lastHeardIn(period model.Period) (unheard []evidence.Unheard) {
	order := func(a, b evidence.Unheard) int {
		return cmp.Or(cmp.Compare(a.HeardAtMs, b.HeardAtMs), cmp.Compare(a.Member, b.Member))
	}
	for p := range sw.listedPeers(0) {
		if p.heardAtMs < period.FromMs || p.heardAtMs > period.ToMs {
			continue
		}
		silent := evidence.Unheard{Member: p.member, HeardAtMs: p.heardAtMs}
		at, _ := slices.BinarySearchFunc(unheard, silent, order)
		same := func(u evidence.Unheard) bool { return u.Member == p.member }
		if at == evidence.UnheardMax || slices.ContainsFunc(unheard[:at], same) {
			continue
		}
		unheard = slices.Insert(slices.DeleteFunc(unheard, same), at, silent)
		unheard = unheard[:min(len(unheard), evidence.UnheardMax)]
	}
	return unheard
}

// cameBefore returns the members that came before another, or reports that they are too many. It goes by the
// order of the records, which no idle announce and no restart changes.
func (sw *swarm) cameBefore(member model.MemberID) (earlier []model.MemberID, many bool) {
	if sw.newestOf(member) == noPeer {
		return nil, false
	}
	for i := 0; sw.peers[i].member != member; i++ {
		if at, listed := slices.BinarySearch(earlier, sw.peers[i].member); !listed {
			earlier = slices.Insert(earlier, at, sw.peers[i].member)
		}
		if len(earlier) > evidence.EarlySeedersMax {
			return nil, true
		}
	}
	return earlier, false
}
