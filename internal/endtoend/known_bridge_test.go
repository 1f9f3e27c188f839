//go:build debian

package endtoend_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// The earlier bridge took a torrent's count from the peer changes, which are ahead of the feed.
func TestKnownBugTheBridgesUpgradeCountsItsLastSnatchesTwice(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 1)
	bridge := b.moveIn()
	b.await("SELECT peers IS NOT NULL FROM lanternhold_cursors", "1")
	bridge.kill()
	b.download(1, 1, 0)
	b.announce(peer{member: 1, hash: id20(1), downloaded: torrentBytes, event: "completed"})
	b.exec("UPDATE torrents SET times_completed = 1")
	b.goBackToFirstTables()
	b.startBridge()
	b.await("SELECT COUNT(completed_at) FROM history", "1")
	got, err := b.rows("SELECT times_completed FROM torrents")
	must(t, err)
	knownbug.Expect(t, got == "1", "one snatch is counted as %s", got)
}
