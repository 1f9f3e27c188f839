package v2_test

import (
	"fmt"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// The faker's period has the download, and pays none of it out.
func TestAnUnpaidFakerLeavesALateSeederItsBacking(t *testing.T) {
	for _, reportMs := range []int64{70 * minute, 200 * minute, 20 * hour} {
		t.Run(fmt.Sprint(reportMs), func(t *testing.T) {
			s := newSite(t)
			sw := s.spareCopy(0, 1)
			sw.start(seeder, 0, 0).announce(reportMs, model.EventStopped, gB, 0, 0)
			sw.upload(cheat, 0, 20*gB)
			s.play()
			s.wantCredit(seeder, 100, 100)
			s.wantStanding(seeder, judge.Good)
			s.wantCredit(cheat, 0, 0)
		})
	}
}

// Two claims that nothing tells apart are held, and either may be true.
func TestALateClaimTakesNothingFromAnEqualEarlierOne(t *testing.T) {
	const other = 4
	s := newSite(t)
	sw := s.spareCopy(0, 1)
	sw.upload(seeder, 0, gB)
	sw.upload(other, 0, gB)
	sw.start(cheat, 0, 0).announce(3*hour, model.EventStopped, gB, 0, 0)
	s.play()
	s.wantCredit(cheat, 0, 0)
}

// The faker's claim fits the download exactly, and it sends a good piece days later.
func TestAKnownFakerLeavesALateSeederItsBacking(t *testing.T) {
	const idle = 6
	s := newSite(t)
	for i := range int64(idle) {
		s.swarm(gB, false).upload(cheat, i*hour, gB)
	}
	s.sendPiece(cheat, 3*day)
	sw := s.spareCopy(idle*hour, 4)
	sw.upload(cheat, idle*hour, gB)
	sw.start(seeder, idle*hour, 0).announce(idle*hour+70*minute, model.EventStopped, gB, 0, 0)
	s.play()
	s.wantCredit(seeder, 100, 100)
	s.wantCredit(cheat, 0, 1)
}
