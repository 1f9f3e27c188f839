package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

func TestAnEarlyPieceProvesNoLaterDownload(t *testing.T) {
	for heldBytes, want := range map[int64]int64{terms.PieceLength: 0, terms.Size/2 - 1: 0, terms.Size / 2: 1, terms.Size: 1} {
		r, member := newRig(t, usualIntervalMs), seeder(1, 1)
		candidate := func() torrent.Candidate {
			r.restart()
			return call(r, torrent.FindCandidates, torrent.CandidatesRequest{Members: []model.MemberID{1}, Limit: 1})[0]
		}
		member.Left = terms.Size - heldBytes
		if r.askForPiece(member, 1, pieceFrom(member.Addr)); candidate().Audits.Verified != 1 {
			t.Fatalf("a piece does not prove the %d bytes that were announced", heldBytes)
		}
		member.Left, member.Downloaded = 0, member.Left
		r.pass(usualIntervalMs)
		r.mustAnnounce(member)
		if c := candidate(); c.Audits.Verified != want || c.ProofLapsed != (want == 0) {
			t.Errorf("after a piece at %d bytes, and then the whole download, it has %+v", heldBytes, c)
		}
		if r.askForPiece(member, 2, pieceFrom(member.Addr)); candidate().Audits.Verified != 2 {
			t.Errorf("after a piece at %d bytes, another does not prove the whole", heldBytes)
		}
	}
}
