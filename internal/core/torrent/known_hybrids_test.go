package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

func TestKnownBugAHybridThatIsRegisteredAsTwoTorrentsCountsTwice(t *testing.T) {
	r := newHybridRig(t)
	r.report(0, r.first, r.second)
	r.report(100, r.first, r.second)
	got := r.totals().uploaded
	knownbug.Expect(t, got, knownbug.Bound[int64]{Right: 100, Worst: 200}, "%d bytes count for 100", got)
}
