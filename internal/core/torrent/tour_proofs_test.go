package torrent_test

import (
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// reportsPieces ends the session with one member's good pieces.
func (t *tour) reportsPieces(member int, pieces ...uint) {
	t.pass(1000)
	seen := model.PeerObservation{Addr: addrOf(member), Received: int64(len(pieces)) * terms.PieceLength, Checked: true}
	for _, piece := range pieces {
		seen.Pieces = append(seen.Pieces, uint32(piece))
	}
	report := &model.WitnessReport{Seq: 1, Period: model.Period{FromMs: t.FromMs, ToMs: t.nowMs}, Final: true, Peers: []model.PeerObservation{seen}}
	call(t.rig, torrent.Witness, torrent.WitnessEvents{{Host: t.Host, Witness: "w", InfoHash: hashOf(1), Report: report}})
}

// proofs returns what the scorer is told that each of a member's pieces proves. Zero is a whole proof.
func (s storm) proofs(member model.MemberID) (partBytes []int64) {
	s.restart()
	s.pass(5 * stormIntervalMs)
	for _, in := range s.finalize() {
		for _, e := range in.Observations {
			if e.Member == member && e.ProvesPiece() {
				partBytes = append(partBytes, e.PartBytes)
			}
		}
	}
	return partBytes
}

func TestAToursEarlyPieceProvesNoLaterSurplus(t *testing.T) {
	const member = stormMembers + 1
	v := newTour(newStorm(newRig(t, stormIntervalMs)), 1)
	if v.says(member, terms.Size, 0); len(v.stops()) != 1 {
		t.Fatal("it is not booked as it arrives")
	}
	v.reports(true, member)
	next := newTour(v.storm, 2)
	if !next.meets(1, 2*terms.Size) {
		t.Fatal("a surplus without any piece is not booked")
	}
	if !next.meets(member, 2*terms.Size) {
		t.Error("it sent its only piece on arrival, now claims two copies, and is not asked again")
	}
}

func TestAToursPieceProvesWhatItWasDrawnFrom(t *testing.T) {
	foreseen := model.AllowedFast(hashOf(1), uint(terms.Size/terms.PieceLength), addrOf(5001).Addr())
	for name, c := range map[string]struct {
		held      []int64
		pieces    []uint
		partBytes int64
	}{
		"drawn from all":            {[]int64{terms.Size}, []uint{3}, 0},
		"drawn from half":           {[]int64{terms.Size / 2, terms.Size}, []uint{3}, 0},
		"drawn from a tenth":        {[]int64{terms.Size / 10, terms.Size}, []uint{3}, terms.Size / 10},
		"it shrinks for the draw":   {[]int64{terms.Size, terms.PieceLength, terms.Size}, []uint{3}, terms.PieceLength},
		"foreseen":                  {[]int64{terms.Size}, foreseen[2:3], 1},
		"all five foreseen":         {[]int64{terms.Size}, foreseen, 1},
		"foreseen, and a drawn one": {[]int64{terms.Size}, []uint{foreseen[0], 3}, 0},
	} {
		v := newTour(newStorm(newRig(t, stormIntervalMs)), 1)
		for i, held := range c.held {
			a := seeder(1, 1)
			a.Left, a.Downloaded, a.Uploaded = terms.Size-held, terms.Size/10, 2*terms.Size+int64(i)
			v.pass(1000)
			v.mustAnnounce(a)
		}
		v.restart()
		v.reportsPieces(1, c.pieces...)
		v.restart()
		if asked := newTour(v.storm, 2).meets(1, 3*terms.Size); asked != (c.partBytes != 0) {
			t.Errorf("%s: it is asked again: %t", name, asked)
		}
		if got := v.proofs(1); !slices.Equal(got, []int64{c.partBytes}) {
			t.Errorf("%s: its proofs are %v", name, got)
		}
	}
}

func TestAMemberThatOutgrowsItsTourMovesToAnother(t *testing.T) {
	const member = stormMembers + 1
	first := newTour(newStorm(newRig(t, stormIntervalMs)), 1)
	first.says(member, terms.Size, 0)
	second := newTour(first.storm, 2)
	if !second.meets(member, 2*terms.Size) {
		t.Fatal("it is not shown the second witness")
	}
	if first.restart(); len(first.stops()) != 0 || len(second.stops()) != 1 {
		t.Fatalf("the tours dial %v and %v", first.stops(), second.stops())
	}
	first.reports(true, member)
	second.reports(true, member)
	if got := first.proofs(member); !slices.Equal(got, []int64{1, 0}) {
		t.Errorf("its proofs are %v", got)
	}
}

func TestAStormsRecordNamesThoseThatNoAuditCanProve(t *testing.T) {
	const stopped, partial, silent, stays = 1, 2, 3, 4
	s := newStorm(newRig(t, stormIntervalMs))
	s.finish()
	a := seeder(1, stopped)
	a.Event, a.Downloaded, a.Uploaded = model.EventStopped, terms.Size, terms.Size
	s.mustAnnounce(a)
	for range 6 {
		s.pass(stormIntervalMs)
		s.says(stays, 0, stays*terms.Size/100)
		a = seeder(1, partial)
		a.Left, a.Downloaded, a.Uploaded = terms.Size*3/4, terms.Size, partial*terms.Size/100
		s.mustAnnounce(a)
	}
	var named []model.MemberID
	for _, in := range s.finalize() {
		named = append(named, slices.DeleteFunc(in.PastAudits, func(member model.MemberID) bool { return member > stays })...)
	}
	if slices.Sort(named); !slices.Equal(named, []model.MemberID{stopped, partial, silent}) {
		t.Errorf("it names %v", named)
	}
}
