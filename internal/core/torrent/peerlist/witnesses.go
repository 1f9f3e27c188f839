package peerlist

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// canariesFromWant is the shortest peer list that has room for canaries. A shorter one is lengthened by them, or a ghost would ask for that.
const canariesFromWant = 4

// SeedsOn reports whether a is a seeder's regular announce. Most are, and they are spared the cache misses of a book.
func SeedsOn(a *model.Announce) bool { return a.Left == 0 && a.Event == model.EventNone }

// listCanaries puts a member's canaries at random places among the picks.
// A client keeps one port for each address, so an audit's witness goes first.
func (s *Lister) listCanaries(sw *swarms.Swarm, a *model.Announce, ack *Ack, want int, random *Draws) {
	short := want < canariesFromWant
	if want == 0 || short && !s.Policy.Follows(model.CanariesInShortLists) || SeedsOn(a) {
		return
	}
	t, added := &s.scratch, 0
	for _, endpoint := range sw.Buffer.Canaries.Listed(a.Member) {
		sameMachine := func(w window.Witness) bool { return w.AddrFor(a.Addr.Addr()).Addr() == endpoint.Addr() }
		if endpoint.IsValid() && endpoint.Addr() != ack.Trial.Port.Addr() && !slices.ContainsFunc(t.witnesses, sameMachine) {
			t.witnesses = append(slices.Clip(t.witnesses), window.CanaryAt(endpoint, sw.Hash))
			added++
		}
	}
	if short {
		want += added
	}
	for i := len(t.picks) - 1; i >= 0 && len(t.picks)+added > want; i-- {
		if t.picks[i].Record >= 0 {
			t.picks = slices.Delete(t.picks, i, i+1)
		}
	}
	for i := len(t.witnesses) - added; i < len(t.witnesses) && len(t.picks) < want; i++ {
		t.picks = slices.Insert(t.picks, random.Below(len(t.picks)+1), witnessPick(i))
	}
}

// witnessesFor returns those that a member of a watched swarm is shown. Its own comes last.
func (s *Lister) witnessesFor(sw *swarms.Swarm, member model.MemberID) []window.Witness {
	shown := sw.Buffer.Witnesses(member, s.Clock.NowMs)
	if touring, booked := sw.Buffer.TourWitness(member, s.Clock.NowMs); booked && AwaitsTour(sw, member) {
		return append(slices.Clip(shown), touring)
	}
	return shown
}

// AwaitsTour reports whether a booked member is still to be called on. Many clients take one
// connection from an address, so a tour gives way to an audit of that member alone.
func AwaitsTour(sw *swarms.Swarm, member model.MemberID) bool {
	return sw.Storm != nil && !sw.Storm.Served(member) && !sw.Buffer.UnderAudit(member)
}

// nameTrialPort puts a witness's one-time port first in the peer list, where a client
// that dials only a few finds it. Its peer id is made up from the port.
func (t *scratch) nameTrialPort(port netip.AddrPort, withIDs bool) {
	if port.IsValid() {
		var id model.PeerID
		binary.BigEndian.PutUint64(id[12:], model.Mix(uint64(port.Port())))
		var e swarms.Endpoints
		e.Hear(port, 0, 0)
		t.add(&e, &id, withIDs)
	}
}
