package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// The shard takes no announce until that command has ended.
func TestKnownBugASplitCopiesEveryMovingPeerInOneCommand(t *testing.T) {
	copiedBytes := func(torrents int) int {
		r := newRig(t, usualIntervalMs)
		r.fill(torrents)
		return len(call(r, torrent.Split, fsm.Split{Number: 1}))
	}
	small, large := copiedBytes(40), copiedBytes(400)
	knownbug.ExpectUnsized(t, large < 2*small, "it copies %d bytes, and %d for ten times the peers", small, large)
}
