package v2_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/judge"
)

// The leecher has sent a good piece of another torrent, and stops each free download as it finishes.
func TestALeechersHabitOfLeavingMakesItsSeederNoSuspect(t *testing.T) {
	s := newSite(t)
	s.sendPiece(seeder, 0)
	s.sendPiece(leecher, 0)
	for i := range int64(10) {
		sw, atMs := s.swarm(gB, true), (2+6*i)*hour
		sw.assign(1, 0, atMs, mB).report(true)
		sw.upload(seeder, atMs, gB)
		sw.download(leecher, atMs, gB)
	}
	s.play()
	s.wantStanding(seeder, judge.Good)
	s.wantCredit(seeder, 0, 21) // the allowance's floor
}
