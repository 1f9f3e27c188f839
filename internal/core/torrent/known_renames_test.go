package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

func TestKnownBugALateCopyEndsTheRisesOfAClientWithAPeerIDForEachAnnounce(t *testing.T) {
	requests := after(requestsOf("-UT3550-", said{0, 1, start, 0, 0, 0}, said{1800, 2, periodic, 100, 0, 0}, said{3600, 3, periodic, 300, 0, 0},
		said{5400, 4, periodic, 600, 0, 0}, said{6100, 3, periodic, 300, 0, 0}, said{7200, 5, periodic, 900, 0, 0}, said{7700, 6, stop, 1300, 0, 0}), copyOf(2, 4))
	got := newRig(t, usualIntervalMs).playToTheEnd(requests, -1).uploaded
	knownbug.Expect(t, got, knownbug.Bound[int64]{Right: 1300, Worst: 600}, "counted %d of 1300", got)
}
