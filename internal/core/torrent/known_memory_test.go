package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// Refusing a known peer would lose its bytes, and nothing moves open windows to the disk.
func TestKnownBugClaimsGrowPastTheBudgetWhileWindowsWait(t *testing.T) {
	r, a := newRig(t, usualIntervalMs), seeder(1, 1)
	r.mustAnnounce(a)
	a.Admission = model.AdmitKnownPeers
	var sizes [2]int
	for i := range sizes {
		for range 10 {
			r.pass(usualIntervalMs)
			a.Uploaded += 1 << 30
			r.mustAnnounce(a)
		}
		sizes[i] = len(r.shard.Snapshot(nil))
	}
	each := (sizes[1] - sizes[0]) / 10
	knownbug.Expect(t, each, knownbug.Bound[int]{Right: 4, Worst: 100}, "each announce of a known peer added %d bytes to the shard", each)
}
