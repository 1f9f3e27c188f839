package torrent

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/neighbours"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// AudienceMax is about how many seeders are shown one leecher in a round of announces.
// Seeders dial the leechers that they are shown. Without a limit, all of a storm's would
// dial its last few, and cut them off so that they never finish and never leave the list.
const AudienceMax = 1000

// scratch is memory that one reply after another is built in.
type scratch struct {
	witnesses  []window.Witness
	picks      []int32
	v4, v6     []byte
	ids4, ids6 []byte
	encoded    []byte
	account    account
	counting   proof.Scratch
	announce   model.Announce
}

// draws is a SplitMix64 sequence. It is seeded from the log, so a backtest hands
// out the same lists each time.
type draws uint64

func (d *draws) below(n int) int {
	*d += 0x9e3779b97f4a7c15
	high, _ := bits.Mul64(model.Mix(uint64(*d)), uint64(n))
	return int(high)
}

// reply builds the acknowledgement of an announce that has been applied.
func (s *Shard) reply(a *model.Announce, ack *acknowledgement) []byte {
	t, sw, self := &s.scratch, ack.swarm, ack.self
	t.witnesses, t.v4, t.v6, t.ids4, t.ids6 = nil, t.v4[:0], t.v6[:0], t.ids4[:0], t.ids6[:0]
	if sw.watched {
		t.witnesses = s.witnessesFor(sw, a.Member)
	}
	witnesses := len(t.witnesses) // canaries are in no count
	random := draws(model.Mix(uint64(s.clock.NowMs)+model.Mix(uint64(a.Member))) ^
		binary.LittleEndian.Uint64(a.PeerID[12:]) ^ model.Mix(binary.LittleEndian.Uint64(a.InfoHash[:])))
	if a.Event != model.EventStopped {
		sw.readyContacts(self)
		want, sample := min(int(a.NumWant), model.NumWantMax), &random
		asker := sw.peers[self]
		if ack.hidesSeeders {
			asker.role = roleSeeder
		}
		rationed := sw.rationed(a.Member, ack.listDebt)
		if rationed {
			want, sample = min(want, rationedPeers), new(draws(model.Mix(uint64(a.Member)+model.Mix(uint64(s.clock.NowMs/s.policy.IntervalMs)))))
		}
		if rationed && s.policy.Follows(model.SettledLists) {
			t.pickShort(sw, &asker, want, *sample)
		} else {
			t.pick(sw, &asker, want, sample)
		}
		// The member's own records are looked up, since reading those of the picks would be slow.
		for own := sw.newestOf(a.Member); own != noPeer; own = sw.peers[own].older {
			if sw.peers[own].listed() {
				t.picks = slices.DeleteFunc(t.picks, func(i int32) bool { return i == own })
			}
		}
		if sw.hasCanaries {
			s.listCanaries(sw, a, ack, want, &random)
		}
		t.nameTrialPort(ack.trial.Port, a.WantPeerIDs)
		t.spell(sw, a, s.scopeOf(a))
	}

	// Jitter of a tenth either way keeps a storm from coming back all at once.
	toldMs := s.policy.AnnounceIntervalMs()
	spreadMs := toldMs / 10
	intervalMs := toldMs - spreadMs + int64(random.below(int(2*spreadMs+1)))
	if ack.timed {
		intervalMs = s.policy.LongestToldMs()
	}
	if ack.trial.Hurried || s.busyInStorm(sw, a.Member) {
		intervalMs = neighbours.ShortIntervalMs(intervalMs)
	}
	t.ids4 = append(t.ids4, t.ids6...)
	reply := model.AnnounceReply{
		Counts: sw.counts(), IntervalSec: max(1, min(intervalMs+500, toldMs+spreadMs)/1000),
		Peers4: t.v4, Peers6: t.v6, PeerIDs: t.ids4, TrackerID: ack.trackerID, Receipt: ack.receipt, Ticket: ack.ticket,
		Counted: ack.counted,
	}
	if sw.isolates(a.Member) {
		reply.Leechers, reply.PartialSeeds = 0, 0
	}
	reply.Leechers += int64(witnesses)
	if ack.trial.Counts {
		reply.Leechers = max(reply.Leechers, window.TrialLeechers)
	}
	c := codec.Encoder(append(t.encoded[:0], fsm.ReplyOK))
	reply.Code(&c)
	t.encoded = c.Buffer()
	return t.encoded
}

// pick draws up to want peers other than p into t.picks, where a witness is
// the complement of its index. A seeder gets only leechers.
//
// The candidates are cut into want equal stretches and one is drawn from each,
// which repeats nobody and takes O(want) at any swarm size. The picks are then
// shuffled, so that their order does not give the witnesses away.
func (t *scratch) pick(sw *swarm, p *peer, want int, random *draws) {
	if sw.storm != nil && p.member != 0 {
		t.pickNeighbours(sw, p, want, random)
		return
	}
	leechers, seeders := sw.lists[roleLeecher], sw.lists[roleSeeder]
	if p.role == roleSeeder {
		seeders = nil
		if sw.isolates(p.member) {
			leechers = nil
		}
	}
	total := len(leechers) + len(seeders) + len(t.witnesses)
	own := total
	if p.role == roleLeecher {
		own, total = int(p.position), total-1
	}
	want = min(want, total)
	if p.role == roleSeeder {
		want = sw.ration(p.member, want, total, random)
	}
	t.picks = t.picks[:0]
	for stretch, from := 1, 0; stretch <= want; stretch++ {
		to := stretch * total / want
		n := from + random.below(to-from)
		from = to
		if n >= own {
			n++
		}
		t.picks = append(t.picks, int32(n))
		other := random.below(stretch)
		t.picks[other], t.picks[stretch-1] = t.picks[stretch-1], t.picks[other]
	}
	// The lists are read in a loop of their own, so that its cache misses overlap.
	for i, pick := range t.picks {
		switch n := int(pick); {
		case n < len(leechers):
			t.picks[i] = leechers[n]
		case n < len(leechers)+len(seeders):
			t.picks[i] = seeders[n-len(leechers)]
		default:
			t.picks[i] = ^int32(n - len(leechers) - len(seeders))
		}
	}
	if sw.watched && sw.buffer.IsolatesAnyone() {
		t.picks = slices.DeleteFunc(t.picks, func(i int32) bool { return i >= 0 && sw.isolates(sw.peers[i].member) })
	}
}

// ration shortens a seeder's list so that each of the leechers keeps to AudienceMax.
// It leaves an audited member's whole, since that may hold the witness to dial.
func (sw *swarm) ration(member model.MemberID, want, leechers int, random *draws) int {
	seeders, showings := len(sw.lists[roleSeeder]), leechers*AudienceMax
	if showings >= want*seeders || sw.watched && sw.buffer.UnderAudit(member) {
		return want
	}
	return (showings + random.below(seeders)) / seeders // rounded up or down, fairly
}

func (sw *swarm) isolates(member model.MemberID) bool {
	return sw.watched && sw.buffer.Isolates(member)
}

// spell writes the picks as compact lists.
func (t *scratch) spell(sw *swarm, a *model.Announce, asker scope) {
	withIDs := a.WantPeerIDs
	for _, i := range t.picks {
		if i >= 0 && !withIDs {
			if c := sw.contact(i); c.kind&contactWide == 0 {
				if port := c.address[4] | c.address[5]; port != 0 && reaches4(asker, c.address) {
					t.v4 = append(t.v4, c.address[:]...)
				}
				continue
			}
		}
		var e endpoints
		var id *model.PeerID
		if i >= 0 {
			e, id = sw.endpointsOf(&sw.peers[i]), &sw.peers[i].id
			e.narrow(asker)
		} else {
			e.locate(t.witnesses[^i].AddrFor(a.Addr.Addr()), 0, 0, scopeOf)
			id = &t.witnesses[^i].PeerID
		}
		t.add(&e, id, withIDs)
	}
}

// add appends one peer to the compact lists.
func (t *scratch) add(e *endpoints, id *model.PeerID, withIDs bool) {
	if e.listens4() {
		t.v4 = append(t.v4, e.v4[:]...)
		if withIDs {
			t.ids4 = append(t.ids4, id[:]...)
		}
	}
	if e.listens6() {
		t.v6 = append(t.v6, e.v6[:]...)
		if withIDs {
			t.ids6 = append(t.ids6, id[:]...)
		}
	}
}
