package torrent_test

import (
	"net/netip"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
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
