package backtest

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/knownbug"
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
		"hybrid-under-both-hashes":      {1000 * mB, 0},
	} {
		got := run(t, load(t, "testdata/totals/"+name+".jsonl"), Options{WindowMs: 1800_000, IntervalMs: 1800_000})[0]
		if got.Claimed != want.claimed || got.Downloaded != want.downloaded || got.Standing != judge.Good {
			t.Errorf("%s: member 1 ends as %+v, want %+v", name, got, want)
		}
	}
}

// They break the axiom that an identity has one counter. Level 3 counts both.
func TestKnownBugTwoMachinesUnderOnePeerIDLoseBytesInABacktest(t *testing.T) {
	got := run(t, load(t, "testdata/totals/two-machines-one-peer-id.jsonl"), Options{WindowMs: 1800_000, IntervalMs: 1800_000})[0]
	if got.Claimed > 3500e6 || got.Downloaded != 0 || got.Standing != judge.Good {
		t.Errorf("member 1 ends as %+v", got)
	}
	knownbug.Expect(t, got.Claimed, knownbug.Bound[int64]{Right: 3500e6, Worst: 3250e6}, "counted %d of 3,500 MB", got.Claimed)
}
