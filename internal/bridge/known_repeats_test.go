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

// The backup has the first snatch, which moved no total. A restore that had lost it would give the same totals.
func TestKnownBugASecondSnatchAfterARestoreIsLeftOut(t *testing.T) {
	first := Transfer{Member: 1, SiteID: 7, AtMs: 200, Snatched: true}
	b := books{advances: map[uint64]*rise{}, log: []written{entryOf(&first)}}
	second := Transfer{Member: 1, SiteID: 7, AtMs: 400, Snatched: true, Amounts: Amounts{Downloaded: 5000}}
	second.MemberTotals.Amounts = second.Amounts
	b.take(&second)
	knownbug.Expect(t, second.Snatched, "the second snatch is written: %t", second.Snatched)
}
