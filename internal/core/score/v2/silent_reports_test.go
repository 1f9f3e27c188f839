package v2_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// The seeder has never sent a piece. Its audit's witness is not heard of again.
func TestAnUnreportedAuditHoldsNothingThatADownloadBacks(t *testing.T) {
	for name, c := range map[string]struct {
		taken       int64
		later       bool
		least, most float64
	}{
		"it took nothing":                   {0, false, 100, 100},
		"it took its bytes":                 {64 * mB, false, 80, 84}, // the slack and the allowance pay a little more
		"and the seeder then sends a piece": {64 * mB, true, 100, 100},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			sw := s.swarm(256*mB, false)
			sw.upload(seeder, 0, 256*mB+c.taken)
			sw.download(leecher, 0, 256*mB)
			if sw.assign(1, seeder, minute, 64*mB); c.later {
				sw.upload(seeder, 6*hour, 16*mB)
				sw.assign(2, seeder, 6*hour+minute, 16*mB).report(true, sent(seeder, 16*mB, 0))
			}
			s.play()
			s.wantCredit(seeder, c.least, c.most)
			s.wantStanding(seeder, judge.Good)
		})
	}
}

// A witness that nobody assigned is the seeder's only taker, and its reports come three hours late.
func TestLateReportsOfAnUnassignedStayMakeNobodySuspect(t *testing.T) {
	s := newSite(t)
	s.trade(cheat, 0, gB).assign(2, 0, 0, mB).report(true) // from then on a stay needs its assignment
	sw := s.swarm(gB, false)
	up, v := sw.start(seeder, minute, 0), sw.assign(1, 0, 2*minute, 0)
	const steps, lateMs = 16 * 6, 3 * hour
	for step := int64(1); step <= steps; step++ {
		if v.report(step == steps, vouched(seeder, mB)); step > 1 {
			s.lines[len(s.lines)-1].AtMs += lateMs * min(1, step%6) // one in six is on time, which keeps the stay open
		}
		if step%6 == 0 {
			up.announce(v.atMs-startMs, model.EventNone, step*mB, 0, 0)
		}
	}
	s.play()
	for _, verdict := range s.verdicts[seeder] {
		if verdict.Suspect {
			t.Fatalf("the seeder is suspect: %s", judge.Explain(&verdict))
		}
	}
}
