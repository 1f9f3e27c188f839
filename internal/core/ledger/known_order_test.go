package ledger

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// The allowance covers one of two excused claims of one window, whose shards deliver in either order.
func TestKnownBugTheAllowanceGoesToTheFirstFindingDelivered(t *testing.T) {
	const bytes = 100 * mebibyte
	awarded := func(multipliers ...int64) int64 {
		f := start(t)
		f.claim(1, 10*bytes, 10*bytes)
		startMs := f.NowMs
		for _, multiplier := range multipliers {
			finding := f.finding(1, bytes, 0)
			finding.InfoHash, finding.WindowStartMs, finding.Weighted, finding.Excused = model.InfoHash{byte(multiplier)}, startMs, multiplier*bytes, bytes
			f.deliverFinding(finding)
		}
		return call(f, GetMember, 1).Awarded
	}
	difference := awarded(2, 1) - awarded(1, 2)
	knownbug.Expect(t, difference, knownbug.Bound[int64]{Right: 0, Worst: bytes}, "the order changes the award by %d bytes", difference)
}
