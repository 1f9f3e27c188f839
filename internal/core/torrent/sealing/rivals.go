package sealing

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// This file tells the scorer who was in a swarm. It reads the peers' records at the seal and keeps
// nothing, so a swarm without windows pays nothing for it.

// presence is for the window that is being sealed.
func (s *Sealer) presence(sw *swarms.Swarm, in *window.Draft) (presence evidence.Presence) {
	if !s.Policy.Follows(model.RivalsHeard) {
		return presence
	}
	presence.Unheard = lastHeardIn(sw, model.Period{FromMs: s.Clock.Ago(window.ListedMs(&s.Policy)), ToMs: in.Window.ToMs})
	if first, joined := in.Leechers(); len(in.ScorerState) == 0 || joined >= sw.NewLeechers {
		presence.EarlySeeders, presence.ManyEarlySeeders = cameBefore(sw, first)
	}
	return presence
}

// lastHeardIn returns the members with a listed peer that was last heard in a period, the longest silent first.
func lastHeardIn(sw *swarms.Swarm, period model.Period) (unheard []evidence.Unheard) {
	order := func(a, b evidence.Unheard) int {
		return cmp.Or(cmp.Compare(a.HeardAtMs, b.HeardAtMs), cmp.Compare(a.Member, b.Member))
	}
	for i := range sw.End() {
		p := sw.Glance(i)
		if !p.Listed() || p.HeardAtMs < period.FromMs || p.HeardAtMs > period.ToMs {
			continue
		}
		silent := evidence.Unheard{Member: p.Member, HeardAtMs: p.HeardAtMs}
		at, _ := slices.BinarySearchFunc(unheard, silent, order)
		same := func(u evidence.Unheard) bool { return u.Member == p.Member }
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
func cameBefore(sw *swarms.Swarm, member model.MemberID) (earlier []model.MemberID, many bool) {
	if sw.NewestOf(member) == swarms.NoPeer {
		return nil, false
	}
	for i := int32(0); sw.MemberAt(i) != member; i++ {
		if at, listed := slices.BinarySearch(earlier, sw.MemberAt(i)); !listed {
			earlier = slices.Insert(earlier, at, sw.MemberAt(i))
		}
		if len(earlier) > evidence.EarlySeedersMax {
			return nil, true
		}
	}
	return earlier, false
}
