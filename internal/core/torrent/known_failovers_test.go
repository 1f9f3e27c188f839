package torrent_test

import (
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// The oracle finds a twin for each history here, but none that a real client would play (journal/reviewed-twins.md).

// expectLossWithTwin still requires the oracle's twin, and of Transmission a course of its announcer.
func expectLossWithTwin(t *testing.T, uploaded, worst int64, requests []request) {
	t.Helper()
	expectLoss(t, uploaded, worst, requests)
	requireTwin(t, uploaded, newRig(t, usualIntervalMs).play(requests, -1).uploaded, requests)
}

func TestKnownBugLibtorrentLosesARunWhoseStartsGoUnanswered(t *testing.T) {
	t.Run("its second URL misses the pause", func(t *testing.T) {
		expectLossWithTwin(t, 181<<20, 172<<20, stepsOf(t, libtorrent, "0 a started 0, .1 b started 0, 2965 a stopped 172, 2968 a started 0, 3040 b started 9"))
	})
	t.Run("both of its addresses lose every reply of a run", func(t *testing.T) {
		const steps = "0 a started 0, 1360 a stopped 200 lost, 1363 a started 0 lost, 1380 a started 13 lost, 1435 a started 56 lost, 4721 a started 0, 4785 a stopped 35"
		expectLossWithTwin(t, 291<<20, 235<<20, fromTwoAddresses(stepsOf(t, libtorrent, steps), 30))
	})
	t.Run("it resumes twice at its backup URL", func(t *testing.T) {
		expectLossWithTwin(t, 800<<20, 700<<20, stepsOf(t, libtorrent, "0 a started 0, 1800 a - 100, 1830 b started 0, 3630 a started 200, 4000 b started 0, 5800 a started 500"))
	})
}

func TestKnownBugTransmissionLosesAShortRunAtABackupURL(t *testing.T) {
	t.Run("its start is lost", func(t *testing.T) {
		expectLossWithTwin(t, 140<<20, 100<<20, stepsOf(t, transmission4, "0 a started 0, 10 a stopped 100, 60 b stopped 40"))
	})
	t.Run("a tier has been removed", func(t *testing.T) {
		const steps = "0 c started 0, .1 a started 0, edit, 20 a stopped 20, 24 a started 0, "
		expectLossWithTwin(t, 70<<20, 50<<20, stepsOf(t, transmission4, steps+"51 b stopped 50"))
		expectLossWithTwin(t, 70<<20, 50<<20, stepsOf(t, transmission4, steps+"45 b stopped 50"))
	})
	t.Run("the next run ends at the first URL", func(t *testing.T) {
		expectLoss(t, 700, 675, aShortRunAtABackupURL())
		r := newRig(t, usualIntervalMs)
		r.requireExactOrTwin(r.play(aShortRunAtABackupURL(), -1), totals{uploaded: 700})
	})
	t.Run("its left shows both runs", func(t *testing.T) {
		requests := asLeecher(stepsOf(t, transmission4, "0 a started 0, 900 a stopped 100, 905 a started 0, 1230 b stopped 130"), 900, 800, 800, 668)
		r := newRig(t, usualIntervalMs)
		got := r.play(requests, len(requests)-1)
		r.requireExactOrTwin(got, totals{downloaded: 230 << 20})
		knownbug.Expect(t, got.downloaded, knownbug.Bound[int64]{Right: 230 << 20, Worst: 130 << 20}, "counted %v", got)
	})
}

// Each request has a name of its own, so it has no id either. The second run's start has come back with one.
func TestKnownBugAProxyThatChangesHostAndDropsIDsLosesBytes(t *testing.T) {
	requests := stepsOf(t, transmission4, "0 a started 0, 900 a stopped 100, 1000 a started 0, edit, 1900 a stopped 180, edit, 2000 a started 0, edit, 2900 a stopped 300")
	// In the twin two further tiers have been down since the launch, and the proxy hides their names.
	twin := slices.Clone(requests)
	twin[3].URL, twin[4].URL, twin[5].URL = 2, 2, 3
	for range 2 {
		expectLoss(t, 580<<20, 300<<20, requests)
		r := newRig(t, usualIntervalMs)
		got := r.play(requests, len(requests)-1)
		r.requireExactOrTwin(got, totals{uploaded: 580 << 20})
		r.requireCourse(twin, got.uploaded)
		for i := range requests {
			requests[i].URL = uint32(i + 1)
		}
	}
}
