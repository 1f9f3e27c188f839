package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// Its first start is copied after its stopped, a straggler follows, and its resume is late. A script that resets sends the same.
func TestKnownBugTheOpeningCanCountAKeptTotalTwice(t *testing.T) {
	const losses = 3
	p := playHistory(t, habits{keepsTotals: true}, networks[losses], 1520016536, 14)
	knownbug.Expect(t, p.got.uploaded, knownbug.Bound[int64]{Right: p.want.uploaded, Worst: 2 * p.want.uploaded}, "counted %v of %v", p.got, p.want)
}
