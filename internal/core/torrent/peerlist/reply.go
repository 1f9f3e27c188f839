package peerlist

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/neighbours"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// AudienceMax is about how many seeders are shown one leecher in a round of announces.
// Seeders dial the leechers that they are shown. Without a limit, all of a storm's would
// dial its last few, and cut them off so that they never finish and never leave the list.
const AudienceMax = 1000

// scratch is memory that one reply after another is built in.
type scratch struct {
	witnesses []window.Witness
	places    []int32
	// picks are the peers of the list. A witness's Record is the complement of its index.
	picks      []swarms.Contact
	v4, v6     []byte
	ids4, ids6 []byte
	encoded    []byte
}

// Draws is a SplitMix64 sequence. It is seeded from the log, so a backtest hands
// out the same lists each time.
type Draws uint64

// Below draws a number from zero up to n, which it leaves out.
func (d *Draws) Below(n int) int {
	*d += 0x9e3779b97f4a7c15
	high, _ := bits.Mul64(model.Mix(uint64(*d)), uint64(n))
	return int(high)
}

// Reply builds the acknowledgement of an announce that has been applied.
func (s *Lister) Reply(a *model.Announce, ack *Ack) []byte {
	t, sw, self := &s.scratch, ack.Swarm, ack.Self
	if a.CountOnly {
		return t.encode(&model.AnnounceReply{Ticket: ack.Ticket, Counted: ack.Counted})
	}
	t.witnesses, t.v4, t.v6, t.ids4, t.ids6 = nil, t.v4[:0], t.v6[:0], t.ids4[:0], t.ids6[:0]
	if sw.Watched {
		t.witnesses = s.witnessesFor(sw, a.Member)
	}
	witnesses := len(t.witnesses) // canaries are in no count
	random := Draws(model.Mix(uint64(s.Clock.NowMs)+model.Mix(uint64(a.Member))) ^
		binary.LittleEndian.Uint64(a.PeerID[12:]) ^ model.Mix(binary.LittleEndian.Uint64(a.InfoHash[:])))
	if a.Event != model.EventStopped {
		want, sample := min(int(a.NumWant), model.NumWantMax), &random
		asker := *sw.At(self)
		if ack.HidesSeeders {
			asker.Role = swarms.RoleSeeder
		}
		rationed := rationed(sw, a.Member, ack.ListDebt)
		if rationed {
			want, sample = min(want, rationedPeers), new(Draws(model.Mix(uint64(a.Member)+model.Mix(uint64(s.Clock.NowMs/s.Policy.IntervalMs)))))
		}
		if rationed && s.Policy.Follows(model.SettledLists) {
			t.pickShort(sw, &asker, want, *sample)
		} else {
			t.pick(sw, &asker, want, sample)
		}
		// The member's own records are looked up, since reading those of the picks would be slow.
		for own := sw.NewestOf(a.Member); own != swarms.NoPeer; own = sw.At(own).Older {
			if sw.At(own).Listed() {
				t.leaveOut(own)
			}
		}
		if sw.HasCanaries {
			s.listCanaries(sw, a, ack, want, &random)
		}
		t.nameTrialPort(ack.Trial.Port, a.WantPeerIDs)
		t.spell(sw, a, swarms.ScopeOfAsker(a, &s.Policy))
	}

	// Jitter of a tenth either way keeps a storm from coming back all at once.
	toldMs := s.Policy.AnnounceIntervalMs()
	spreadMs := toldMs / 10
	intervalMs := toldMs - spreadMs + int64(random.Below(int(2*spreadMs+1)))
	if ack.Timed {
		intervalMs = s.Policy.LongestToldMs()
	}
	if ack.Trial.Hurried || s.busyInStorm(sw, a.Member, ack.Audited) {
		intervalMs = neighbours.ShortIntervalMs(intervalMs)
	}
	t.ids4 = append(t.ids4, t.ids6...)
	reply := model.AnnounceReply{
		Counts: sw.Counts(), IntervalSec: max(1, min(intervalMs+500, toldMs+spreadMs)/1000),
		Peers4: t.v4, Peers6: t.v6, PeerIDs: t.ids4, TrackerID: ack.TrackerID, Receipt: ack.Receipt, Ticket: ack.Ticket,
		Counted: ack.Counted,
	}
	if isolates(sw, a.Member) {
		reply.Leechers, reply.PartialSeeds = 0, 0
	}
	reply.Leechers += int64(witnesses)
	if ack.Trial.Counts {
		reply.Leechers = max(reply.Leechers, window.TrialLeechers)
	}
	return t.encode(&reply)
}

func (t *scratch) encode(reply *model.AnnounceReply) []byte {
	c := codec.Encoder(append(t.encoded[:0], fsm.ReplyOK))
	reply.Code(&c)
	t.encoded = c.Buffer()
	return t.encoded
}

func witnessPick(index int) swarms.Contact { return swarms.Contact{Record: ^int32(index)} }

func (t *scratch) leaveOut(record int32) {
	for i := range t.picks {
		if t.picks[i].Record == record {
			t.picks = slices.Delete(t.picks, i, i+1)
			return
		}
	}
}

// pick draws up to want peers other than p into t.picks. A seeder gets only leechers.
//
// The candidates are cut into want equal stretches and one is drawn from each,
// which repeats nobody and takes O(want) at any swarm size. The picks are then
// shuffled, so that their order does not give the witnesses away.
func (t *scratch) pick(sw *swarms.Swarm, p *swarms.Peer, want int, random *Draws) {
	if sw.Storm != nil && p.Member != 0 {
		t.pickNeighbours(sw, p, want, random)
		return
	}
	leechers, seeders := sw.List(swarms.RoleLeecher), sw.List(swarms.RoleSeeder)
	if p.Role == swarms.RoleSeeder {
		seeders = nil
		if isolates(sw, p.Member) {
			leechers = nil
		}
	}
	total := len(leechers) + len(seeders) + len(t.witnesses)
	own := total
	if p.Role == swarms.RoleLeecher {
		own, total = int(p.Position), total-1
	}
	want = min(want, total)
	if p.Role == swarms.RoleSeeder {
		want = ration(sw, p.Member, want, total, random)
	}
	t.places, t.picks = slices.Grow(t.places[:0], want)[:want], slices.Grow(t.picks[:0], want)[:want]
	// A stretch ends at total*(its number)/want, which is found without a division for each.
	places, next, whole, part := t.places, *random, total/max(1, want), total%max(1, want)
	for i, from, carry := 0, 0, 0; i < len(places); i++ {
		length := whole
		if carry += part; carry >= want {
			length, carry = whole+1, carry-want
		}
		n := from + next.Below(length)
		if from += length; n >= own {
			n++
		}
		other := next.Below(i + 1)
		places[i] = places[other]
		places[other] = int32(n)
	}
	*random = next
	listed := len(leechers) + len(seeders)
	sw.ListedContacts(t.picks, places, listed)
	for i := 0; i < len(places) && len(t.witnesses) > 0; i++ {
		if int(places[i]) >= listed {
			t.picks[i] = witnessPick(int(places[i]) - listed)
		}
	}
	if sw.Watched && sw.Buffer.IsolatesAnyone() {
		t.picks = slices.DeleteFunc(t.picks, func(c swarms.Contact) bool { return c.Record >= 0 && isolates(sw, sw.At(c.Record).Member) })
	}
}

// ration shortens a seeder's list so that each of the leechers keeps to AudienceMax.
// It leaves an audited member's whole, since that may hold the witness to dial.
func ration(sw *swarms.Swarm, member model.MemberID, want, leechers int, random *Draws) int {
	seeders, showings := len(sw.List(swarms.RoleSeeder)), leechers*AudienceMax
	if showings >= want*seeders || sw.Watched && sw.Buffer.UnderAudit(member) {
		return want
	}
	return (showings + random.Below(seeders)) / seeders // rounded up or down, fairly
}

func isolates(sw *swarms.Swarm, member model.MemberID) bool {
	return sw.Watched && sw.Buffer.Isolates(member)
}

// spell writes the picks as compact lists.
func (t *scratch) spell(sw *swarms.Swarm, a *model.Announce, asker swarms.Scope) {
	const compactBytes = len(swarms.Contact{}.Address)
	t.v4 = slices.Grow(t.v4, compactBytes*len(t.picks))
	v4 := t.v4
	for n := range t.picks {
		c := &t.picks[n]
		if c.Record < 0 || a.WantPeerIDs || c.Kind&swarms.ContactWide != 0 {
			t.v4 = v4
			t.spellAny(sw, c.Record, a, asker)
			v4 = t.v4
		} else if port := c.Address[4] | c.Address[5]; port != 0 && swarms.Reaches4(asker, &c.Address) {
			v4 = v4[:len(v4)+compactBytes]
			*(*[compactBytes]byte)(v4[len(v4)-compactBytes:]) = c.Address
		}
	}
	t.v4 = v4
}

// spellAny writes a pick for which its Contact is not enough.
func (t *scratch) spellAny(sw *swarms.Swarm, record int32, a *model.Announce, asker swarms.Scope) {
	var e swarms.Endpoints
	var id *model.PeerID
	if record >= 0 {
		e, id = sw.EndpointsOf(sw.At(record)), &sw.At(record).ID
		e.Narrow(asker)
	} else {
		e.Locate(t.witnesses[^record].AddrFor(a.Addr.Addr()), 0, 0, swarms.ScopeOf)
		id = &t.witnesses[^record].PeerID
	}
	t.add(&e, id, a.WantPeerIDs)
}

// add appends one peer to the compact lists.
func (t *scratch) add(e *swarms.Endpoints, id *model.PeerID, withIDs bool) {
	if e.Listens4() {
		t.v4 = append(t.v4, e.V4[:]...)
		if withIDs {
			t.ids4 = append(t.ids4, id[:]...)
		}
	}
	if e.Listens6() {
		t.v6 = append(t.v6, e.V6[:]...)
		if withIDs {
			t.ids6 = append(t.ids6, id[:]...)
		}
	}
}

// Ack is what an announce that has been applied leaves for its reply.
type Ack struct {
	Swarm        *swarms.Swarm
	Self         int32
	ListDebt     uint16
	HidesSeeders bool
	Timed        bool
	// Audited says that witnesses are at work in the shard. It matters only in a storm.
	Audited         bool
	Trial           window.TrialReply
	Receipt, Ticket model.Receipt
	Counted         model.Counted
	TrackerID       model.TrackerID // up to feature level 3
}
