package torrent_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// runsUnderFreshKeys are a script's, which downloads anew in each, sends to any node, and has old requests replayed.
func runsUnderFreshKeys(random *rand.Rand, crashes, severalKeys bool) (arrived []request) {
	var nowMs int64
	paceMs := []int64{5, 300, 3000}[random.IntN(3)]
	for run, runs := 1, 2+random.IntN(13); run <= runs; run++ {
		var up, down int64
		var used [2]bool
		for i, last := 0, 1+random.IntN(4); i <= last; i++ {
			event := start
			if i > 0 {
				event, up, down = periodic, up+1+random.Int64N(8<<20), down+1+random.Int64N(8<<20)
			}
			if i == last && (!crashes || random.IntN(2) == 0) {
				event = stop
			}
			nowMs += 1 + random.Int64N(paceMs)
			q := said{0, 1, event, up, down, terms.Size - down}.request("")
			q.atMs, q.sentAtMs, q.run, q.up, q.down, q.Key, q.URL = nowMs, nowMs, run, up, down, uint64(run), 1+random.Uint32N(3)
			arrived = append(arrived, q)
			for k := 0; severalKeys && k < len(used); k++ {
				if further := q; used[k] || random.IntN(2) == 0 {
					if further.Key += uint64(100 * (k + 1)); !used[k] && event == periodic {
						further.Event = start
					}
					arrived, used[k] = append(arrived, further), true
				}
			}
			if random.IntN(4) == 0 {
				q = arrived[random.IntN(len(arrived))]
				q.atMs, q.again, q.URL = nowMs, true, 1+random.Uint32N(3)
				arrived = append(arrived, q)
			}
		}
	}
	return arrived
}

// looksLikeOneRun reports whether the only restart has no stopped and no fall of upload, as a second URL's late start has none.
func looksLikeOneRun(arrived []request) bool {
	first := slices.IndexFunc(arrived, func(q request) bool { return q.run == 2 && q.up > 0 })
	shown := slices.ContainsFunc(arrived, func(q request) bool { return q.run == 1 && q.Event == stop || q.run > 2 })
	return !shown && arrived[first].up >= reportedByRun(arrived)[1].uploaded
}

func TestRunsUnderFreshKeysAreExactBesideReplays(t *testing.T) {
	t.Parallel()
	for seed := *historyFirst; seed < *historyFirst+uint64(*retriedHistories); seed++ {
		arrived := runsUnderFreshKeys(rand.New(rand.NewPCG(seed, 50)), seed%2 == 0, seed%4 < 2)
		if got, want := newRig(t, 2000).playToTheEnd(arrived, len(arrived)/2), reported(arrived); got.exceeds(want) || got != want && !looksLikeOneRun(arrived) {
			t.Errorf("seed %d: counted %v of %v", seed, got, want)
		}
	}
}

// In each, the first run crashes at one URL and the second begins at another. Only later is a key heard at two.
func TestACrashBetweenTwoURLsLosesNoRunUnderFreshKeys(t *testing.T) {
	for _, seed := range []uint64{4164, 5144} {
		if lost := lostUnderFreshKeys(t, seed); lost != 0 {
			t.Errorf("seed %d has lost %d bytes", seed, lost)
		}
	}
}

// Its second run stops with less than a further key has started with, as does the late stopped of a client that keeps its totals.
func TestKnownBugACrashBetweenTwoURLsLosesARunUnderFreshKeys(t *testing.T) {
	lost := lostUnderFreshKeys(t, 15932)
	knownbug.Expect(t, lost, knownbug.Bound[int64]{Right: 0, Worst: 4_046_654}, "lost %d bytes", lost)
}

func lostUnderFreshKeys(t *testing.T, seed uint64) int64 {
	arrived := runsUnderFreshKeys(rand.New(rand.NewPCG(seed, 50)), true, true)
	return reported(arrived).uploaded - newRig(t, 2000).playToTheEnd(arrived, len(arrived)/2).uploaded
}
