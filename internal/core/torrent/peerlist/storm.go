package peerlist

import (
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// pickNeighbours is pick in a storm. Beside its neighbours, a member is shown its auditor,
// or else one of the watchers.
func (t *scratch) pickNeighbours(sw *swarms.Swarm, p *swarms.Peer, want int, random *Draws) {
	t.picks = t.picks[:0]
	if !isolates(sw, p.Member) {
		t.picks = sw.AppendNewest(t.picks, sw.Storm.Listed(p.Member))
	}
	isolations, shown := sw.Watched && sw.Buffer.IsolatesAnyone(), t.picks[:0]
	for _, i := range t.picks {
		i = shownTo(sw, p, i)
		if i != swarms.NoPeer && (!isolations || !isolates(sw, sw.At(i).Member)) {
			shown = append(shown, i)
		}
	}
	t.picks = shown
	shuffle := func() {
		for i := range t.picks {
			other := random.Below(i + 1)
			t.picks[i], t.picks[other] = t.picks[other], t.picks[i]
		}
	}
	shuffle()
	if len(t.witnesses) == 0 || want == 0 {
		t.picks = t.picks[:min(want, len(t.picks))]
		return
	}
	witness := len(t.witnesses) - 1
	if !sw.Buffer.UnderAudit(p.Member) && !sw.Buffer.Toured(p.Member) {
		witness = random.Below(len(t.witnesses))
	}
	t.picks = append(t.picks[:min(want-1, len(t.picks))], ^int32(witness))
	shuffle()
}

// shownTo returns the first record that p has a use for, in the chain from i.
func shownTo(sw *swarms.Swarm, p *swarms.Peer, i int32) int32 {
	for ; i != swarms.NoPeer; i = sw.At(i).Older {
		switch c := sw.Contact(i); {
		case c.Role == swarms.RoleLeecher || c.Role == swarms.RoleSeeder && p.Role != swarms.RoleSeeder:
			return i
		case c.Kind&swarms.ContactHasOlder == 0:
			return swarms.NoPeer
		}
	}
	return swarms.NoPeer
}

// busyInStorm reports whether a member gets the short interval.
func (s *Lister) busyInStorm(sw *swarms.Swarm, member model.MemberID, audited bool) bool {
	return sw.Storm != nil && (sw.Storm.Busy(member, s.Clock.NowMs, audited) ||
		sw.Watched && (sw.Buffer.UnderAudit(member) || sw.Buffer.OnTrial(member) || s.Policy.Follows(model.StormTours) && sw.Storm.OwesPiece(member)))
}
