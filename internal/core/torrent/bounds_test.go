package torrent_test

import (
	_ "embed"
	"flag"
	"fmt"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/longtest"
)

// historyBounds has a line "TEST SEED: UPLOADED DOWNLOADED" for each default history that may be off by those bytes.
// They were measured, so they keep a total from getting worse and do not show that it is right.
//
//go:embed testdata/history-bounds.txt
var historyBounds string

// historyTwins has such lines for the losses that have a twin. Searching those again takes minutes, and needs -twins.
//
//go:embed testdata/history-twins.txt
var historyTwins string

var searchesTwins = flag.Bool("twins", false, "search a twin for each history of tiers that is too low")

func requireListedIfTwin(t *testing.T, seed uint64, hasTwin bool) {
	t.Helper()
	if key := boundKey(t, seed); hasTwin != strings.Contains(historyTwins, key) {
		t.Errorf("history-twins.txt is wrong about %sit has a twin: %t", key, hasTwin)
	}
}

func boundKey(t *testing.T, seed uint64) string { return fmt.Sprintf("%s %d: ", t.Name(), seed) }

// requireWithinBound requires that higher exceeds lower by no more than the seed's line allows, or not at all if it has none.
func requireWithinBound(t *testing.T, seed uint64, lower, higher totals) {
	t.Helper()
	if !higher.exceeds(lower) || isCampaign() {
		return
	}
	var bound totals
	key := boundKey(t, seed)
	if _, rest, found := strings.Cut(historyBounds+historyTwins, key); found {
		if _, err := fmt.Sscan(rest, &bound.uploaded, &bound.downloaded); err != nil {
			t.Fatal(err)
		}
	}
	if higher.exceeds(lower.plus(bound)) {
		t.Errorf("past its bound: %s%d %d", key, max(0, higher.uploaded-lower.uploaded), max(0, higher.downloaded-lower.downloaded))
	}
}

// isCampaign reports whether a flag has chosen other histories than those that have bounds.
func isCampaign() bool {
	for _, name := range []string{"histories", "history-announces", "history-seed", "history-level"} {
		if f := flag.Lookup(name); f.Value.String() != f.DefValue {
			return true
		}
	}
	return false
}

func TestGeneratedHistoriesAtLevel2(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, n := range networks {
		t.Run(n.name, func(t *testing.T) {
			t.Parallel()
			for seed := *historyFirst; seed < *historyFirst+uint64(*histories); seed++ {
				checkAtLevel2(t, clients[seed%uint64(len(clients))], n, seed, *historyLongest)
			}
		})
	}
}

// checkAtLevel2 requires an exact total if nothing is lost or delayed. Otherwise that counter can be too high, within a bound.
func checkAtLevel2(t *testing.T, h habits, n network, seed uint64, longest int) {
	t.Helper()
	g := generate(h, n, seed, longest)
	got := newSecondLevelRig(t).play(g.arrived, g.restartAt)
	if !n.orderly() {
		requireWithinBound(t, seed, g.most, got)
		return
	}
	high, low := got.exceeds(g.want) || got.snatches > int64(1+h.copies), g.want.exceeds(got) && !g.ambiguous
	if high || low {
		t.Errorf("seed %d, %s, at level 2: counted %v, want %v", seed, h.name, got, g.want)
	}
}

// checkFromLevel2 is for a history that level 2 counts rightly too.
func checkFromLevel2(t *testing.T, h habits, n network, seed uint64, longest int) {
	t.Helper()
	checkHistory(t, h, n, seed, longest)
	checkAtLevel2(t, h, n, seed, longest)
}
