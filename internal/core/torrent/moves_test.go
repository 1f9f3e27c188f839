package torrent_test

import (
	"net/netip"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

func TestOneClientThatMovesLosesNoByte(t *testing.T) {
	endpoints := map[rune]string{'A': "198.50.0.1:6881", 'B': "198.60.0.1:6881", 'p': "198.50.0.1:7777", 'V': "198.60.0.1:7777"}
	afterALostStopped := []said{
		{0, 1, start, 0, 0, 0}, {1800, 1, periodic, 1000, 0, 0}, {3600, 1, start, 0, 0, 0}, {5400, 1, periodic, 200, 0, 0},
		{7200, 1, periodic, 300, 0, 0}, {9000, 1, periodic, 400, 0, 0}, {9900, 1, stop, 800, 0, 0},
	}
	for name, c := range map[string]struct {
		from    string
		keys    []uint64
		history []said
		want    totals
	}{
		"its port is mapped anew": {"AApp", nil, []said{
			{0, 1, start, 0, 0, 0}, {1800, 1, periodic, 4, 0, 0}, {3600, 1, periodic, 1000, 0, 0}, {3700, 1, stop, 1001, 0, 0},
		}, totals{uploaded: 1001}},
		"it moves after resuming":              {"AAABBBB", nil, afterALostStopped, totals{uploaded: 1800}},
		"it resumes elsewhere, and comes back": {"AABBAAA", nil, afterALostStopped, totals{uploaded: 1800}},
		"it moves, is paused and is resumed": {"AAVVVVV", nil, []said{
			{0, 1, start, 0, 0, 0}, {1800, 1, periodic, 4, 0, 0}, {3600, 1, periodic, 1004, 0, 0}, {3700, 1, stop, 1005, 0, 0},
			{4200, 1, start, 0, 0, 0}, {5000, 1, periodic, 10, 0, 0}, {6800, 1, stop, 30, 0, 0},
		}, totals{uploaded: 1035}},
		"it stops elsewhere with no upload": {"AAAB", nil, []said{
			{0, 1, start, 0, 0, 4096}, {1500, 1, stop, 50, 0, 4096}, {3000, 1, start, 0, 0, 4096}, {4500, 1, stop, 0, 1095, 3001},
		}, totals{uploaded: 50, downloaded: 1095}},
		"it ends an idle run elsewhere": {"AAABBA", []uint64{1, 1, 3, 3, 5, 5}, []said{
			{0, 1, start, 0, 0, 0}, {1500, 1, stop, 525, 0, 0}, {3000, 1, start, 0, 0, 0}, {4500, 1, stop, 0, 0, 0},
			{6000, 1, start, 0, 0, 0}, {7500, 1, stop, 472, 0, 0},
		}, totals{uploaded: 997}},
	} {
		requests := requestsOf(libtorrent, c.history...)
		for i, place := range c.from {
			if requests[i].Addr = netip.MustParseAddrPort(endpoints[place]); c.keys != nil {
				requests[i].Key = c.keys[i]
			}
		}
		if got := newHistoryRig(t).play(requests, len(requests)-1); got != c.want {
			t.Errorf("%s: counted %v, want %v", name, got, c.want)
		}
	}
}

func TestAnImportedPeerMayResumeAtOnce(t *testing.T) {
	r := newHistoryRig(t)
	call(r, torrent.ImportPeers, torrent.Announces{said{0, 1, periodic, 1000, 0, 0}.request(libtorrent).Announce})
	history := requestsOf(libtorrent, said{20, 1, start, 3, 0, 0}, said{1820, 1, periodic, 25, 0, 0})
	if got := r.play(history, 1).uploaded; got != 25 {
		t.Errorf("counted %d of 25", got)
	}
}

// In each history 1000 bytes move just after second 1800.
func TestAClaimSpansTheTimeInWhichItsBytesMoved(t *testing.T) {
	before := []said{{0, 1, start, 0, 0, 0}, {1800, 1, periodic, 4, 0, 0}}
	restart := requestsOf("", said{3600, 1, start, 0, 0, 0}, said{3601, 1, stop, 1004, 0, 0})
	restart[0].Key = 3
	moved := requestsOf("", said{3600, 1, periodic, 1004, 0, 0}, said{5400, 1, periodic, 1005, 0, 0})
	moved[0].Addr, moved[1].Addr = netip.MustParseAddrPort("198.60.0.1:7777"), netip.MustParseAddrPort("198.60.0.1:7777")
	for name, later := range map[string][]request{
		"after a late copy":    requestsOf("", said{3300, 1, periodic, 4, 0, 0}, said{3600, 1, periodic, 1004, 0, 0}),
		"an overtaken stopped": restart,
		"after a move":         moved,
	} {
		r := newHistoryRig(t)
		r.play(append(requestsOf("", before...), later...), -1)
		r.pass(10 * usualIntervalMs)
		var fromMs []int64
		for _, in := range r.finalize() {
			for _, claim := range in.Claims {
				if claim.Uploaded >= 1000 {
					fromMs = append(fromMs, claim.FromMs-epochMs)
				}
			}
		}
		if len(fromMs) != 1 || fromMs[0] > 1800_000 || fromMs[0] < 1800_000-usualIntervalMs/2 {
			t.Errorf("%s: the claim begins at %v ms", name, fromMs)
		}
	}
}

// The scanner has the URLs of the old tracker's time, which this one has never seen.
func TestAScannersReplaysFromBeforeAnImportAddNothing(t *testing.T) {
	r := newHistoryRig(t)
	call(r, torrent.ImportPeers, torrent.Announces{said{0, 1, periodic, 1000, 0, 0}.request(libtorrent).Announce})
	history := requestsOf(libtorrent, said{600, 1, periodic, 1010, 0, 0}, said{1000, 1, start, 0, 0, 0}, said{1400, 1, periodic, 300, 0, 0},
		said{1800, 1, periodic, 700, 0, 0}, said{2400, 1, periodic, 1014, 0, 0})
	for i := 1; i <= 3; i++ {
		history[i].Addr, history[i].scanned = addrOf(7), true
	}
	if got := r.play(history, 3).uploaded; got != 14 {
		t.Errorf("counted %d of 14", got)
	}
}
