package faultsim

import (
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/health"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/knownbug"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// A full link delays every frame and loses none. The announce port's throttle drains a queue that
// new connections cause. This one stays, as it would under other traffic. Only a leader's own announces,
// which are a third, can then be acknowledged in time: a forwarded one takes two round trips.
func TestKnownBugAQueueOfSecondsRefusesForwardedAnnounces(t *testing.T) {
	t.Parallel()
	var stream *traffic
	play(t, 3, 1, func(s *task) {
		for _, n := range s.nodes {
			n.sickness.delay = 1500 * time.Millisecond
		}
		s.sleep(10 * time.Second)
		stream = s.offer(5*time.Second, s.nodes...)
	})
	bound := knownbug.Bound[int]{Right: 0, Worst: len(stream.latencies) * 4 / 5}
	knownbug.Expect(t, stream.refused, bound, "%d of %d announces were refused", stream.refused, len(stream.latencies))
}

// An import causes delay too, but on all links alike.
func TestANodeThatFallsSickDuringAnImportGivesUpItsShards(t *testing.T) {
	t.Parallel()
	if leads := leadsAfterADelayInAnImport(t, false, 2*time.Second); leads > 0 {
		t.Errorf("20 s after it gained 200 ms of delay, the node leads %d shards", leads)
	}
}

// Its link had carried that import without a queue.
func TestTheSenderOfAnImportGivesUpItsShardsWhenItFallsSick(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	if leads := leadsAfterADelayInAnImport(t, true, 2*time.Second); leads > 0 {
		t.Errorf("20 s after it gained 200 ms of delay, the node leads %d shards", leads)
	}
}

// Its delay is even, and an import's is not.
func TestANodeThatFallsSickAsItsImportBeginsGivesUpItsShards(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	if leads := leadsAfterADelayInAnImport(t, true, 0); leads > 0 {
		t.Errorf("20 s after it gained 200 ms of delay, the node leads %d shards", leads)
	}
}

// Its kernel says that none of its threads ran, which no work of its own explains.
func TestTheSenderOfAnImportGivesUpItsShardsWhenItStalls(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for _, ofSender := range []bool{true, false} {
		if leads := leadsAfterAnAilmentInAnImport(t, ailment{pause: 300 * time.Millisecond, pauseEvery: time.Second}, ofSender, 0); leads > 0 {
			t.Errorf("20 s after it began to stall, the node leads %d shards; that it is the sender is %v", leads, ofSender)
		}
	}
}

func leadsAfterADelayInAnImport(t *testing.T, ofSender bool, after time.Duration) int {
	return leadsAfterAnAilmentInAnImport(t, ailment{delay: 200 * time.Millisecond}, ofSender, after)
}

func leadsAfterAnAilmentInAnImport(t *testing.T, how ailment, ofSender bool, after time.Duration) (leads int) {
	play(t, 3, 1, func(s *task) {
		leader := s.leaderOf(fsm.Directory)
		sick := s.nodes[int(leader.id)%len(s.nodes)]
		if ofSender {
			sick = leader
		}
		s.keepDoing(1, 3*diagnosisMax, func(t *task) {
			filler := make([]byte, 400<<10)
			filler[0] = 1 // It is logged and refused.
			t.spawn(func(t *task) { _, _ = t.via(leader).Propose(fsm.Directory, filler) })
			t.sleep(250 * time.Millisecond)
		})
		s.sleep(after)
		if how.pause > 0 {
			s.reportCPU(sick, 3*diagnosisMax, health.CPUTime{Ran: time.Second, Cores: 4, Paused: true})
		}
		s.spawn(func(t *task) { t.afflict(sick, how, 3*diagnosisMax) })
		s.offer(2*diagnosisMax, s.nodes...)
		leads = sick.status().Leads
	})
	return leads
}

// For a second the sound node has no prompt link, and the choked node's last word is that it is well.
func TestALongPauseBesideAChokedNodeLeavesTheThirdInService(t *testing.T) {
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
	if !inService {
		t.Errorf("5 s after another node's pause, the sound node is out of service")
	}
}

// A snapshot that fills its sender's link delays the probes as evenly as a longer route does. A node
// is now and then found sick all the same, so the worst of a few runs counts.
func TestKnownBugTheSenderOfASnapshotKeepsItsShardsWhenItFallsSick(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	var leads int
	play(t, 5, 3, func(s *task) {
		sick := s.leaderOf(fsm.Directory)
		empty, filler := s.nodes[int(sick.id)%len(s.nodes)], make([]byte, 64<<10)
		filler[0] = 1 // It is logged and refused, and a snapshot follows.
		empty.kill()
		for range 40 {
			_, _ = s.via(sick).Propose(fsm.Directory, filler)
			s.sleep(200 * time.Millisecond)
		}
		empty.disk = newDisk()
		empty.start()
		for !empty.process.receiving[fsm.Directory] {
			s.sleep(100 * time.Microsecond)
		}
		empty.syncDelay = 3 * diagnosisMax
		s.spawn(func(t *task) { t.afflict(sick, ailment{delay: 200 * time.Millisecond}, 3*diagnosisMax) })
		s.offer(2*diagnosisMax, sick)
		leads = max(leads, sick.status().Leads)
	})
	knownbug.Expect(t, leads, knownbug.Bound[int]{Right: 0, Worst: 4}, "20 s after it gained 200 ms of delay, the node leads %d shards", leads)
}
