package ledger

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

func TestKnownBugMergedHoldsCanNameAnotherSiteID(t *testing.T) {
	credited := pardonedLater(t, mebibyte, 100*mebibyte)
	knownbug.Expect(t, credited == mebibyte, "the later window is credited %d bytes", credited)
}

// The backed claim earns an allowance, which pays some held bytes at the average multiplier.
func TestKnownBugAdvancesAwardATorrentAnothersMultiplier(t *testing.T) {
	const bytes = 100 * mebibyte
	f := startWithTransfers(t)
	for i, multiplier := range []int64{1, 3} {
		finding := f.finding(1, bytes, 0)
		finding.InfoHash, finding.Weighted, finding.Excused = model.InfoHash{byte(1 + i)}, multiplier*bytes, bytes
		f.deliverFinding(finding)
	}
	f.deliverFinding(f.finding(1, 5*bytes, 5*bytes))
	f.releaseOn(2, bytes, 3)
	f.releaseOn(1, bytes, 1)
	sums := f.byTorrent()
	first, second := sums[model.InfoHash{1}], sums[model.InfoHash{2}]
	if first.Credited != bytes || first.Awarded+second.Awarded != 4*bytes {
		t.Fatalf("the torrents have %+v and %+v", first, second)
	}
	knownbug.Expect(t, first.Awarded == bytes, "%d bytes at 100%% are awarded %d", first.Credited, first.Awarded)
}
