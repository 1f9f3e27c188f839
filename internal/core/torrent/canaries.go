package torrent

import (
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/canary"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// This file connects package canary to announces, replies and windows. A swarm has a book, in its buffer,
// exactly while hasCanaries is set, and is then in the shard's index.

// canariesFromWant is the shortest peer list that has room for canaries. A shorter one is lengthened by them, or a ghost would ask for that.
const canariesFromWant = 4

func (f *frame) moment() canary.Moment {
	return canary.Moment{NowMs: f.clock.NowMs, Policy: &f.policy, Clock: &f.clock}
}

func (sw *swarm) codeCanaries(c *codec.Coder) {
	if sw.buffer == nil {
		c.Fail("torrent %v has canaries and no buffer", sw.hash)
		return
	}
	if c.Decoding() {
		sw.hasCanaries, sw.buffer.Canaries = true, new(canary.Book)
	}
	sw.buffer.Canaries.Code(c)
}

func (s *Shard) indexCanaries(sw *swarm) {
	if !sw.hasCanaries {
		return
	}
	if s.canaryIndex == nil {
		s.canaryIndex = map[model.InfoHash]int64{}
	}
	s.canaryIndex[sw.hash] = s.clock.NowMs
}

// tellCanaries comes between the pricing of an announce and its recording. It takes what has been charged
// already out of the bill, and places canaries if a download may begin.
func (s *Shard) tellCanaries(who *sender, a *model.Announce, t *tally, b *bill) {
	sw := who.swarm
	if a.Terms.Padding != 0 && sw.hasCanaries {
		sw.buffer.Canaries.NotePadding(a.Terms.Padding)
	}
	if unchanged := !who.first && t.before.Left|t.Downloaded == 0; unchanged && seedsOn(a) {
		return
	}
	if sw.hasCanaries {
		heard := canary.Heard{Downloaded: t.Downloaded, Stale: t.Age == proof.Stale, Repeated: t.Age == proof.Repeated && !who.first, MadeAfterMs: t.ReadAfterMs}
		if t.Returned {
			heard.MadeAfterMs = 0 // a redirect repeats the counters of its first request
		}
		b.leaveOut(sw.buffer.Canaries.Hear(a, heard, s.moment()))
	}
	switch {
	case !a.Authorization.Private || s.canaryFleet.Empty():
	case s.mayBeginDownload(who, a):
		s.placeCanaries(sw, a)
	case s.canaryFleet.HasSpare(a.Terms.Size, s.moment()) && s.isNewSeeder(who, a) && len(sw.lists[roleSeeder]) > 1:
		if s.placeCanaries(sw, a) {
			s.canaryFleet.TakeSpare(s.moment())
		}
	}
}

// leaveOut takes download that has been charged already out of the bill.
func (b *bill) leaveOut(prepaid int64) {
	for i := 0; i < b.itemCount && prepaid > 0; i++ {
		item := &b.items[i]
		bytes := min(prepaid, item.Down)
		item.Down, item.waited, prepaid = item.Down-bytes, max(0, item.waited-bytes), prepaid-bytes
	}
}

// seedsOn reports whether a is a seeder's regular announce. Most are, and they are spared the cache misses of a book.
func seedsOn(a *model.Announce) bool { return a.Left == 0 && a.Event == model.EventNone }

// mayBeginDownload reports whether a starts a leecher. A ghost may pose as a seeder, so a seeder's start
// counts too if the member is suspected, or if it is new to a swarm with leechers.
func (s *Shard) mayBeginDownload(who *sender, a *model.Announce) bool {
	sw, starts := who.swarm, who.first || a.Event == model.EventStarted
	if roleOf(a) == roleLeecher {
		return starts || sw.peers[who.self].role != roleLeecher
	}
	if !starts || roleOf(a) != roleSeeder {
		return false
	}
	mayFetch := s.isNewSeeder(who, a) && len(sw.lists[roleLeecher]) > 0
	return s.canaryFleet.Suspects(a.Member) || mayFetch && sw.hasRoomForASeedersCanaries()
}

// isNewSeeder reports whether a starts a seeder of which the swarm has no record.
func (s *Shard) isNewSeeder(who *sender, a *model.Announce) bool {
	switch {
	case roleOf(a) != roleSeeder:
		return false
	case who.first:
		return !who.earlier.exists
	}
	// A client starts in each address family, and the machines may lack the first.
	startedAtMs := 1000 * int64(who.swarm.peers[who.self].activity.startedAtSec)
	return a.Event == model.EventStarted && s.clock.NowMs-startedAtMs < s.policy.GraceMs()
}

func (sw *swarm) hasRoomForASeedersCanaries() bool {
	return !sw.hasCanaries || sw.buffer.Canaries.HasRoomForASeeder()
}

// placeCanaries leaves out storms, whose tours need the one connection that a client allows each machine.
func (s *Shard) placeCanaries(sw *swarm, a *model.Announce) (placed bool) {
	if sw.storm != nil || min(a.Terms.Size, a.Terms.PieceLength) == 0 {
		return false
	}
	book := new(canary.Book)
	if sw.hasCanaries {
		book = sw.buffer.Canaries
	}
	ipv4, asker := a.Addr.Addr().Unmap().Is4(), s.scopeOf(a)
	reaches := func(machine netip.Addr) bool { return machine.Is4() == ipv4 && scopeOf(machine) >= asker }
	if placed = book.Place(&s.canaryFleet, a, s.moment(), reaches); placed {
		s.openBuffer(sw).Canaries, sw.hasCanaries = book, true
		s.indexCanaries(sw)
	}
	return placed
}

// listCanaries puts a member's canaries at random places among the picks.
// A client keeps one port for each address, so an audit's witness goes first.
func (s *Shard) listCanaries(sw *swarm, a *model.Announce, ack *acknowledgement, want int, random *draws) {
	short := want < canariesFromWant
	if want == 0 || short && !s.policy.Follows(model.CanariesInShortLists) || seedsOn(a) {
		return
	}
	t, added := &s.scratch, 0
	for _, endpoint := range sw.buffer.Canaries.Listed(a.Member) {
		sameMachine := func(w window.Witness) bool { return w.AddrFor(a.Addr.Addr()).Addr() == endpoint.Addr() }
		if endpoint.IsValid() && endpoint.Addr() != ack.trial.Port.Addr() && !slices.ContainsFunc(t.witnesses, sameMachine) {
			t.witnesses = append(slices.Clip(t.witnesses), window.CanaryAt(endpoint, sw.hash))
			added++
		}
	}
	if short {
		want += added
	}
	for i := len(t.picks) - 1; i >= 0 && len(t.picks)+added > want; i-- {
		if t.picks[i] >= 0 {
			t.picks = slices.Delete(t.picks, i, i+1)
		}
	}
	for i := len(t.witnesses) - added; i < len(t.witnesses) && len(t.picks) < want; i++ {
		t.picks = slices.Insert(t.picks, random.below(len(t.picks)+1), ^int32(i))
	}
}

// unreported is for the window that is being sealed.
func (f *frame) unreported(sw *swarm) []evidence.Unreported {
	if !sw.hasCanaries {
		return nil
	}
	if book := sw.buffer.Canaries; book.BlamesAnAddress(&f.policy) {
		var addrs [2]netip.AddrPort
		for p := range sw.listedPeers(0) { // the book has not heard the idle ones
			for _, addr := range sw.appendAddrs(addrs[:0], p) {
				book.NoteNeighbour(p.member, addr.Addr())
			}
		}
	}
	return sw.buffer.Canaries.Tell(f.moment())
}

// settleUnreported sends the ledger what a window has charged, as download like any other.
func (s *Shard) settleUnreported(sw *swarm, chunk *window.Chunk) {
	if !sw.hasCanaries || !chunk.Last {
		return
	}
	sw.buffer.Canaries.Settle(chunk.Matches, &s.policy, func(c canary.Charge) {
		usage := outbox.Usage{Member: c.Member, InfoHash: sw.hash, SiteID: sw.siteID, Downloaded: c.Bytes, DownPercent: c.Percent}
		s.addUsage(sw, s.dated(usage, c.PricedAtMs, c.Revision))
	})
}

// sweepCanaries expires a swarm's records, and asks for a window if there is something new to match.
func (s *Shard) sweepCanaries(sw *swarm) {
	switch {
	case !sw.hasCanaries:
	case sw.buffer.Canaries.Expire(s.moment()):
		sw.hasCanaries, sw.buffer.Canaries = false, nil
		delete(s.canaryIndex, sw.hash)
	case sw.buffer.Canaries.HasNews(s.moment()):
		sw.buffer.Revisit(&s.clock, &s.policy)
		s.reschedule(sw)
	}
}

func (sw *swarm) eraseCanaries(member model.MemberID) {
	if sw.hasCanaries {
		sw.preserve()
		sw.buffer.Canaries.Erase(member)
	}
}

func (sw *swarm) canaryMachines(member model.MemberID) []netip.Addr {
	if !sw.hasCanaries {
		return nil
	}
	return sw.buffer.Canaries.Machines(member)
}

// codeMember also codes the canaries. Zero is no member's id, so it can announce them, and earlier levels keep their encoding.
func (p *Candidate) codeMember(c *codec.Coder) {
	first := p.Member
	if len(p.Canaries) > 0 {
		first = 0
	}
	if first.Code(c); first == 0 {
		codec.SliceOf(c, &p.Canaries, codec.Addr)
		p.Member.Code(c)
	} else if c.Decoding() {
		p.Member = first
	}
}

// Shown returns the witness addresses that the member has been given to call.
func (p *Candidate) Shown() []netip.Addr { return slices.Concat(p.Trials.Shown, p.Canaries) }
