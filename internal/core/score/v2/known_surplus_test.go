package v2

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// Ten honest members send 40 copies, and their whole proofs come late. Until then their surplus bears the inflater's gap.
func TestKnownBugAnInflaterTakesTheBackingOfAHeldSurplus(t *testing.T) {
	story := Story{Sent: fanOut(200, 4), Invented: []Report{{Member: 1001, Uploaded: 60 * twinSize}}}
	storm := partlyProved{claims: claimsOf(story.reports()), partial: []model.MemberID{1, 2, 3, 4, 5, 6, 7, 8, 9, 10}, wholeAt: 40}
	if theirs, _ := storm.play(t); theirs < 39 {
		t.Errorf("with whole proofs at once they are paid %.1f copies", theirs)
	}
	storm.partBytes = 1
	theirs, others := storm.play(t)
	knownbug.Expect(t, theirs, knownbug.Bound[float64]{Right: 39, Worst: 9.9}, "they are paid %.1f copies, and the others %.1f for 160", theirs, others)
}
