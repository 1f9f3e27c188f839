package backtest

import (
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
		"two-machines-one-peer-id":      {3250 * mB, 0}, // of 3,500, since it breaks the axiom that an identity has one counter
		"hybrid-under-both-hashes":      {1000 * mB, 0},
	} {
		got := run(t, load(t, "testdata/totals/"+name+".jsonl"), Options{WindowMs: 1800_000, IntervalMs: 1800_000})[0]
		if got.Claimed != want.claimed || got.Downloaded != want.downloaded || got.Standing != judge.Good {
			t.Errorf("%s: member 1 ends as %+v, want %+v", name, got, want)
		}
	}
}
