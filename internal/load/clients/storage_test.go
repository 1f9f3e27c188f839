//go:build debian && linux

package clients

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/storage"
	"github.com/lanternhold/lanternhold/internal/load/swarm"
	"github.com/lanternhold/lanternhold/internal/replay"
	"github.com/lanternhold/lanternhold/internal/sleep"
	"github.com/lanternhold/lanternhold/internal/witness/wire"
)

var (
	storageFor      = flag.Duration("storage-for", 0, "run the test of storage audits for this long, and with saturated clients too")
	storageTorrents = flag.Int("storage-torrents", 8, "how many torrents each of its members seeds")
)

var publicHosts atomic.Uint32

// newPublicHost is newHost for an address that clients treat like a stranger's. libtorrent never chokes a private one.
func newPublicHost(t *testing.T) netip.Addr {
	n := publicHosts.Add(1)
	addr := netip.AddrFrom4([4]byte{198, 19, byte(n / 200), byte(n%200 + 1)})
	must(t, run("ip", "address", "add", addr.String()+"/32", "dev", "lo"))
	return addr
}

// repeat calls f, with pauses, until the test ends.
func (s *site) repeat(pause time.Duration, f func(context.Context)) {
	var running sync.WaitGroup
	s.t.Cleanup(running.Wait)
	running.Go(func() {
		for sleep.For(s.t.Context(), pause) {
			f(s.t.Context())
		}
	})
}

// pose announces torrents as their seeder, with no client.
func (m *member) pose(torrents []*swarm.Content) *member {
	m.site.repeat(m.site.interval, func(context.Context) {
		for _, content := range torrents {
			reply, err := http.Get(fmt.Sprintf("%s/announce?info_hash=%s&peer_id=-qB4520-%012d&port=%d&uploaded=0&downloaded=0&left=0&compact=1",
				m.relayURL, url.QueryEscape(string(content.Torrent().InfoHash[:])), m.id, m.addr.Port()))
			if err == nil {
				_ = reply.Body.Close()
			}
		}
	})
	return m
}

// saturate caps a member's line, and has greedy leechers that never announce fill it.
func (m *member) saturate(torrents []*swarm.Content) *member {
	const leechersEach = 12
	m.name, m.uplinkKiB = m.name+", saturated", 128
	for i := range leechersEach * len(torrents) {
		from := netip.AddrPortFrom(newPublicHost(m.site.t), 0)
		self := wire.Identity{Torrent: torrents[i%len(torrents)].Torrent(), PeerID: model.PeerID([]byte("-qB4520-" + rand.Text())), Listen: from}
		m.site.repeat(3*time.Second, func(ctx context.Context) { leechOnce(ctx, self, m.addr) })
	}
	return m
}

func leechOnce(ctx context.Context, self wire.Identity, seeder netip.AddrPort) {
	conn, err := wire.Dial(ctx, self, seeder)
	if err != nil {
		return
	}
	defer conn.Close()
	fetch := wire.NewFetch(conn, wire.FetchOptions{
		Needs: wire.NewNeeds(self.Torrent, self.Torrent.Size, 0), Observer: new(verifiedPieces), Budget: wire.Budget{rate.NewLimiter(rate.Inf, 0)}, RetryTimeout: time.Minute,
	})
	for messages := conn.Open(fetch.Progress.Shown()); ctx.Err() == nil; {
		_, delay := fetch.Pump(time.Now())
		_ = conn.Flush() // the messages then end
		select {
		case <-time.After(delay):
		case message, open := <-messages:
			if !open || fetch.Handle(message, time.Now()) != nil {
				return
			}
		}
	}
}

// zeroOnceSeeding overwrites each of a member's files as its client first announces it whole.
func (m *member) zeroOnceSeeding(torrents []*swarm.Content) *member {
	m.name += ", zeroed"
	m.outside = func(announce *url.URL, _ int64) int64 {
		for _, content := range torrents {
			if q := announce.Query(); q.Get("left") == "0" && q.Get("info_hash") == string(content.Torrent().InfoHash[:]) {
				file, _ := os.OpenFile(m.path("data", content.Name()), os.O_WRONLY, 0) // after any failure the member passes, which fails the test
				_, _ = file.Write(make([]byte, content.Size))
				_ = file.Close()
			}
		}
		return 0
	}
	return m
}

func (s *site) storageAudits(m *member) api.StorageAudits {
	audits, err := api.GetStorageAudits.Call(s.t.Context(), s.api, &api.MemberRef{ID: m.id})
	must(s.t, err)
	return audits
}

// castSeeders starts those that hold their data, the firewalled ones among them, and those that do not.
func (s *site) castSeeders() (holders, firewalled, fakers []*member) {
	library := s.publish(*storageTorrents, 4*mebibyte)
	for _, p := range slices.Concat(programs, []program{libtorrentIn("super-seeding"), initialSeedingRTorrent}) {
		holders = append(holders, s.enrol(p).seed(library...).start())
	}
	for _, p := range programs {
		m := s.enrol(p).seed(library...)
		m.name += ", firewalled"
		dropCalls(s.t, m.addr)
		firewalled = append(firewalled, m.start())
		if *storageFor > 0 {
			crowded := s.publish(2, 64*mebibyte)
			holders = append(holders, s.enrol(p).seed(crowded...).saturate(crowded).start())
			fakers = append(fakers, s.enrol(p).seed(library...).zeroOnceSeeding(library).start())
		}
	}
	neighbour := s.enrol(program{name: "no client, at a seeder's endpoint"})
	neighbour.proxy = holders[0].addr
	fakers = append(fakers, neighbour.pose(library), s.enrol(program{name: "no client"}).pose(library))
	return append(holders, firewalled...), firewalled, fakers
}

func TestStorageAuditsVerifyEachClientThatHoldsItsData(t *testing.T) {
	s := newSite(t, 3*time.Second, 0)
	for range 3 {
		s.startWitness(newPublicHost(t))
	}
	holders, firewalled, fakers := s.castSeeders()
	time.Sleep(*storageFor)
	if *storageFor == 0 {
		s.await(func() (missing []string) {
			for _, m := range s.members {
				totals, audits := s.totals(m.id), s.storageAudits(m)
				tried := slices.ContainsFunc(audits.Draws, func(d api.StorageDraw) bool { return len(d.Tries) > 0 })
				if !tried || slices.Contains(holders, m) && totals.VerifiedSeededMs < totals.SeededMs {
					missing = append(missing, fmt.Sprintf("%s: %+v", m.name, audits))
				}
			}
			return missing
		})
	}
	for _, m := range s.members {
		totals, tries := s.totals(m.id), map[storage.Result]int{}
		for _, draw := range s.storageAudits(m).Draws {
			for _, try := range draw.Tries {
				tries[try.Result]++
			}
		}
		share, saturated := float64(totals.VerifiedSeededMs)/float64(totals.SeededMs), m.uplinkKiB < 1024
		t.Logf("%-34s %5.1f%% of %5d s, %s, ports %v, %d of %d bytes doubted, %v",
			m.name, 100*share, totals.SeededMs/1000, totals.Storage, totals.Ports, totals.Held-totals.Pending, totals.Claimed, tries)
		switch connectable := totals.Connectable != nil && *totals.Connectable; {
		case slices.Contains(fakers, m) && (share > 0 || totals.Standing == judge.Convicted):
			t.Errorf("%s must have nothing verified, and must not be convicted", m.name)
		case slices.Contains(fakers, m):
		case share < 0.95 && *storageFor > 0, !saturated && totals.Standing != judge.Good:
			t.Errorf("%s: %+v", m.name, totals)
		case m != holders[0] && connectable == slices.Contains(firewalled, m):
			t.Errorf("%s has the ports %v", m.name, totals.Ports)
		}
	}
	run := replay.Run{Client: s.api}
	if must(t, run.All(t.Context())); run.Report().Differences > 0 || run.Report().Draws < int64(len(s.members)) {
		t.Errorf("replay: %+v", run.Report())
	}
}
