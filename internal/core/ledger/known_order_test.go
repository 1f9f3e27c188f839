package ledger

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// The allowance covers one of two excused claims of one window, and the wait for the second one's shard runs out.
func TestKnownBugTheClaimsOfAShardThatWasDownGetTheAllowanceLast(t *testing.T) {
	const bytes = 100 * mebibyte
	awarded := func(multipliers ...int64) int64 {
		f := start(t)
		f.claim(1, 10*bytes, 10*bytes)
		for _, multiplier := range multipliers {
			finding := f.finding(1, bytes, 0)
			finding.InfoHash, finding.Weighted, finding.Excused = model.InfoHash{byte(multiplier)}, multiplier*bytes, bytes
			f.enqueue(finding)
			f.judgeTurn()
		}
		return call(f, GetMember, 1).Awarded
	}
	difference := awarded(2, 1) - awarded(1, 2)
	knownbug.Expect(t, difference, knownbug.Bound[int64]{Right: 0, Worst: bytes}, "which shard was down changes the award by %d bytes", difference)
}
