package storage_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// The bonus allows it 16/15 of a half. On top of that, a pass stands for its torrent's other draws of a day, and a run of luck earns an advance.
func TestKnownBugASeederWithHalfOfEachTorrentHasMoreVerified(t *testing.T) {
	t.Parallel()
	const members = 40
	c := newCommunity(t, 7)
	for range members {
		c.enrol(habit{lacksPieces: 0.5}, 2)
	}
	c.run(10)
	var percent float64
	for _, m := range c.members {
		percent += 100 * c.share(m) / members
	}
	knownbug.Expect(t, percent, knownbug.Bound[float64]{Right: 53.4, Worst: 60}, "%.1f%% of their time is verified", percent)
}
