package torrent_test

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

func (r *rig) listedPeersOf(hash model.InfoHash) torrent.PeersPage {
	return call(r, torrent.Peers, torrent.PeersRequest{InfoHash: &hash})
}

func TestARecheckChangesWhatAPeerLacks(t *testing.T) {
	for name, c := range map[string]struct {
		history                   []said
		left, seededSec, snatches int64
	}{
		"the file is put in place": {[]said{
			{0, 1, start, 0, 0, 1000}, {900, 1, stop, 0, 40, 960}, {1000, 1, start, 0, 0, 0}, {2800, 1, periodic, 0, 0, 0}, {4600, 1, periodic, 0, 0, 0},
		}, 0, 3600, 1},
		"the data is lost, and fetched again": {[]said{
			{0, 1, start, 0, 0, 0}, {900, 1, stop, 10, 0, 0}, {1000, 1, start, 0, 0, 1000}, {2000, 1, completed, 0, 1000, 0},
		}, 0, 900, 1},
		"the data is lost, and not wanted": {[]said{
			{0, 1, start, 0, 0, 0}, {900, 1, stop, 10, 0, 0}, {1000, 1, start, 0, 0, 1000}, {1001, 1, paused, 0, 0, 1000}, {2800, 1, paused, 0, 0, 1000},
		}, 1000, 900, 0},
		"the data is lost and found": {[]said{
			{0, 1, start, 0, 0, 0}, {900, 1, stop, 0, 0, 0}, {1000, 1, start, 0, 0, 1000}, {1100, 1, stop, 0, 0, 1000},
			{1200, 1, start, 0, 0, 0}, {3000, 1, periodic, 0, 0, 0},
		}, 0, 2700, 0},
		"a replay of the first start": {[]said{
			{0, 1, start, 0, 0, 1000}, {900, 1, completed, 0, 1000, 0}, {2700, 1, periodic, 5, 1000, 0}, {2800, 1, start, 0, 0, 1000},
			{2801, 1, periodic, 5, 1000, 0},
		}, 0, 1900, 1},
	} {
		r := newHistoryRig(t)
		snatches := r.play(requestsOf("", c.history...), len(c.history)-1).snatches
		peers := r.listedPeersOf(hashOf(1)).Peers
		call(r, torrent.Unlist, model.Unlistings{{Number: 1, Member: 1}}) // which books the seeding time
		seededMs := r.listedPeersOf(hashOf(1)).SeededMs
		if len(peers) != 1 || peers[0].Left != c.left || seededMs != 1000*c.seededSec || snatches != c.snatches {
			t.Errorf("%s: %d snatches, %d ms of seeding, and %+v", name, snatches, seededMs, peers)
		}
	}
}

func TestAnIdlePeerIsHeardThoughItsDownloadedHasDipped(t *testing.T) {
	r := newHistoryRig(t)
	requests := requestsOf("", said{0, 1, start, 0, 0, 1000}, said{1800, 1, periodic, 0, 1020, 30}, said{1810, 1, completed, 0, 1000, 0},
		said{3600, 1, periodic, 0, 1000, 0}, said{5400, 1, periodic, 0, 1000, 0})
	r.play(requests[:4], -1)
	call(r, torrent.Unlist, model.Unlistings{{Number: 1, Member: 1}})
	requests[4].Addr = netip.MustParseAddrPort("198.60.0.1:6881")
	r.play(requests[4:], 0)
	if peers := r.listedPeersOf(hashOf(1)).Peers; len(peers) != 1 || peers[0].Addrs[0] != requests[4].Addr {
		t.Errorf("listed: %+v", peers)
	}
}

func TestHeldBytesCountOnceTheirPeerIdlesAtThem(t *testing.T) {
	held := []said{{0, 1, start, 0, 0, 0}, {900, 1, stop, 100, 0, 0}, {901, 1, start, 0, 0, 0}, {1000, 1, periodic, 30, 0, 0}}
	for name, c := range map[string]struct {
		later []said
		want  int64
	}{
		"it idles":                      {[]said{{2800, 1, periodic, 30, 0, 0}, {4600, 1, periodic, 30, 0, 0}, {6400, 1, periodic, 30, 0, 0}}, 130},
		"a straggler is replayed":       {[]said{{2800, 1, periodic, 30, 0, 0}, {2801, 1, periodic, 30, 0, 0}}, 100},
		"it is replayed in an idle run": {[]said{{2000, 1, periodic, 30, 0, 0}, {2700, 1, periodic, 0, 0, 0}, {3000, 1, periodic, 30, 0, 0}}, 100},
	} {
		r := newHistoryRig(t)
		requests := requestsOf("", slices.Concat(held, c.later)...)
		for i := len(held) - 1; c.want == 100 && i < len(requests); i++ {
			if requests[i].Uploaded == 30 { // it is of the first run, and the later ones are its copies
				sentAt(i, 800)(requests)
			}
		}
		if got := r.play(requests, len(held)+1).uploaded; got != c.want {
			t.Errorf("%s: counted %d, want %d", name, got, c.want)
		}
	}
}

func TestALateCopyListsNoPeerThatHasStopped(t *testing.T) {
	first, busy, last := said{0, 1, start, 0, 0, 1000}, said{60, 1, periodic, 0, 50, 950}, said{61, 1, stop, 0, 50, 950}
	idle := []said{{0, 1, start, 0, 0, 0}, {1800, 1, periodic, 0, 0, 0}, {1801, 1, stop, 0, 0, 0}}
	for name, c := range map[string]struct {
		before, late []said
		listed       int
	}{
		"a second copy":              {[]said{first, busy, last}, []said{{63, 1, periodic, 0, 50, 950}}, 0},
		"a first copy":               {[]said{first, last}, []said{{63, 1, periodic, 0, 50, 950}}, 0},
		"an earlier announce":        {[]said{first, last}, []said{{63, 1, periodic, 0, 20, 980}}, 0},
		"a copy of the start":        {[]said{first, last}, []said{{63, 1, start, 0, 0, 1000}}, 0},
		"it is added again":          {[]said{first, last}, []said{{63, 1, start, 0, 0, 1000}}, 1},
		"an idle seeder's":           {idle, []said{{1803, 1, periodic, 0, 0, 0}}, 0},
		"a resume":                   {[]said{first, last}, []said{{63, 1, start, 0, 0, 950}}, 1},
		"an idle seeder's resume":    {idle, []said{{1803, 1, start, 0, 0, 0}}, 1},
		"the start was before it":    {idle, []said{{3600, 1, periodic, 0, 0, 0}}, 1},
		"a copy after a second stop": {idle, []said{{1900, 1, start, 0, 0, 0}, {1950, 1, stop, 0, 0, 0}, {1952, 1, periodic, 0, 0, 0}}, 0},
	} {
		r := newHistoryRig(t)
		r.play(requestsOf("", c.before...), -1)
		late := requestsOf("", c.late...)
		late[0].replyLost = name == "a copy of the start" // only that tells it from the next case
		r.play(late, 0)
		if peers := r.listedPeersOf(hashOf(1)).Peers; len(peers) != c.listed {
			t.Errorf("%s: %d peers are listed, want %d", name, len(peers), c.listed)
		}
	}
}

func TestReplaysOfAnOvertakenAnnounceOpenNoRun(t *testing.T) {
	history := requestsOf("", said{0, 1, start, 0, 0, 0}, said{1800, 1, stop, 1010, 0, 0}, said{1801, 1, periodic, 1000, 0, 0},
		said{1900, 1, start, 0, 0, 0}, said{3700, 1, periodic, 1000, 0, 0}, said{5500, 1, periodic, 1000, 0, 0})
	if got := newHistoryRig(t).play(after(history, sentAt(2, 1700), copyOf(2, 4, 5)), 4).uploaded; got != 1010 {
		t.Errorf("counted %d of 1010", got)
	}
}
