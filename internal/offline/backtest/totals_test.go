package backtest

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/judge"
)

// Each trace follows a habit of real clients that feature level 1 counted wrongly.
func TestTotalsOfUnusualClients(t *testing.T) {
	const mB = 1_000_000
	for name, want := range map[string]struct{ claimed, downloaded int64 }{
		"two-keys-fast-download":        {500 * mB, 1000 * mB},
		"two-keys-second-starts-late":   {1000 * mB, 0},
		"partial-seed-resumes":          {900 * mB, 0},
		"downloaded-is-what-is-on-disk": {1250 * mB, 0},
		"two-machines-one-key":          {0, 0},
		"two-machines-one-peer-id":      {3500 * mB, 0},
		"hybrid-under-both-hashes":      {1000 * mB, 0},
	} {
		got := run(t, load(t, "testdata/totals/"+name+".jsonl"), Options{WindowMs: 1800_000, IntervalMs: 1800_000})[0]
		if got.Claimed != want.claimed || got.Downloaded != want.downloaded || got.Standing != judge.Good {
			t.Errorf("%s: member 1 ends as %+v, want %+v", name, got, want)
		}
	}
}

// Each step has a second, a port, an event, uploaded, downloaded and left.
func TestWhatOnlyTheWholeLogShows(t *testing.T) {
	for name, c := range map[string]struct {
		steps    string
		uploaded int64
	}{
		"a retry overtakes a leecher's first start": {"0 1 started 60 900 100, 120 1 started 0 0 1000, 1800 1 - 70 1000 0", 70},
		"an announce overtakes it":                  {"0 1 - 60 900 100, 120 1 started 0 0 1000, 1800 1 - 70 1000 0", 70},
		// These two are twins. The second seeder had moved 60 bytes before the log began.
		"an announce overtakes a seeder's first start": {"0 1 - 60 0 0, 120 1 started 0 0 0", 0},
		"a seeder resumes, and its stopped is lost":    {"0 1 - 60 0 0, 120 1 started 0 0 0, 1920 1 - 5 0 0", 5},
		"a leecher loses data in a pause":              {"0 1 - 60 900 100, 9 1 stopped 60 900 100, 120 1 started 0 0 1000", 0},
		"the first machine stops before the second": {
			"0 1 started 0 0 0, 1800 1 - 50 0 0, 2000 2 started 0 0 0, 3600 1 - 60 0 0, 3800 2 - 200 0 0, 4000 1 stopped 70 0 0, 5600 2 - 300 0 0", 370},
		"a client restarts at another port, and an old request is replayed": {
			"0 1 started 0 0 0, 1800 1 - 50 0 0, 2400 2 started 0 0 0, 4200 2 - 20 0 0, 4300 1 - 50 0 0, 6000 2 - 30 0 0", 80},
		"the start at a client's second port is slow": {
			"0 1 started 0 0 0, 30 1 - 50 0 0, 40 2 started 0 0 0, 1830 1 - 500 0 0, 1840 2 - 505 0 0, 3000 1 stopped 900 0 0, 3000 2 stopped 900 0 0", 900},
		"it is so slow that it is sent again": {
			"0 1 started 0 0 0, 30 1 - 50 0 0, 80 2 started 55 0 0, 200 2 started 0 0 0, 1830 1 - 500 0 0, 1880 2 - 505 0 0", 505},
		"a start at one of a client's two ports is replayed": {
			"0 1 started 0 0 0, 0 2 started 0 0 0, 1800 1 - 50 0 0, 1800 2 - 50 0 0, 2400 2 started 0 0 0, 3600 1 - 60 0 0, 3600 2 - 60 0 0", 60},
	} {
		hash := strings.Repeat("ab", 20)
		text := fmt.Appendf(nil, `{"type":"member","id":1,"passkey":%q}`+"\n"+`{"type":"torrent","info_hash":%q,"size":1000,"piece_length":16384}`+"\n", hash[:32], hash)
		for step := range strings.SplitSeq(c.steps, ", ") {
			f := strings.Fields(step)
			text = fmt.Appendf(text, `{"type":"announce","at":17990%05s000,"member":1,"info_hash":%q,"peer_id":"%x","key":"%s","ip":"192.0.2.%[4]s","port":688%[4]s,`+
				`"event":%q,"uploaded":%s,"downloaded":%s,"left":%s}`+"\n", f[0], hash, "-qB4520-000000000001", f[1], strings.Trim(f[2], "-"), f[3], f[4], f[5])
		}
		results, err := Run(t.Context(), bytes.NewReader(text), Options{WindowMs: 1800_000, IntervalMs: 1800_000})
		if err != nil || results[0].Claimed != c.uploaded {
			t.Errorf("%s: %+v and %v, want %d bytes", name, results, err, c.uploaded)
		}
	}
}
