package v2_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// besideStrangers has the seeder serve members and many more strangers in each of some swarms. It returns what members took from it.
func (s *site) besideStrangers(swarms, size int64) (toMembers int64) {
	for i := range swarms {
		sw := s.swarm(size, false)
		sw.upload(seeder, (1+3*i)*hour, 100*size)
		sw.upload(model.MemberID(200+i), (1+3*i)*hour, size/2)
		sw.download(model.MemberID(100+i), (1+3*i)*hour, size)
		sw.download(model.MemberID(300+i), (1+3*i)*hour, size)
	}
	return swarms * size * 3 / 2
}

func TestASuspectIsPaidWhatOnlyItCanHaveSent(t *testing.T) {
	s := newSite(t)
	s.sendPiece(seeder, 0)
	sent := s.besideStrangers(12, 400*mB)
	s.play()
	s.wantStanding(seeder, judge.Suspect)
	if got := s.results[seeder].Credited; got < sent || got > sent+sent/10 {
		t.Errorf("it is credited %d MiB, and members took %d from it", got/mB, sent/mB)
	}
	s.wantNothingMinted(16 * mB)
}

func TestASmallSeederWithAGoodPieceIsPaidWhenItsOneLeecherCrashes(t *testing.T) {
	s := newSite(t)
	s.sendPiece(seeder, 0)
	sw := s.swarm(gB, false)
	sw.start(leecher, hour, gB)
	sw.upload(seeder, hour, 700*mB)
	s.play()
	s.wantCredit(seeder, 100, 100)
}

func TestTheFloorPaysTheSeederOfAGhostThatShowsNoProgress(t *testing.T) {
	s := newSite(t)
	s.sendPiece(seeder, 0)
	for i := range int64(3) {
		s.trade(seeder, (1+i)*hour, 500*mB)
	}
	sw := s.swarm(500*mB, false)
	sw.start(leecher, 6*hour, sw.Size).announce(6*hour+24*minute, model.EventStopped, 0, 0, sw.Size)
	sw.upload(seeder, 6*hour, sw.Size)
	s.play()
	s.wantCredit(seeder, 100, 100)
}

func TestTheFloorPaysNoClaimInASwarmWithoutLeechers(t *testing.T) {
	s := newSite(t)
	s.sendPiece(cheat, 0)
	for i := range int64(3) {
		s.trade(cheat, (1+i)*hour, 10*mB)
	}
	s.swarm(gB, false).upload(cheat, 6*hour, gB)
	s.play()
	s.wantCredit(cheat, 0, 5)
}
