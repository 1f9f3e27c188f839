package faultsim

import (
	"strings"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// skew has both clocks of a machine gain so many percent for a time.
func (t *task) skew(n *node, percent int64, length time.Duration) {
	for range length / (100 * time.Millisecond) {
		n.clockOffsetMs += percent
		n.monotonicLead += time.Duration(percent) * time.Millisecond
		t.sleep(100 * time.Millisecond)
	}
}

func TestAMachineWhoseClocksBothRunFastHasNoSayInTheTime(t *testing.T) {
	t.Parallel()
	for _, percent := range []int64{10, 80} {
		for _, fast := range []int{0, 1} {
			play(t, 3, 1, func(s *task) {
				bury(s.nodes[2])
				s.sleep(3 * time.Second)
				length := 600 * time.Second / time.Duration(percent)
				s.spawn(func(t *task) { t.offer(length, s.nodes[1]) })
				s.skew(s.nodes[fast], percent, length)
				s.expectTrueStamps(s.nodes[1])
			})
		}
	}
}

func TestAMachineThatRunsFastWhileItIsAwayHasNoSayInTheTime(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		for _, fast := range []int{0, 1} {
			play(t, 3, 1, func(s *task) {
				n := s.nodes[fast]
				bury(s.nodes[2])
				s.sleep(3 * time.Second)
				s.cutOff(n, true, true)
				s.skew(n, 50, s.between(10*time.Second, 14*time.Second))
				if restarts {
					n.kill()
					n.start()
				}
				s.healNetwork()
				s.offer(3*time.Second, n)
				s.expectTrueStamps(s.nodes[1])
			})
		}
	}
}

// It still leads when it returns, and finds announces waiting.
func TestAMachineThatRunsFastWhileItIsPausedWaitsForTheOthersTime(t *testing.T) {
	t.Parallel()
	for _, fast := range []int{0, 1} {
		play(t, 3, 1, func(s *task) {
			n := s.nodes[fast]
			bury(s.nodes[2])
			s.sleep(3 * time.Second)
			s.spawn(func(t *task) { t.offer(16*time.Second, n) })
			thaw := n.freeze()
			s.skew(n, 40, 14*time.Second)
			thaw()
			s.sleep(6 * time.Second)
			s.expectTrueStamps(s.nodes[1])
		})
	}
}

func TestASuspendedMachineDoesNotHoldTheTimeBack(t *testing.T) {
	t.Parallel()
	for _, length := range []time.Duration{8 * time.Second, time.Minute} {
		for _, suspended := range []int{0, 1} {
			play(t, 3, 1, func(s *task) {
				n := s.nodes[suspended]
				bury(s.nodes[2])
				s.sleep(3 * time.Second)
				thaw := n.freeze()
				s.sleep(length)
				n.clockOffsetMs, n.monotonicLead = -length.Milliseconds(), -length
				thaw()
				s.sleep(6 * time.Second)
				s.expectTrueStamps(s.nodes[1])
			})
		}
	}
}

func TestARestartBesideASuspendedMachineKeepsTheTime(t *testing.T) {
	t.Parallel()
	play(t, 3, 1, func(s *task) {
		const length = 15 * time.Second
		a, b := s.nodes[0], s.nodes[1]
		bury(s.nodes[2])
		s.sleep(30 * time.Second)
		thaw := a.freeze()
		s.sleep(time.Second)
		b.kill()
		b.start()
		s.sleep(length - time.Second)
		a.clockOffsetMs, a.monotonicLead = -length.Milliseconds(), -length
		thaw()
		s.sleep(6 * time.Second)
		s.expectTrueStamps(b)
	})
}

func TestAMachineThatAMajorityHasFoundSlowDoesNotHoldTheTimeBack(t *testing.T) {
	t.Parallel()
	play(t, 3, 1, func(s *task) {
		s.skew(s.nodes[0], -10, 30*time.Second)
		bury(s.nodes[2])
		s.skew(s.nodes[0], -10, time.Minute)
		s.expectTrueStamps(s.nodes[1])
		s.nodes[0].kill()
		s.nodes[0].start()
		s.skew(s.nodes[0], -10, time.Minute)
		s.expectTrueStamps(s.nodes[1])
	})
}

// expectWrongTime plays a script beside a dead third node.
func expectWrongTime(t *testing.T, complaint string, script func(*task)) {
	t.Helper()
	err := scriptedWorld(3, 0).direct(func(s *task) {
		s.require("the cluster has started", s.whole)
		bury(s.nodes[2])
		s.sleep(3 * time.Second)
		script(s)
		s.expectTrueStamps(s.nodes[1])
	})
	if err != nil && !strings.Contains(err.Error(), complaint) {
		t.Error(err)
	}
	knownbug.ExpectUnsized(t, err == nil, "%v", err)
}

// The two read the same as if the other machine ran fast, where the earlier time is right.
func TestKnownBugOneOfTwoMachinesThatBeginsToRunSlowDelaysTheTime(t *testing.T) {
	t.Parallel()
	expectWrongTime(t, "ms behind", func(s *task) { s.skew(s.nodes[0], -10, time.Minute) })
}

func TestAMachineThatRunsFastAloneDoesNotMoveTheTimeOfARebootedOne(t *testing.T) {
	t.Parallel()
	play(t, 3, 3, func(s *task) {
		bury(s.nodes[2])
		s.sleep(3 * time.Second)
		s.nodes[1].cutPower()
		s.skew(s.nodes[0], 10, time.Minute)
		s.nodes[1].start()
		vouch(s, s.nodes[1])
		s.sleep(6 * time.Second)
		s.expectTrueStamps(s.nodes[1])
	})
}
