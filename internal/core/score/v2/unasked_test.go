package v2

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

const unaskedSize = 1 << 30

// unaskedUploaders plays a free torrent in which some members each report a copy, claim one, and are never asked.
// Member 1 seeds to the others, who send their pieces in one window. It returns what is backed of its claim, and of theirs.
func unaskedUploaders(t *testing.T, unasked, proved model.MemberID, pieceAt int64) (seeder, own int64) {
	t.Helper()
	h := &history{size: unaskedSize, stays: true}
	h.claims = []evidence.Claim{{Member: 1, Period: during(0, 2), Uploaded: int64(proved) * unaskedSize, UpPercent: 100}}
	for member := model.MemberID(2); member < 2+unasked+proved; member++ {
		claim := evidence.Claim{Member: member, Period: during(0, 2), Downloaded: unaskedSize, LeftBefore: unaskedSize, UpPercent: 100}
		if member < 2+unasked {
			claim.Uploaded = unaskedSize
		}
		h.claims = append(h.claims, evidence.Claim{Member: member, Period: during(0, 0), LeftBefore: unaskedSize, LeftAfter: unaskedSize, Joined: true}, claim)
	}
	sums := h.followKnown(t, func(n int64, in *evidence.Inputs) {
		for member := 2 + unasked; n == pieceAt && member < 2+unasked+proved; member++ {
			in.Observations = append(in.Observations, goodPiece(member, 5, in.Window))
		}
	}, pieceAt)
	for member := range unasked {
		own += sums[2+member].Backed
	}
	return sums[1].Backed, own
}

func TestUnaskedMembersOwnUploadIsPaidOnlyBesideEnoughProofs(t *testing.T) {
	for name, c := range map[string]struct {
		unasked, proved model.MemberID
		pieceAt, copies int64
	}{
		"a raid":                {4, 6, 3, 0},
		"a few among many":      {2, 8, 3, 2},
		"proofs that come late": {2, 8, 40, 2},
	} {
		if seeder, own := unaskedUploaders(t, c.unasked, c.proved, c.pieceAt); seeder != int64(c.proved)*unaskedSize || own != c.copies*unaskedSize {
			t.Errorf("%s: %d bytes of the seeder's are backed, and %d of the unasked members'", name, seeder, own)
		}
	}
}

// It is the twin of an honest member that nobody asked, until its first miss.
func TestKnownBugInventionsThatNobodyAsksAboutArePaid(t *testing.T) {
	_, paid := unaskedUploaders(t, 1, 8, 3)
	knownbug.ExpectUnsized(t, paid == 0, "%d of %d invented bytes are paid", paid, unaskedSize)
}
