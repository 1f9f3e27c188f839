package torrent_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// retriedRun is one run of a deaf client. After its start, a third of its requests are late by up to ten intervals, and some come twice.
func retriedRun(random *rand.Rand, prefix string, intervalMs int64) (arrived []request, uploaded int64) {
	var nowMs int64
	for last, i := 2+random.IntN(12), 0; i <= last; i++ {
		event := periodic
		switch {
		case i == 0:
			event = start
		case i == last && random.IntN(2) == 0:
			event = stop
		}
		if nowMs += intervalMs; i > 0 {
			uploaded += 1 + random.Int64N(1<<28)
		}
		q := said{0, 1, event, uploaded, 0, 0}.request(prefix)
		q.atMs, q.sentAtMs, q.serial = nowMs, nowMs, i
		if i > 0 && random.IntN(3) == 0 {
			q.atMs, q.replyLost = q.atMs+1+random.Int64N(10*intervalMs), true
		}
		if arrived = append(arrived, q); i > 0 && random.IntN(5) == 0 {
			q.atMs, q.again = q.atMs+1+random.Int64N(10*intervalMs), true
			arrived = append(arrived, q)
		}
	}
	slices.SortStableFunc(arrived, byTime)
	return arrived, uploaded
}

func TestOneRunIsExactHoweverLateItsAnnouncesAre(t *testing.T) {
	t.Parallel()
	for _, prefix := range []string{libtorrent, transmission, transmission4, "-lt0D80-", "-UT3550-"} {
		for _, intervalMs := range []int64{10_000, 300_000, usualIntervalMs} {
			for seed := range uint64(60) {
				arrived, want := retriedRun(rand.New(rand.NewPCG(seed, 21)), prefix, intervalMs)
				for i := range arrived {
					arrived[i].Unread = seed%3 == 0 // as behind a mirror
				}
				if got := newRig(t, intervalMs).play(arrived, len(arrived)/2).uploaded; got != want {
					t.Errorf("%s at %d ms, seed %d: counted %d of %d", prefix, intervalMs, seed, got, want)
				}
			}
		}
	}
}

func TestADeafClientThatResumesJustBeforeTheSwitchToLevel5LosesNothing(t *testing.T) {
	requests := requestsOf("-UT3550-", said{0, 1, start, 0, 0, 0}, said{20, 1, stop, 500, 0, 0}, said{40, 1, start, 0, 0, 0}, said{60, 1, stop, 100, 0, 0})
	r := newRigAt(t, model.Level4, 10_000)
	got := r.play(requests[:3], -1).uploaded
	r.policy.Raise(model.Level5)
	r.raiseToLevel4() // it sends the policy
	if got += r.play(requests[3:], -1).uploaded; got != 600 {
		t.Errorf("counted %d of 600", got)
	}
}

func expectExcess(t *testing.T, intervalMs, uploaded, worst int64, requests []request) {
	t.Helper()
	got := newRig(t, intervalMs).play(requests, -1).uploaded
	knownbug.Expect(t, got, knownbug.Bound[int64]{Right: uploaded, Worst: worst}, "counted %d of %d", got, uploaded)
}

func TestKnownBugALateRequestAroundAStartCountsTooMuch(t *testing.T) {
	// The first run's only announce comes in the second run.
	expectExcess(t, 10_000, 298, 533, requestsOf(libtorrent, said{0, 1, start, 0, 0, 0}, said{20, 1, stop, 270, 0, 0},
		said{25, 1, start, 0, 0, 0}, said{30, 1, periodic, 263, 0, 0}, said{35, 1, periodic, 20, 0, 0}, said{45, 1, periodic, 28, 0, 0}))
	// The only start comes late.
	expectExcess(t, 10_000, 300, 400, requestsOf(libtorrent,
		said{10, 1, periodic, 100, 0, 0}, said{20, 1, periodic, 200, 0, 0}, said{25, 1, start, 0, 0, 0}, said{30, 1, periodic, 300, 0, 0}))
}

// Blocks that were under way still move, and the backup URL gets a second stopped.
func TestAGracefulPauseCountsARunOnce(t *testing.T) {
	requireCount(t, 700<<20, stepsOf(t, libtorrent, "0 b started 0, 1800 a started 100, 2000 a stopped 640, 2030 b stopped 700"))
}
