package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// The oracle finds a twin for each history here, but none that a real client would play (journal/reviewed-twins.md).

func TestKnownBugLibtorrentLosesARunWhoseStartsGoUnanswered(t *testing.T) {
	t.Run("its second URL misses the pause", func(t *testing.T) {
		expectLoss(t, 181<<20, 172<<20, stepsOf(t, libtorrent, "0 a started 0, .1 b started 0, 2965 a stopped 172, 2968 a started 0, 3040 b started 9"))
	})
	t.Run("both of its addresses lose every reply of a run", func(t *testing.T) {
		const steps = "0 a started 0, 1360 a stopped 200 lost, 1363 a started 0 lost, 1380 a started 13 lost, 1435 a started 56 lost, 4721 a started 0, 4785 a stopped 35"
		expectLoss(t, 291<<20, 235<<20, fromTwoAddresses(stepsOf(t, libtorrent, steps), 30))
	})
	t.Run("it resumes twice at its backup URL", func(t *testing.T) {
		expectLoss(t, 800<<20, 600<<20, stepsOf(t, libtorrent, "0 a started 0, 1800 a - 100, 1830 b started 0, 3630 a started 200, 4000 b started 0, 5800 a started 500"))
	})
}

func TestKnownBugTransmissionLosesAShortRunAtABackupURL(t *testing.T) {
	t.Run("its start is lost", func(t *testing.T) {
		expectLoss(t, 140<<20, 100<<20, stepsOf(t, transmission4, "0 a started 0, 10 a stopped 100, 60 b stopped 40"))
	})
	t.Run("a tier has been removed", func(t *testing.T) {
		const steps = "0 c started 0, .1 a started 0, edit, 20 a stopped 20, 24 a started 0, "
		expectLoss(t, 70<<20, 50<<20, stepsOf(t, transmission4, steps+"51 b stopped 50"))
		expectLoss(t, 70<<20, 50<<20, stepsOf(t, transmission4, steps+"45 b stopped 50"))
	})
	t.Run("the next run ends at the first URL", func(t *testing.T) { expectLoss(t, 700, 675, aShortRunAtABackupURL()) })
	t.Run("its left shows both runs", func(t *testing.T) {
		requests := asLeecher(stepsOf(t, transmission4, "0 a started 0, 900 a stopped 100, 905 a started 0, 1230 b stopped 130"), 900, 800, 800, 668)
		got := newRig(t, usualIntervalMs).play(requests, len(requests)-1).downloaded >> 20
		knownbug.Expect(t, got, knownbug.Bound[int64]{Right: 230, Worst: 130}, "counted %d MiB of 230", got)
	})
}

// Each request has a name of its own, so it has no id either. The second run's start has come back with one.
func TestKnownBugAProxyThatChangesHostAndDropsIDsLosesBytes(t *testing.T) {
	requests := stepsOf(t, transmission4, "0 a started 0, 900 a stopped 100, 1000 a started 0, edit, 1900 a stopped 180, edit, 2000 a started 0, edit, 2900 a stopped 300")
	expectLoss(t, 580<<20, 300<<20, requests)
	for i := range requests {
		requests[i].URL = uint32(i + 1)
	}
	expectLoss(t, 580<<20, 300<<20, requests)
}
