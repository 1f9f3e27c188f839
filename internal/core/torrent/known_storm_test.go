package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

func TestKnownBugNoStormBeginsWhileASizeIsUnknown(t *testing.T) {
	var listed [2]int
	for i, known := range []int64{1, 0} {
		r := newRig(t, stormIntervalMs)
		for member := 1; member <= stormMembers; member++ {
			a := seeder(1, member)
			a.Left, a.NumWant, a.Terms.Size, a.Terms.PieceLength = terms.Size, 50, known*terms.Size, known*terms.PieceLength
			reply := r.mustAnnounce(a)
			listed[i] = len(reply.Peers4)
		}
	}
	knownbug.ExpectUnsized(t, listed[1] <= listed[0], "the last list has %d bytes, and a storm's %d", listed[1], listed[0])
}
