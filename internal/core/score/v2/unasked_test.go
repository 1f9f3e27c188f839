package v2

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

const unaskedSize = 1 << 30

func unaskedDownload(member model.MemberID, uploaded int64) []evidence.Claim {
	return []evidence.Claim{
		{Member: member, Period: during(0, 0), LeftBefore: unaskedSize, LeftAfter: unaskedSize, Joined: true},
		{Member: member, Period: during(0, 2), Uploaded: uploaded, Downloaded: unaskedSize, LeftBefore: unaskedSize, UpPercent: 100},
	}
}

// unaskedUploaders plays a free torrent in which some members each report a copy, claim one, and are never asked.
// Member 1 seeds to the others, who send their pieces in one window. It returns what is backed of its claim, and of theirs.
func unaskedUploaders(t *testing.T, unasked, proved model.MemberID, pieceAt int64, record func(n int64, prior *evidence.Prior)) (seeder, own int64) {
	t.Helper()
	h := &history{size: unaskedSize, stays: true}
	h.claims = []evidence.Claim{{Member: 1, Period: during(0, 2), Uploaded: int64(proved) * unaskedSize, UpPercent: 100}}
	for member := model.MemberID(2); member < 2+unasked+proved; member++ {
		var uploaded int64
		if member < 2+unasked {
			uploaded = unaskedSize
		}
		h.claims = append(h.claims, unaskedDownload(member, uploaded)...)
	}
	sums := h.followKnown(t, func(n int64, in *evidence.Inputs) {
		for i := model.MemberID(1); i <= unasked && record != nil; i++ {
			record(n, &in.Priors[i])
		}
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
		record          func(int64, *evidence.Prior)
	}{
		"a raid":                {4, 6, 3, 0, nil},
		"a few among many":      {2, 8, 3, 2, nil},
		"proofs that come late": {2, 8, 40, 2, nil},
		"a miss elsewhere soon after": {2, 8, 3, 0, func(n int64, p *evidence.Prior) {
			if n >= 12 {
				p.Misses = evidence.MissesOwed
			}
		}},
		"members past their bounds": {2, 8, 3, 0, func(_ int64, p *evidence.Prior) { p.Overdrawn = true }},
	} {
		if seeder, own := unaskedUploaders(t, c.unasked, c.proved, c.pieceAt, c.record); seeder != int64(c.proved)*unaskedSize || own != c.copies*unaskedSize {
			t.Errorf("%s: %d bytes of the seeder's are backed, and %d of the unasked members'", name, seeder, own)
		}
	}
}

func TestAProvedCrowdLetsAnUnaskedDownloadBackOthersPastItsMembersBound(t *testing.T) {
	for proved, copies := range map[model.MemberID]int64{crowdProofsMin - 1: crowdProofsMin - 1, crowdProofsMin: crowdProofsMin + 2} {
		h := &history{size: unaskedSize, stays: true}
		h.claims = []evidence.Claim{{Member: 1, Period: during(0, 2), Uploaded: int64(proved+2) * unaskedSize, UpPercent: 100}}
		for member := range proved + 2 {
			h.claims = append(h.claims, unaskedDownload(2+member, 0)...)
		}
		backed := h.followKnown(t, func(n int64, in *evidence.Inputs) {
			in.Priors[1].Overdrawn, in.Priors[2].Overdrawn = true, true
			for member := model.MemberID(4); n == 3 && member < 4+proved; member++ {
				in.Observations = append(in.Observations, goodPiece(member, 5, in.Window))
			}
		}, 3)[1].Backed
		if backed/unaskedSize != copies {
			t.Errorf("beside %d proofs, %d of the seeder's bytes are backed", proved, backed)
		}
	}
}

// It is the twin of an honest member that nobody asked, until its first miss.
func TestKnownBugInventionsThatNobodyAsksAboutArePaid(t *testing.T) {
	_, paid := unaskedUploaders(t, 1, 8, 3, nil)
	knownbug.ExpectUnsized(t, paid == 0, "%d of %d invented bytes are paid", paid, unaskedSize)
}
