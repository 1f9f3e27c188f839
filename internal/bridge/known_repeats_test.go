package bridge

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// The log no longer says on which torrent the site has the 1,000 bytes that the backup lacks.
func TestKnownBugABackupOfOverThreeDaysMovesBytesBetweenTorrents(t *testing.T) {
	b := books{totals: Totals{Amounts: Amounts{Downloaded: 1000}}.rise(), advances: map[uint64]*rise{}}
	other := Transfer{Member: 1, SiteID: 8, AtMs: 2 * writtenKeptMs, Amounts: Amounts{Downloaded: 5000}}
	other.MemberTotals.Amounts = other.Amounts
	b.take(&other)
	knownbug.Expect(t, other.Downloaded == 5000, "%d of another torrent's 5000 new bytes are written", other.Downloaded)
}
