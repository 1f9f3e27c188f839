//go:build debian && linux

package clients

import (
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/canary"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/load/swarm"
)

var ghostSeconds = flag.Int64("ghost-seconds", 32, "how long a ghost leecher's download takes")

const ghostBytes = 16 * mebibyte

var downloadedParameter, leftParameter = regexp.MustCompile(`\bdownloaded=\d+`), regexp.MustCompile(`\bleft=\d+`)

func withoutDownloaded(query string) string {
	return downloadedParameter.ReplaceAllString(query, "downloaded=0")
}

func withoutProgress(query string) string {
	query = leftParameter.ReplaceAllString(withoutDownloaded(query), fmt.Sprint("left=", ghostBytes))
	return strings.Replace(query, "&event=completed", "", 1)
}

var numWantParameter = regexp.MustCompile(`\bnumwant=[1-9]\d*`)

// askingForOnePeer is withoutProgress for a ghost that wants no room for canaries.
func askingForOnePeer(query string) string {
	return numWantParameter.ReplaceAllString(withoutProgress(query), "numwant=1")
}

func (m *member) hidden() (k canary.Case) {
	list, err := api.HiddenDownloads.Call(m.site.t.Context(), m.site.api, &api.MemberRef{ID: m.id})
	if must(m.site.t, err); len(list.Downloads) > 0 {
		k = list.Downloads[0]
	}
	if k != m.lastHidden {
		m.lastHidden = k
		m.site.t.Logf("%s: %+v", m.name, k)
	}
	return k
}

// awaitSeeders also waits for the witnesses, which have then had the time to offer their canaries.
func (s *site) awaitSeeders(torrents ...*swarm.Content) {
	s.await(func() (missing []string) {
		for _, content := range torrents {
			peers, err := api.TorrentPeers.Call(s.t.Context(), s.api, &api.TorrentRef{InfoHash: content.Torrent().InfoHash})
			if must(s.t, err); peers.Seeding == 0 {
				missing = append(missing, "a seeder of "+content.Name())
			}
		}
		return missing
	})
	first := s.hosts()
	s.await(func() (missing []string) {
		for i, host := range s.hosts() {
			if first[i].LastSeenMs == 0 {
				first[i] = host
			}
			if host.LastSeenMs == first[i].LastSeenMs {
				missing = append(missing, fmt.Sprint("a heartbeat of machine ", host.ID))
			}
		}
		return missing
	})
}

// seedSlowly gives each torrent a seeder that takes ghostSeconds for a copy.
func (s *site) seedSlowly(torrents []*swarm.Content) (seeders []*member) {
	for _, content := range torrents {
		seeder := s.enrol(libtorrent).seed(content)
		seeder.uplinkKiB = ghostBytes >> 10 / *ghostSeconds
		seeders = append(seeders, seeder.start())
	}
	s.awaitSeeders(torrents...)
	return seeders
}

// awaitSightings waits until canaries have seen most of each ghost's download.
func (s *site) awaitSightings(ghosts []*member) {
	s.await(func() (missing []string) {
		for _, ghost := range ghosts {
			if k := ghost.hidden(); k.Charged+k.Open < ghostBytes*3/4 {
				missing = append(missing, fmt.Sprintf("%s: %+v", ghost.name, k))
			}
		}
		return missing
	})
}

// Each client downloads twice from a seeder of its own: once with a frozen left, and once with only downloaded hidden.
func TestGhostLeechersAreChargedAndTheirSeedersPaid(t *testing.T) {
	s := newSite(t, 5*time.Second, 3)
	torrents := s.publish(2*len(programs), ghostBytes)
	seeders := s.seedSlowly(torrents)
	var ghosts []*member
	for i, content := range torrents {
		ghost := s.enrol(programs[i/2]).leech(content)
		ghost.hides = []func(string) string{withoutProgress, withoutDownloaded}[i%2]
		ghosts = append(ghosts, ghost.start())
	}
	s.awaitSightings(ghosts)
	for i, ghost := range ghosts {
		k := ghost.hidden()
		if likeAWebSeed := i%2 == 1; likeAWebSeed && k.Pattern == canary.Denied || k.Charged > 0 {
			t.Errorf("before staff have decided, %s has %+v", ghost.name, k)
		}
		_, err := api.ChargeHiddenDownloads.Call(t.Context(), s.api, &api.HiddenDecision{MemberRef: api.MemberRef{ID: ghost.id}, Torrents: []model.InfoHash{k.InfoHash}, Reason: "test"})
		must(t, err)
	}
	s.await(func() (missing []string) {
		for i, ghost := range ghosts {
			charged, seeder := s.totals(ghost.id).Downloaded, s.totals(seeders[i].id)
			paid := seeder.Credited >= charged && seeder.Standing == judge.Good
			if charged < ghostBytes*3/4 || charged > ghostBytes || !paid {
				missing = append(missing, fmt.Sprintf("%s: charged %d for %+v, with the seeder at %+v", ghost.name, charged, ghost.hidden(), seeder))
			}
		}
		return missing
	})
	for i, ghost := range ghosts {
		own, seeder := s.totals(ghost.id), s.totals(seeders[i].id)
		t.Logf("%s: charged %d and holds %d of its own upload; its seeder is %v with %d of %d", ghost.name, own.Downloaded, own.Held, seeder.Standing, seeder.Credited, seeder.Claimed)
	}
	for shard := range uint16(torrentShards) {
		for replayed, err := range api.ReplayWindows(t.Context(), s.api, api.WindowsRequest{Shard: shard}) {
			must(t, err)
			must(t, replayed.Difference)
		}
	}
}

func TestAGhostThatAsksForOnePeerDownloadsAndCallsItsCanaries(t *testing.T) {
	s := newSite(t, 5*time.Second, 3)
	torrents := s.publish(len(programs), ghostBytes)
	s.seedSlowly(torrents)
	var ghosts []*member
	for i, content := range torrents {
		ghost := s.enrol(programs[i]).leech(content)
		ghost.hides = askingForOnePeer
		ghosts = append(ghosts, ghost.start())
	}
	s.awaitSightings(ghosts)
}

type slowReader struct {
	io.ReaderAt
	limit *rate.Limiter
}

func (r slowReader) ReadAt(p []byte, offset int64) (int, error) {
	time.Sleep(r.limit.ReserveN(time.Now(), len(p)).Delay())
	return r.ReaderAt.ReadAt(p, offset)
}

// leechFromTheWeb adds a web seed to the member's torrent file.
func (m *member) leechFromTheWeb(content *swarm.Content) *member {
	t, limit := m.site.t, rate.NewLimiter(ghostBytes/32, mebibyte/8)
	web := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.ServeContent(w, r, "", time.Time{}, io.NewSectionReader(slowReader{content, limit}, 0, content.Size))
	}))
	must(t, web.Listener.Close())
	var err error
	web.Listener, err = net.Listen("tcp", newHost(t).String()+":0")
	must(t, err)
	web.Start()
	t.Cleanup(web.Close)
	path := m.leech(content).path("watch", content.Name()+".torrent")
	file, err := os.ReadFile(path)
	must(t, err)
	url := web.URL + "/" + content.Name()
	must(t, os.WriteFile(path, fmt.Appendf(file[:len(file)-1], "8:url-listl%d:%see", len(url), url), 0o600))
	return m
}

// The only seeder sends next to nothing, and claims a copy. The clients fetch theirs from a web seed, and leave it out of downloaded.
func TestAWebSeedBesideAnInflaterIsNotChargedUnasked(t *testing.T) {
	s := newSite(t, 5*time.Second, 3)
	users := []program{libtorrent, transmission, aria2}
	torrents := s.publish(len(users), ghostBytes)
	for _, content := range torrents {
		inflater := s.enrol(libtorrent).seed(content)
		inflater.uplinkKiB, inflater.factor = 16, 1000
		inflater.start()
	}
	s.awaitSeeders(torrents...)
	var honest []*member
	for i, content := range torrents {
		m := s.enrol(users[i]).leechFromTheWeb(content)
		m.hides = withoutDownloaded
		honest = append(honest, m.start())
	}
	s.await(func() (missing []string) {
		for _, m := range honest {
			if k := m.hidden(); k.Charged == 0 && (k.Open == 0 || k.Seen < ghostBytes*3/4 || k.Pattern == canary.Interrupted) {
				missing = append(missing, fmt.Sprintf("%s: %+v", m.name, k))
			}
		}
		return missing
	})
	for _, m := range honest {
		if k := m.hidden(); k.Charged > 0 || s.totals(m.id).Downloaded > 0 {
			t.Errorf("%s is charged: %+v", m.name, k)
		}
	}
}
