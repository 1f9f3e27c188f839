package peerlist

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// pickNeighbours is pick in a storm. Beside its neighbours, a member is shown its auditor,
// or else one of the watchers.
func (t *scratch) pickNeighbours(sw *swarms.Swarm, p *swarms.Peer, want int, random *Draws) {
	var numbers []uint32
	if !isolates(sw, p.Member) {
		numbers = sw.Storm.Listed(p.Member)
	}
	picks := slices.Grow(t.picks[:0], len(numbers))[:len(numbers)]
	sw.StormContacts(picks, numbers)
	isolations, shown := sw.Watched && sw.Buffer.IsolatesAnyone(), 0
	for _, c := range picks {
		// Of a member's records, the newest that p has a use for is shown.
		for !isOfUse(c.Role, p) && c.Kind&swarms.ContactHasOlder != 0 {
			c = sw.Contact(sw.At(c.Record).Older)
		}
		if isOfUse(c.Role, p) && (!isolations || !isolates(sw, sw.At(c.Record).Member)) {
			picks[shown], shown = c, shown+1
		}
	}
	t.picks = picks[:shown]
	shuffle := func() {
		picks, next := t.picks, *random
		for i := range picks {
			other := next.Below(i + 1)
			picks[i], picks[other] = picks[other], picks[i]
		}
		*random = next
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
	t.picks = append(t.picks[:min(want-1, len(t.picks))], witnessPick(witness))
	shuffle()
}

func isOfUse(r swarms.Role, to *swarms.Peer) bool {
	return r == swarms.RoleLeecher || r == swarms.RoleSeeder && to.Role != swarms.RoleSeeder
}

// busyInStorm reports whether a member gets the short interval.
func (s *Lister) busyInStorm(sw *swarms.Swarm, member model.MemberID, audited bool) bool {
	return sw.Storm != nil && (sw.Storm.Busy(member, s.Clock.NowMs, audited) ||
		sw.Watched && (sw.Buffer.UnderAudit(member) || sw.Buffer.OnTrial(member) || s.Policy.Follows(model.StormTours) && sw.Storm.OwesPiece(member)))
}
