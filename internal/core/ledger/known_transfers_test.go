package ledger

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// With each release the judge brings its advances to the average multiplier of all that is unbacked.
func TestKnownBugAwardedRunsAheadOfCreditedAfterAnAdvance(t *testing.T) {
	const bytes = 100 * mebibyte
	f := startWithTransfers(t)
	f.deliverFinding(f.finding(1, 5*bytes, 5*bytes))
	f.excuseOn(1, bytes/2, 1)
	f.holdOn(2, bytes, 2)
	f.holdOn(3, bytes, 3)
	f.releaseOn(2, bytes, 2)
	held := f.byTorrent()[model.InfoHash{3}]
	knownbug.Expect(t, held.Awarded == 3*held.Credited, "a torrent with %d bytes credited is awarded %d", held.Credited, held.Awarded)
}
