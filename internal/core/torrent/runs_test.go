package torrent_test

import (
	"cmp"
	"net/netip"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

const (
	periodic, start, completed, stop, paused = model.EventNone, model.EventStarted, model.EventCompleted, model.EventStopped, model.EventPaused

	libtorrent, transmission = "-LT2080-", "-TR3000-"
)

// said is an announce of member 1, under the peer id that ends in id.
type said struct {
	atSec          int64
	id             byte
	event          model.Event
	up, down, left int64
}

func (s said) request(prefix string) request {
	r := request{atMs: 1000 * s.atSec, sentAtMs: 1000 * s.atSec, Announce: model.Announce{
		Member: 1, InfoHash: hashOf(1), Key: 1, Addr: netip.MustParseAddrPort("198.50.0.1:6881"),
		Event: s.event, Uploaded: s.up, Downloaded: s.down, Left: s.left, Terms: terms,
	}}
	copy(r.PeerID[:], cmp.Or(prefix, "-XX1000-"))
	r.PeerID[19] = s.id
	return r
}

func requestsOf(prefix string, history ...said) (requests []request) {
	for _, s := range history {
		requests = append(requests, s.request(prefix))
	}
	return requests
}

// The orders were recorded from stock clients.
func TestRunsOfStockClients(t *testing.T) {
	// Without tracker ids, the second stopped may be a retry of the first.
	less := map[string]int64{
		"one URL, and the same upload twice":                                   100,
		"the reply to a start is lost":                                         110,
		"it is sent again with the next run's bytes":                           150,
		"a start was copied, so the next stopped waits for the start after it": 110,
	}
	for name, c := range map[string]struct {
		prefix  string
		history []said
		want    totals
	}{
		"a seeder's start is late": {libtorrent, []said{
			{0, 1, start, 0, 0, 0}, {900, 1, stop, 100, 0, 0}, {2700, 1, start, 300, 0, 0}, {4500, 1, periodic, 400, 0, 0},
		}, totals{uploaded: 500}},
		"a late start with less is the last announce": {libtorrent, []said{
			{0, 1, start, 0, 0, 0}, {900, 1, stop, 100, 0, 0}, {2700, 1, start, 30, 0, 0},
		}, totals{uploaded: 130}},
		"a refused start is soon sent again": {libtorrent, []said{
			{0, 1, start, 0, 0, 0}, {900, 1, stop, 100, 0, 0}, {920, 1, start, 30, 0, 0}, {2700, 1, stop, 400, 0, 0},
		}, totals{uploaded: 500}},
		"a leecher's start is late": {libtorrent, []said{
			{0, 1, start, 0, 0, 1000}, {900, 1, stop, 0, 550, 450}, {2700, 1, start, 0, 350, 100}, {3000, 1, completed, 0, 450, 0},
		}, totals{downloaded: 1000, snatches: 1}},
		"a late start has downloaded just as much again": {libtorrent, []said{
			{0, 1, start, 0, 0, 1000}, {900, 1, stop, 0, 500, 500}, {2700, 1, start, 0, 500, 0},
		}, totals{downloaded: 1000, snatches: 1}},
		"a leecher's stopped is refused and its start is late": {libtorrent, []said{
			{0, 1, start, 0, 0, 1000}, {900, 1, periodic, 0, 550, 450}, {2700, 1, start, 0, 350, 100}, {3000, 1, completed, 0, 450, 0},
		}, totals{downloaded: 1000, snatches: 1}},
		"the URL is edited after a resume": {libtorrent, []said{
			{0, 1, start, 0, 0, 0}, {500, 1, periodic, 50, 0, 0}, {900, 1, stop, 100, 0, 0}, {1000, 1, start, 0, 0, 0},
			{2000, 1, start, 300, 0, 0}, {3800, 1, periodic, 400, 0, 0},
		}, totals{uploaded: 500}},
		"a second tier's stopped is sent again on resuming": {transmission, []said{
			{0, 1, start, 0, 0, 0}, {900, 1, stop, 100, 0, 0}, {905, 2, start, 0, 0, 0}, {905, 2, stop, 100, 0, 0},
			{906, 2, start, 0, 0, 0}, {2700, 2, periodic, 30, 0, 0}, {2750, 2, periodic, 31, 0, 0},
		}, totals{uploaded: 131}},
		"it is sent again with the next run's bytes": {transmission, []said{
			{0, 1, start, 0, 0, 0}, {0, 1, start, 0, 0, 0}, {900, 1, stop, 100, 0, 0}, {905, 2, start, 0, 0, 0},
			{1230, 2, stop, 110, 0, 0}, {2000, 2, stop, 150, 0, 0},
		}, totals{uploaded: 250}},
		"one URL, and the same upload twice": {transmission, []said{
			{0, 1, start, 0, 0, 0}, {900, 1, stop, 100, 0, 0}, {905, 2, start, 0, 0, 0}, {960, 2, stop, 100, 0, 0},
		}, totals{uploaded: 200}},
		"a start was copied, so the next stopped waits for the start after it": {transmission, []said{
			{0, 1, start, 0, 0, 0}, {0, 1, start, 0, 0, 0}, {900, 1, stop, 100, 0, 0}, {905, 2, start, 0, 0, 0},
			{1230, 2, stop, 110, 0, 0}, {2000, 3, start, 0, 0, 0},
		}, totals{uploaded: 210}},
		"the reply to a start is lost": {transmission, []said{
			{0, 1, start, 0, 0, 0}, {20, 1, start, 3, 0, 0}, {900, 1, stop, 100, 0, 0}, {905, 2, start, 0, 0, 0}, {1230, 2, stop, 110, 0, 0},
		}, totals{uploaded: 210}},
		"a URL is added": {transmission, []said{
			{0, 1, start, 0, 0, 0}, {1800, 1, periodic, 60, 0, 0}, {2500, 1, start, 0, 0, 0}, {3600, 1, periodic, 90, 0, 0},
			{4300, 1, periodic, 40, 0, 0}, {5400, 1, periodic, 140, 0, 0}, {6000, 1, stop, 90, 0, 0}, {6000, 1, stop, 160, 0, 0},
		}, totals{uploaded: 160}},
		"a URL is added to a leecher, whose left is ahead of its downloaded": {transmission, []said{
			{0, 1, start, 0, 0, 1000}, {1800, 1, periodic, 0, 480, 515}, {2400, 1, start, 0, 0, 515}, {3600, 1, periodic, 0, 590, 394},
			{4200, 1, periodic, 0, 190, 320}, {6000, 1, completed, 0, 520, 0}, {6000, 1, completed, 0, 1000, 0},
		}, totals{0, 1000, 1}},
		"a URL is added while the first is down": {transmission, []said{
			{0, 1, start, 0, 0, 0}, {1800, 1, periodic, 60, 0, 0}, {4000, 1, start, 0, 0, 0}, {5800, 1, periodic, 10, 0, 0},
			{7000, 1, periodic, 95, 0, 0}, {7600, 1, periodic, 20, 0, 0}, {9000, 1, stop, 100, 0, 0}, {9000, 1, stop, 30, 0, 0},
		}, totals{uploaded: 100}},
		"the run after a recheck downloads just as much": {transmission, []said{
			{0, 1, start, 0, 0, 1000}, {1800, 1, periodic, 0, 70, 930}, {1950, 2, stop, 0, 70, 930}, {2100, 2, start, 0, 0, 930}, {3600, 2, stop, 0, 70, 860},
		}, totals{downloaded: 140}},
		"completed leaves under the next id": {transmission, []said{
			{0, 1, start, 0, 0, 1000}, {900, 2, completed, 7, 1000, 0}, {901, 2, stop, 7, 1000, 0}, {902, 2, start, 0, 0, 0},
			{2700, 2, periodic, 20, 0, 0}, {2800, 2, completed, 7, 1000, 0},
		}, totals{27, 1000, 1}},
	} {
		r := newHistoryRig(t)
		r.requireTotal(name, r.play(requestsOf(c.prefix, c.history...), len(c.history)-1), c.want, less)
	}
}

func TestAResumeThatOnlyALostClusterHeard(t *testing.T) {
	for name, c := range map[string]struct {
		backedUp, later []said
		newKey          bool
		want            totals
	}{
		"a seeder":        {later: []said{{9000, 1, periodic, 20, 0, 0}, {10800, 1, stop, 920, 0, 0}}, want: totals{uploaded: 920}},
		"under a new key": {later: []said{{9000, 1, periodic, 20, 0, 0}, {10800, 1, stop, 920, 0, 0}}, newKey: true, want: totals{uploaded: 920}},
		"idle at first":   {later: []said{{9000, 1, periodic, 0, 0, 0}, {10800, 1, periodic, 920, 0, 0}}, want: totals{uploaded: 920}},
		"within a grace":  {later: []said{{1900, 1, periodic, 20, 0, 0}, {3700, 1, periodic, 920, 0, 0}}, want: totals{uploaded: 920}},
		"with no resume":  {later: []said{{9000, 1, periodic, 1020, 0, 0}, {9900, 1, periodic, 500, 0, 0}}, want: totals{uploaded: 20}},
		"a leecher": {
			backedUp: []said{{0, 1, start, 0, 0, 1000}, {1800, 1, periodic, 0, 400, 600}},
			later:    []said{{9000, 1, periodic, 0, 300, 250}, {9900, 1, completed, 0, 550, 0}}, want: totals{downloaded: 550, snatches: 1},
		},
	} {
		if c.backedUp == nil {
			c.backedUp = []said{{0, 1, start, 0, 0, 0}, {1800, 1, periodic, 1000, 0, 0}}
		}
		r, later := newHistoryRig(t), requestsOf("", c.later...)
		r.play(requestsOf("", c.backedUp...), -1)
		r.isDownUntil(c.later[0].atSec, true)
		for i := 0; c.newKey && i < len(later); i++ {
			later[i].Key = 3
		}
		if name == "with no resume" {
			sentAt(1, 900)(later)
		}
		if got := r.play(later, 1); got != c.want {
			t.Errorf("%s: counted %v, want %v", name, got, c.want)
		}
	}
}

func TestAnOutageDoesNotConfuseTiers(t *testing.T) {
	running := []said{{0, 1, start, 0, 0, 0}, {1800, 1, periodic, 1000, 0, 0}}
	for name, c := range map[string]struct{ before, after []said }{
		"only a lost cluster heard the second": {nil, []said{{9000, 1, periodic, 20, 0, 0}, {9100, 1, periodic, 1100, 0, 0}, {9200, 1, stop, 1200, 0, 0}}},
		"the first seems silent": {
			[]said{{1900, 1, start, 0, 0, 0}, {3700, 1, periodic, 20, 0, 0}}, []said{{9000, 1, stop, 150, 0, 0}, {9000, 1, stop, 1200, 0, 0}},
		},
	} {
		for _, restored := range []bool{false, true} {
			r := newHistoryRig(t)
			got := r.play(requestsOf(transmission, append(running[:2:2], c.before...)...), -1)
			r.isDownUntil(c.after[0].atSec, restored)
			if got = got.plus(r.play(requestsOf(transmission, c.after...), 1)); got.uploaded != 1200 {
				t.Errorf("%s, restored %t: counted %d of 1200", name, restored, got.uploaded)
			}
		}
	}
}

// isDownUntil lets an outage pass, after which the shard may go on from a backup of its present state.
func (r *rig) isDownUntil(atSec int64, restored bool) {
	if restored {
		r.shard.NoteRestore()
	}
	r.restart()
	r.nowMs = epochMs + 1000*atSec - 1
	r.shard.Apply(fsm.Stamp{AtMs: r.nowMs}, torrent.Tick.Encode(&torrent.TickRequest{}), false)
}

func TestARefusedRequestThatComesAgainAfterAnOutageOpensNoRun(t *testing.T) {
	r := newHistoryRig(t)
	got := r.play(requestsOf(libtorrent, said{0, 1, start, 0, 0, 0}, said{1800, 1, periodic, 900, 0, 0}, said{5400, 1, periodic, 1100, 0, 0}), -1)
	r.isDownUntil(6000, false)
	if got = got.plus(r.play(after(requestsOf(libtorrent, said{6000, 1, periodic, 1000, 0, 0}, said{7200, 1, periodic, 1300, 0, 0}), sentAt(0, 3600)), -1)); got.uploaded != 1300 {
		t.Errorf("counted %d of 1300", got.uploaded)
	}
}

func TestASilentTransmissionKeepsItsLastBytes(t *testing.T) {
	const daySec = 86_400
	for name, history := range map[string][]said{
		"it stops under its next id": {{0, 1, start, 0, 0, 0}, {daySec, 2, stop, 30, 0, 0}},
		"it repeats its stopped":     {{0, 1, start, 0, 0, 0}, {900, 1, stop, 25, 0, 0}, {daySec, 2, stop, 30, 0, 0}},
	} {
		if got := newHistoryRig(t).play(requestsOf(transmission, history...), len(history)-1).uploaded; got != 30 {
			t.Errorf("%s: counted %d of 30", name, got)
		}
	}
}

var aShortRunAfterAStraggler = []said{
	{0, 1, start, 0, 0, 0}, {410, 1, stop, 100, 0, 0}, {420, 1, periodic, 50, 0, 0}, {430, 1, start, 0, 0, 0}, {500, 1, stop, 70, 0, 0},
}

// aRestartAfterAFlood ends with an announce of 54,321 bytes. It also returns the bytes of the run before.
func aRestartAfterAFlood(event model.Event) (requests []request, before int64) {
	const announces, last = 40_000, 1000 * 40_000 * 40_000
	history := []said{{0, 1, start, 0, 0, 0}}
	for n := int64(1); n < announces; n++ {
		history = append(history, said{0, 1, periodic, 1000 * n * n, 0, 0})
	}
	history = append(history, said{400, 1, stop, last, 0, 0}, said{800, 1, start, 0, 0, 0}, said{1600, 1, event, 54321, 0, 0})
	return requestsOf(libtorrent, history...), last
}

// regularReplaysOf has a copy of the start before an overtaken announce, and two copies of that an interval apart.
func regularReplaysOf(up int64) []said {
	return []said{
		{0, 1, start, 0, 0, 0}, {1800, 1, stop, 1010, 0, 0}, {1801, 1, start, 0, 0, 0},
		{1802, 1, periodic, up, 0, 0}, {3600, 1, periodic, up, 0, 0}, {5400, 1, periodic, up, 0, 0},
	}
}

func aCopiedStart() []request {
	requests := requestsOf(transmission, said{0, 1, start, 0, 0, 0}, said{0, 1, start, 0, 0, 0}, said{900, 1, stop, 100, 0, 0},
		said{905, 2, start, 0, 0, 0}, said{1230, 2, stop, 110, 0, 0})
	for i := range requests {
		requests[i].URL = 1
	}
	return requests
}

func TestDisturbedRunsWithoutTrackerIDs(t *testing.T) {
	flood, before := aRestartAfterAFlood(stop)
	gaps := numbered(said{0, 1, start, 0, 0, 0}, said{0, 1, stop, 1000, 0, 0}, said{0, 1, start, 0, 0, 0})
	for n := range int64(2000) {
		next := said{0, 1, periodic, n + 1, 0, 0}.request("")
		next.Seq = uint64(5 + 2*n)
		gaps = append(gaps, next)
	}
	for name, c := range map[string]struct {
		requests []request
		want     int64
	}{
		"a known client's short run follows a straggler": {after(requestsOf(libtorrent, aShortRunAfterAStraggler...), sentAt(2, 400)), 170},
		"a run after a flood stops":                      {flood, before + 54321},
		"a straggler from a run's end is replayed":       {after(requestsOf("", regularReplaysOf(1000)...), regularCopies...), 1010},
		"Transmission's start is copied":                 {aCopiedStart(), 210},
		"a stopped comes after thousands of gaps":        {slices.Concat(gaps[:1], gaps[2:], gaps[1:2]), 3000},
	} {
		r := newHistoryRig(t)
		r.requireTotal(name, r.play(c.requests, len(c.requests)-1), totals{uploaded: c.want}, map[string]int64{"Transmission's start is copied": 110})
	}
}

func TestAReplayedStartRevivesNoOldKey(t *testing.T) {
	requests := requestsOf(libtorrent, said{0, 1, start, 0, 0, 0}, said{400, 1, stop, 30, 0, 0}, said{800, 1, start, 0, 0, 0}, said{1200, 1, periodic, 50, 0, 0},
		said{2800, 1, stop, 120, 0, 0}, said{3200, 1, start, 0, 0, 0}, said{3600, 1, periodic, 10, 0, 0}, said{4000, 1, start, 0, 0, 0},
		said{4400, 1, periodic, 15, 0, 0}, said{4800, 1, periodic, 100, 0, 0}, said{5200, 1, stop, 20, 0, 0})
	for i, key := range []uint64{1, 1, 3, 3, 3, 5, 5, 1, 5, 3, 5} {
		requests[i].Key = key
	}
	after(requests, copyOf(0, 7), sentAt(9, 2000))
	if got := newHistoryRig(t).play(requests, len(requests)-1).uploaded; got != 170 {
		t.Errorf("counted %d of 170", got)
	}
}
