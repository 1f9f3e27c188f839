package faultsim

import (
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// A full link delays every frame and loses none. The announce port's throttle drains a queue that
// new connections cause. This one stays, as it would under other traffic.
func TestKnownBugAQueueOfSecondsLeavesNoLeader(t *testing.T) {
	t.Parallel()
	var stream *traffic
	play(t, 3, 1, func(s *task) {
		for _, n := range s.nodes {
			n.sickness.delay = 1500 * time.Millisecond
		}
		s.sleep(10 * time.Second)
		stream = s.offer(5*time.Second, s.nodes...)
	})
	knownbug.ExpectUnsized(t, stream.refused < len(stream.latencies), "%d of %d announces were refused", stream.refused, len(stream.latencies))
}

// An import causes delay too, so its seconds are not judged.
func TestKnownBugANodeThatFallsSickDuringAnImportKeepsItsShards(t *testing.T) {
	t.Parallel()
	var leads int
	play(t, 3, 1, func(s *task) {
		leader := s.leaderOf(fsm.Directory)
		sick := s.nodes[int(leader.id)%len(s.nodes)]
		s.keepDoing(1, 3*diagnosisMax, func(t *task) {
			filler := make([]byte, 400<<10)
			filler[0] = 1 // It is logged and refused.
			t.spawn(func(t *task) { _, _ = t.via(leader).Propose(fsm.Directory, filler) })
			t.sleep(250 * time.Millisecond)
		})
		s.sleep(2 * time.Second)
		sick.sickness.delay = 200 * time.Millisecond
		s.offer(2*diagnosisMax, s.nodes...)
		leads = sick.status().Leads
	})
	knownbug.Expect(t, leads, knownbug.Bound[int]{Right: 0, Worst: 4}, "20 s after it gained 200 ms of delay, the node leads %d shards", leads)
}

// For a second the sound node has no prompt link, and the choked node's last word is that it is well.
func TestKnownBugALongPauseBesideAChokedNodeWithdrawsTheThird(t *testing.T) {
	t.Parallel()
	var inService bool
	play(t, 3, 1, func(s *task) {
		const pause = 2 * time.Second
		choked := s.nodes[0]
		choked.sickness.bytesPerSec = 5_000
		s.spawn(func(t *task) { t.offer(diagnosisMax, choked) })
		s.sleep(500 * time.Millisecond)
		s.afflict(s.nodes[1], ailment{pause: pause, pauseEvery: pause}, pause)
		s.sleep(5 * time.Second)
		inService = s.nodes[2].process.host.InService()
	})
	knownbug.ExpectUnsized(t, inService, "5 s after another node's pause, the sound node is out of service")
}
