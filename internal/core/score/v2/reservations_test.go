package v2

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// Ten honest members send 40 copies, and their whole proofs come late. Until then their surplus of 30 is set aside.
// That explains all of the smaller inflaters' gaps. The regression runs only in the largest storm.
func TestAnInflaterLeavesTheBackingOfAHeldSurplus(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for _, c := range []struct {
		members           model.MemberID
		invented, wholeAt int64
		partBytes         int64
		noPiece           bool
	}{
		{200, 60, 40, 0, false},
		{200, 60, 40, 1, false},
		{200, 60, 40, 0, true},
		{200, 120, 100, 1, false},
		{200, 30, 40, 1, false},
		{200, 15, 40, 1, false},
		{200, 30, 40, 0, true},
		{1300, 30, 40, 0, true},
	} {
		story := Story{Sent: fanOut(c.members, 4), Invented: []Report{{Member: 1001, Uploaded: c.invented * twinSize}}}
		storm := partlyProved{
			claims: claimsOf(story.reports()), partial: []model.MemberID{1, 2, 3, 4, 5, 6, 7, 8, 9, 10},
			wholeAt: c.wholeAt, partBytes: c.partBytes, noPiece: c.noPiece,
		}
		if theirs, others := storm.play(t); theirs < 39 || others < float64(c.members-41) {
			t.Errorf("%+v: they are paid %.1f copies, and the others %.1f", c, theirs, others)
		}
	}
}
