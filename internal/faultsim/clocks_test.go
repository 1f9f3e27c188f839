package faultsim

import (
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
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

// The two nodes read what they would after a shorter outage, with the other clock ahead.
func TestKnownBugTwoRestartedNodesTakeASlowClock(t *testing.T) {
	t.Parallel()
	play(t, 3, 1, func(s *task) {
		for _, n := range s.nodes {
			n.kill()
		}
		s.sleep(time.Minute)
		s.nodes[1].clockOffsetMs = -30_000
		s.nodes[0].start()
		s.nodes[1].start()
		s.offer(4*time.Second, s.nodes[0])
		behindMs := s.unixMs() - s.nodes[0].process.stateMachines[s.layout.TorrentGroups()[0]].last.AtMs
		knownbug.Expect(t, behindMs, knownbug.Bound[int64]{Right: stampLeadMsMax, Worst: 30_000 + stampLeadMsMax}, "logged time is %d ms behind", behindMs)
	})
}
