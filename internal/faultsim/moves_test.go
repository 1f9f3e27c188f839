package faultsim

import (
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
)

// A runs on another machine, where it acknowledges with B while C is away. It then returns to its first machine, and B is away.
func TestAFormerMachinesMarkerClearsNoOldDisk(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		clockOffsetMs int64
		full, reboots bool
	}{
		"restart": {}, "clock_behind": {clockOffsetMs: -3_600_000}, "full_disk": {full: true}, "true_vouch": {reboots: true},
	} {
		t.Run(name, func(t *testing.T) {
			playSmall(t, levelSwitch{}, 2, func(s *task) {
				a, b, third := s.nodes[0], s.nodes[1], s.nodes[2]
				s.startLoad()
				third.kill()
				third.diskFull = c.full
				third.start()
				moveBack := a.move()
				a.clockOffsetMs = c.clockOffsetMs
				a.start()
				a.clockOffsetMs = 0
				s.sleep(4 * time.Second)
				third.kill()
				s.livePeer()
				b.kill()
				moveBack()
				if third.diskFull = false; c.reboots {
					third.cutPower()
					third.start()
					vouch(s, third)
				}
				a.start()
				third.start()
				stream := s.offer(6*time.Second, a, third)
				s.expect(stream.refused == len(stream.latencies), "announces were acknowledged without B")
				s.heal()
				s.conclude()
			})
		})
	}
}

func TestAMoveAndAReturnLoseNothingWithFiveReplicas(t *testing.T) {
	t.Parallel()
	playZoned(t, 5, roster.VotersMax, 4, func(s *task) {
		moveAndReturn(s, s.victim())
		s.expect(s.total("incarnations_superseded") > 0, "the first machine never heard of the second")
		s.heal()
	})
}
