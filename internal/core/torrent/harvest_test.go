package torrent_test

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

func TestNoKindOfRepeatHarvestsASwarm(t *testing.T) {
	for name, vary := range map[string]func(a *model.Announce, n int, first model.Receipt){
		"a tracker id as the ticket": func(a *model.Announce, _ int, first model.Receipt) { a.Ticket = first },
		"an old seq":                 func(a *model.Announce, n int, _ model.Receipt) { a.Seq = uint64(2 - min(n, 1)) },
		"other lengths and more peers of its own": func(a *model.Announce, n int, _ model.Receipt) {
			if n >= 8 {
				a.NumWant, a.PeerID[19], a.Addr = 1, byte(n/10), addrOf(6000+n/10)
				for range n % 10 {
					a.NumWant++
				}
			}
		},
	} {
		r := newRig(t, usualIntervalMs)
		for member := 1; member <= 2000; member++ {
			r.mustAnnounce(seeder(1, member))
		}
		var first model.Receipt
		seen := map[netip.AddrPort]bool{}
		for n := range 400 {
			r.nowMs++
			a := seeder(1, 5000)
			a.Left = 1
			vary(a, n, first)
			reply := r.mustAnnounce(a)
			if n == 0 {
				first = reply.Receipt
			}
			if len(listed(&reply)) == 0 {
				t.Fatalf("%s: announce %d got no peers", name, n)
			}
			for _, addr := range listed(&reply) {
				seen[addr] = true
			}
		}
		if len(seen) > 8*50+10 {
			t.Errorf("%s: it has seen %d peers", name, len(seen))
		}
	}
}

func TestAShortListHidesAnIsolatedSeeder(t *testing.T) {
	const intervals = 60
	h := &hearing{rig: newRig(t, trialIntervalMs)}
	addr := func(member int) netip.AddrPort { return netip.AddrPortFrom(tried.Addr(), uint16(member)) }
	h.says(0)
	call(h.rig, torrent.Assign, torrent.Assignments{{
		ID: 1, Kind: model.AuditIsolation, Member: 1, Seed: 7, Period: model.Period{ToMs: h.nowMs + (intervals+1)*trialIntervalMs},
	}})
	isolations := 0
	for leecher := 100; leecher < 100+intervals; leecher++ {
		for other := 2; other <= 55; other++ {
			h.mustAnnounce(&model.Announce{Member: model.MemberID(other), PeerID: model.PeerID{byte(other)}, Addr: addr(other)})
		}
		h.says(0)
		a := model.Announce{Member: model.MemberID(leecher), PeerID: model.PeerID{byte(leecher)}, Addr: addr(leecher), Left: 100_000_000, NumWant: 50}
		var shown []netip.AddrPort
		for range 10 {
			shown = listed(new(h.mustAnnounce(new(a))))
		}
		if own := h.announceAs(1, tried, h.uploaded, 0); own.Leechers == 0 {
			if isolations++; len(shown) > 10 || len(shown) == 0 || slices.Contains(shown, tried) {
				t.Fatalf("leecher %d is shown %v", leecher, shown)
			}
		}
		a.Event = model.EventStopped
		h.mustAnnounce(&a)
	}
	if isolations < intervals/2 {
		t.Errorf("it was isolated %d times", isolations)
	}
}
