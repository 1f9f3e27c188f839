package ledger

import (
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func (f *fixture) tellOfFreeBytes(change evidence.FreeBytes) {
	finding := f.finding(1, 0, 0)
	finding.FreeBytes = change
	f.deliverFinding(finding)
}

func TestHabituallyUnprovedDownloadsAreShownToStaffAndChangeNoStanding(t *testing.T) {
	const size, accomplice = 100 * mebibyte, 7
	f := start(t)
	f.claim(1, mebibyte, mebibyte)
	f.sendGoodPiece()
	for bystander := range model.MemberID(3) {
		f.wantConcerns()
		f.tellOfFreeBytes(evidence.FreeBytes{Missed: size, Misses: 1, Unpaid: [3]model.MemberID{20 + bystander, accomplice}})
	}
	f.wantConcerns(ConcernUnprovedDownloads)
	f.wantCase(judge.Good, ruling.ReferralNone)
	if concern := call(f, ReadConcerns, 1)[0]; concern.Amount != 3*size || !slices.Equal(concern.Others, []model.MemberID{accomplice}) {
		t.Errorf("it has %+v", concern)
	}
	f.tellOfFreeBytes(evidence.FreeBytes{Proved: size, Host: 1, Missed: -size, Misses: -1})
	f.wantConcerns(ConcernUnprovedDownloads)
	f.tellOfFreeBytes(evidence.FreeBytes{Proved: 15 * size, Host: 1})
	f.wantConcerns()
	f.checkHistory()
}

// A member with a blocklist proves nothing, free or not.
func TestAMemberThatNeverSentAPieceIsNotShownForItsFreeDownloads(t *testing.T) {
	f := start(t)
	for range 5 {
		f.tellOfFreeBytes(evidence.FreeBytes{Missed: 100 * mebibyte, Misses: 1})
	}
	f.wantConcerns()
}
