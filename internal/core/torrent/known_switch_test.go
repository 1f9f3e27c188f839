package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// Level 2 has read all of a Transmission's tiers as one, so its counters are no base. Either level alone is exact.
func TestKnownBugAResumedTransmissionLosesARiseAtTheSwitch(t *testing.T) {
	requests := echoed(transmission4, said{0, 1, start, 0, 0, 0}, said{900, 1, stop, 100, 0, 0}, said{1500, 1, start, 0, 0, 0},
		said{3300, 1, periodic, 20, 0, 0}, said{5100, 1, periodic, 50, 0, 0}, said{6900, 1, periodic, 60, 0, 0})
	got := countAcrossLevel4(t, model.Level2, requests, 4).uploaded
	knownbug.Expect(t, got, knownbug.Bound[int64]{Right: 160, Worst: 130}, "counted %d of 160", got)
}
