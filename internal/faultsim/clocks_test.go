package faultsim

import (
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// expectTrueStamps requires that announces through a node are acknowledged, and logged with the true time.
func (t *task) expectTrueStamps(n *node) {
	t.expect(t.offer(time.Second, n).refused == 0, "announces are refused")
	for _, shard := range t.layout.TorrentGroups() {
		behindMs := t.unixMs() - n.process.stateMachines[shard].last.AtMs
		t.expect(behindMs < stampLeadMsMax, "the time of %v is %d ms behind", shard, behindMs)
	}
}

// The check of finality fails on a stamp that is ahead.
func TestAClockThatWasSetRightHasNoSayInTheTime(t *testing.T) {
	t.Parallel()
	for _, away := range []time.Duration{0, 10 * time.Second} {
		play(t, 3, 2, func(s *task) {
			a, b := s.nodes[0], s.nodes[1]
			s.network.distance[link{a.id, b.id}], s.network.distance[link{a.id, s.nodes[2].id}] = 20*time.Millisecond, 20*time.Millisecond
			s.spawn(func(t *task) { t.offer(away+6*time.Second, s.nodes[2]) })
			a.clockOffsetMs = model.DayMs
			s.sleep(3 * time.Second)
			a.kill()
			s.sleep(away + 100*time.Millisecond)
			a.clockOffsetMs, b.clockOffsetMs = 0, model.DayMs
			a.start()
			s.sleep(3 * time.Second)
			s.expectTrueStamps(a)
		})
	}
}

func TestOneWrongClockOfTwoLeavesTheLoggedTimeRight(t *testing.T) {
	t.Parallel()
	for _, offsetMs := range []int64{-model.DayMs, -20_000, model.DayMs} {
		for _, restarted := range [][]int{nil, {0}, {1}, {0, 1}} {
			play(t, 3, 1, func(s *task) {
				s.nodes[1].clockOffsetMs = offsetMs
				bury(s.nodes[2])
				s.sleep(8 * time.Second)
				for _, i := range restarted {
					s.nodes[i].kill()
					s.nodes[i].start()
				}
				s.sleep(30 * time.Second)
				s.expectTrueStamps(s.nodes[0])
			})
		}
	}
}

// drift puts a clock wrong in 20 steps.
func (t *task) drift(n *node, stepMs int64) {
	for range 20 {
		n.clockOffsetMs += stepMs
		t.sleep(250 * time.Millisecond)
	}
}

func TestAClockThatDriftsAheadWhileCutOffHasNoSayInTheTime(t *testing.T) {
	t.Parallel()
	play(t, 3, 1, func(s *task) {
		s.cutOff(s.nodes[0], true, true)
		s.sleep(3 * time.Second)
		s.drift(s.nodes[0], 1000)
		bury(s.nodes[2])
		s.healNetwork()
		s.sleep(6 * time.Second)
		s.expectTrueStamps(s.nodes[1])
	})
}

func TestOneDriftingClockOfTwoLeavesTheLoggedTimeRight(t *testing.T) {
	t.Parallel()
	for _, stepMs := range []int64{-1000, -400, -190, 190, 400, 1000} {
		play(t, 3, 1, func(s *task) {
			bury(s.nodes[2])
			s.sleep(3 * time.Second)
			s.drift(s.nodes[0], stepMs)
			s.sleep(3 * time.Second)
			s.expectTrueStamps(s.nodes[1])
		})
	}
}

func TestAClockThatDriftsBetweenRestartsHasNoSayInTheTime(t *testing.T) {
	t.Parallel()
	play(t, 3, 1, func(s *task) {
		for step := range int64(6) {
			s.restartTwo((*node).kill, 5*time.Second, 1500*(step+1))
			s.sleep(3 * time.Second)
		}
		s.nodes[1].start()
		s.sleep(6 * time.Second)
		s.expectTrueStamps(s.nodes[0])
	})
}

// restartTwo stops all three nodes for a time, and starts the first two with clocks that are wrong by so much.
func (t *task) restartTwo(stop func(*node), outage time.Duration, offsetsMs ...int64) {
	for _, n := range t.nodes {
		stop(n)
	}
	t.sleep(outage)
	for i, offsetMs := range offsetsMs {
		t.nodes[i].clockOffsetMs = offsetMs
		t.nodes[i].start()
	}
}

func TestAClockThatGoesWrongDuringAnOutageHasNoSayInTheTime(t *testing.T) {
	t.Parallel()
	for _, offsetsMs := range [][]int64{{0, -30_000}, {-30_000, 0}, {0, 30_000}, {-3000, 0}} {
		play(t, 3, 1, func(s *task) {
			s.restartTwo((*node).kill, time.Minute, offsetsMs...)
			s.sleep(3 * time.Second)
			s.expectTrueStamps(s.nodes[0])
		})
	}
}

// No monotonic clock spans a reboot. In both histories the wall clocks then read 60 s and 30 s past the power cut.
func TestTwoRebootedNodesTakeTheEarlierClock(t *testing.T) {
	t.Parallel()
	var stampsMs []int64
	for outage, offsetsMs := range map[time.Duration][]int64{time.Minute: {0, -30_000}, 30 * time.Second: {30_000, 0}} {
		play(t, 3, 1, func(s *task) {
			s.restartTwo((*node).cutPower, outage, offsetsMs...)
			vouch(s, s.nodes[0])
			vouch(s, s.nodes[1])
			s.offer(4*time.Second, s.nodes[0])
			stampMs := s.nodes[0].process.stateMachines[s.layout.TorrentGroups()[0]].last.AtMs
			s.expect(s.unixMs()+offsetsMs[1]-stampMs < stampLeadMsMax, "logged time is behind both clocks")
			stampsMs = append(stampsMs, stampMs)
		})
	}
	if stampsMs[0] != stampsMs[1] {
		t.Errorf("the two histories gave the stamps %d", stampsMs)
	}
}

// Two clocks cannot tell which is wrong, and nothing has been logged yet.
func TestANodeThatDiesAsTheClusterStartsHasStillOutvotedAClock(t *testing.T) {
	t.Parallel()
	w := scriptedWorld(3, 0)
	w.nodes[0].clockOffsetMs = -model.DayMs
	err := w.direct(func(s *task) {
		s.sleep(30 * time.Millisecond)
		s.nodes[1].kill()
		s.sleep(3 * time.Second)
		s.expectTrueStamps(s.nodes[2])
	})
	if err != nil {
		t.Error(err)
	}
}
