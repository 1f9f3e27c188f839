package watch

import (
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/canary"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/account"
	"github.com/lanternhold/lanternhold/internal/core/torrent/peerlist"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// This file connects package canary to announces, replies and windows. A swarm has a book, in its buffer,
// exactly while HasCanaries is set, and is then in the shard's index.

func (s *Watch) indexCanaries(sw *swarms.Swarm) {
	if !sw.HasCanaries {
		return
	}
	if s.canaryIndex == nil {
		s.canaryIndex = map[model.InfoHash]int64{}
	}
	s.canaryIndex[sw.Hash] = s.Clock.NowMs
}

// TellCanaries comes between the pricing of an announce and its recording. It takes what has been charged
// already out of the bill, and places canaries if a download may begin.
func (s *Watch) TellCanaries(sw *swarms.Swarm, self int32, who *account.Client, a *model.Announce, t *account.Tally, b *account.Bill) {
	if a.Terms.Padding != 0 && sw.HasCanaries {
		sw.Buffer.Canaries.NotePadding(a.Terms.Padding)
	}
	if unchanged := !who.First && t.Before.Left|t.Downloaded == 0; unchanged && peerlist.SeedsOn(a) {
		return
	}
	if sw.HasCanaries {
		heard := canary.Heard{Downloaded: t.Downloaded, Stale: t.Age == proof.Stale, Repeated: t.Age == proof.Repeated && !who.First, MadeAfterMs: t.ReadAfterMs}
		if t.Returned {
			heard.MadeAfterMs = 0 // a redirect repeats the counters of its first request
		}
		b.LeaveOut(sw.Buffer.Canaries.Hear(a, heard, s.Moment()))
	}
	switch {
	case !a.Authorization.Private || s.canaryFleet.Empty():
	case s.mayBeginDownload(sw, self, who, a):
		s.placeCanaries(sw, a)
	case s.canaryFleet.HasSpare(a.Terms.Size, s.Moment()) && s.isNewSeeder(sw.At(self), who, a) && len(sw.List(swarms.RoleSeeder)) > 1:
		if s.placeCanaries(sw, a) {
			s.canaryFleet.TakeSpare(s.Moment())
		}
	}
}

// mayBeginDownload reports whether a starts a leecher. A ghost may pose as a seeder, so a seeder's start
// counts too if the member is suspected, or if it is new to a swarm with leechers.
func (s *Watch) mayBeginDownload(sw *swarms.Swarm, self int32, who *account.Client, a *model.Announce) bool {
	starts := who.First || a.Event == model.EventStarted
	if swarms.RoleOf(a) == swarms.RoleLeecher {
		return starts || sw.At(self).Role != swarms.RoleLeecher
	}
	if !starts || swarms.RoleOf(a) != swarms.RoleSeeder {
		return false
	}
	mayFetch := s.isNewSeeder(sw.At(self), who, a) && len(sw.List(swarms.RoleLeecher)) > 0
	return s.canaryFleet.Suspects(a.Member) || mayFetch && hasRoomForASeedersCanaries(sw)
}

// isNewSeeder reports whether a starts a seeder of which the swarm has no record.
func (s *Watch) isNewSeeder(p *swarms.Peer, who *account.Client, a *model.Announce) bool {
	switch {
	case swarms.RoleOf(a) != swarms.RoleSeeder:
		return false
	case who.First:
		return !who.Earlier.Exists
	}
	// A client starts in each address family, and the machines may lack the first.
	startedAtMs := 1000 * int64(p.Activity.StartedAtSec)
	return a.Event == model.EventStarted && s.Clock.NowMs-startedAtMs < s.Policy.GraceMs()
}

func hasRoomForASeedersCanaries(sw *swarms.Swarm) bool {
	return !sw.HasCanaries || sw.Buffer.Canaries.HasRoomForASeeder()
}

// placeCanaries leaves out storms, whose tours need the one connection that a client allows each machine.
func (s *Watch) placeCanaries(sw *swarms.Swarm, a *model.Announce) (placed bool) {
	if sw.Storm != nil || min(a.Terms.Size, a.Terms.PieceLength) == 0 {
		return false
	}
	book := new(canary.Book)
	if sw.HasCanaries {
		book = sw.Buffer.Canaries
	}
	ipv4, asker := a.Addr.Addr().Unmap().Is4(), swarms.ScopeOfAsker(a, &s.Policy)
	reaches := func(machine netip.Addr) bool { return machine.Is4() == ipv4 && swarms.ScopeOf(machine) >= asker }
	if placed = book.Place(&s.canaryFleet, a, s.Moment(), reaches); placed {
		sw.OpenBuffer().Canaries, sw.HasCanaries = book, true
		s.indexCanaries(sw)
	}
	return placed
}

// Unreported is for the window that is being sealed.
func (s *Watch) Unreported(sw *swarms.Swarm) []evidence.Unreported {
	if !sw.HasCanaries {
		return nil
	}
	if book := sw.Buffer.Canaries; book.BlamesAnAddress(&s.Policy) {
		var addrs [2]netip.AddrPort
		for p := range sw.ListedPeers(0) { // the book has not heard the idle ones
			for _, addr := range sw.AppendAddrs(addrs[:0], p) {
				book.NoteNeighbour(p.Member, addr.Addr())
			}
		}
	}
	return sw.Buffer.Canaries.Tell(s.Moment())
}

// sweepCanaries expires a swarm's records, and asks for a window if there is something new to match.
func (s *Watch) sweepCanaries(sw *swarms.Swarm) {
	switch {
	case !sw.HasCanaries:
	case sw.Buffer.Canaries.Expire(s.Moment()):
		sw.HasCanaries, sw.Buffer.Canaries = false, nil
		delete(s.canaryIndex, sw.Hash)
	case sw.Buffer.Canaries.HasNews(s.Moment()):
		sw.Buffer.Revisit(&s.Clock, &s.Policy)
		s.swarms.Reschedule(sw)
	}
}

// EraseCanaries drops a member's.
func EraseCanaries(sw *swarms.Swarm, member model.MemberID) {
	if sw.HasCanaries {
		sw.Preserve()
		sw.Buffer.Canaries.Erase(member)
	}
}

func canaryMachines(sw *swarms.Swarm, member model.MemberID) []netip.Addr {
	if !sw.HasCanaries {
		return nil
	}
	return sw.Buffer.Canaries.Machines(member)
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

// LeaveOutPrepaid is TellCanaries for bytes of p that have counted with no announce.
func (s *Watch) LeaveOutPrepaid(sw *swarms.Swarm, p *swarms.Peer, b *account.Bill) {
	var downloaded int64
	for _, item := range b.Items() {
		downloaded += item.Down
	}
	if sw.HasCanaries && downloaded > 0 && s.Policy.Follows(model.WaitsEnd) {
		b.LeaveOut(sw.Buffer.Canaries.HearCounted(&model.Announce{Member: p.Member, PeerID: p.ID}, downloaded, s.Moment()))
	}
}
