package torrent_test

import (
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/sharing"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

func TestAScanMissesNoPeerWhileSwarmsAreSweptAndRecordsMove(t *testing.T) {
	const intervalMs, peers = 1_800_000, 9000
	r, c, random := newRig(t, intervalMs), newCrowd(peers, 40), rand.New(rand.NewPCG(1, 2))
	// Swarms begin at different times, and every third peer falls silent, so its record goes during the scans.
	for peer := range peers {
		if _, _ = r.Propose(group, c.next(peer, model.EventStarted)); peer < 40 {
			r.pass(intervalMs / 70)
		}
	}
	for scan := range 20 {
		for peer := range peers {
			if peer%3 != 0 {
				_, _ = r.Propose(group, c.next(peer, model.EventNone))
			}
		}
		found := map[model.MemberID]bool{}
		for next := new(torrent.ScanCursor); next != nil; r.pass(random.Int64N(intervalMs / 8)) {
			page := call(r, torrent.FindPeers, torrent.PeerSearch{From: *next})
			for _, p := range page.Peers {
				found[p.Member] = true
			}
			if next = page.Next; len(page.Peers) > torrent.FoundPeersMax {
				t.Fatalf("a page has %d peers", len(page.Peers))
			}
		}
		for peer := range peers {
			if peer%3 != 0 && !found[model.MemberID(1+peer)] {
				t.Fatalf("scan %d missed peer %d", scan, peer)
			}
		}
	}
	if r.nowMs-epochMs < 3*window.ListedMs(&r.policy) {
		t.Error("the silent peers' records have had no time to go")
	}
}

// BenchmarkScan reads 2 million peers of 400,000 members.
func BenchmarkScan(b *testing.B) {
	r := newRig(b, 1_800_000)
	newCrowd(2_000_000, 150_000).load(r)
	var census sharing.Census
	for name, read := range map[string]func(torrent.ScanCursor) *torrent.ScanCursor{
		"search": func(from torrent.ScanCursor) *torrent.ScanCursor {
			addresses, _ := model.ParseRange(addrOf(7).Addr().String())
			return call(r, torrent.FindPeers, torrent.PeerSearch{Range: addresses, From: from}).Next
		},
		"census": func(from torrent.ScanCursor) *torrent.ScanCursor {
			page := call(r, torrent.ListSightings, from)
			for _, sighting := range page.Sightings {
				census.Add(sighting)
			}
			if page.Next == nil {
				census.Findings()
			}
			return page.Next
		},
	} {
		b.Run(name, func(b *testing.B) {
			pages := 0
			for b.Loop() {
				for next := new(torrent.ScanCursor); next != nil; pages++ {
					next = read(*next)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(pages), "µs/page")
		})
	}
}
