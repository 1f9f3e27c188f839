package bridge

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// The member's totals hold no snatches, so they do not show that the restore has lost one.
func TestKnownBugASnatchWithoutBytesThatARestoreLosesIsWrittenTwice(t *testing.T) {
	snatch := func(atMs int64) Transfer { return Transfer{Member: 1, SiteID: 7, AtMs: atMs, Snatched: true} }
	lost, again := snatch(200), snatch(300)
	b := books{advances: map[uint64]*rise{}, log: []written{entryOf(&lost)}}
	b.take(&again)
	knownbug.Expect(t, !again.Snatched, "the snatch is written again: %t", again.Snatched)
}
