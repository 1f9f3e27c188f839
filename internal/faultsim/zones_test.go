package faultsim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// playZoned is play in three zones, under load. In the end every total must be exact.
func playZoned(t *testing.T, nodes int, replicas roster.Replicas, seeds uint64, script func(*task)) {
	t.Helper()
	playZonedAt(t, levelSwitch{}, nodes, replicas, seeds, script)
}

func playZonedAt(t *testing.T, levels levelSwitch, nodes int, replicas roster.Replicas, seeds uint64, script func(*task)) {
	t.Helper()
	for seed := range seeds {
		w := newWorld(rand.New(rand.NewPCG(seed, 3)), shape{
			nodes: nodes, zones: 3, replicas: replicas, upgrades: levels,
			layout: fsm.Layout{TorrentShards: 1, MemberShards: 1}, snapshotAfterBytes: 32 << 10, deadAfter: 30 * time.Second,
		}, flagOptions())
		err := w.direct(func(s *task) {
			s.require("the cluster has started", s.whole)
			s.startLoad()
			s.sleep(s.between(3*time.Second, 4*time.Second))
			script(s)
			s.conclude()
		})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// bury ends nodes for good.
func bury(nodes ...*node) {
	for _, n := range nodes {
		n.cutPower()
		n.gone = true
	}
}

func (t *task) rebootAll() {
	for _, n := range t.members() {
		n.cutPower()
		n.start()
	}
}

// expectService requires that every announce is acknowledged after a time, and that nobody asks for a vouch meanwhile.
func (t *task) expectService(after time.Duration) {
	t.sleep(time.Second) // for the nodes to hear each other
	asks := t.await(after-time.Second, func() bool {
		return slices.ContainsFunc(t.members(), func(n *node) bool { return n.status().NeedsVouch })
	})
	stream := t.offer(time.Second, t.members()...)
	t.expect(!asks, "a node asks for a vouch")
	t.expect(stream.refused == 0 && stream.percentile(100) < 500*time.Millisecond,
		"%d announces were refused, and the slowest took %v\n%s", stream.refused, stream.percentile(100), t.describe())
}

// replaceMachine sets up an empty machine in a node's place.
func (n *node) replaceMachine() {
	n.cutPower()
	n.disk, n.gone = newDisk(), false
	n.start()
}

// cutPowerBeside reboots all, once the leader has been lost. It returns that node.
func (t *task) cutPowerBeside(lose func(*node), oldDisk bool) *node {
	voters, _ := t.cast()
	copied := voters[1].disk.synced()
	t.sleep(time.Second)
	lose(voters[0])
	if oldDisk {
		voters[1].restoreCopy(copied, true)
	}
	t.rebootAll()
	return voters[0]
}

func TestAPowerCutBesideOneEmptyMachineOfFiveNeedsNoOperator(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	playZoned(t, 5, roster.VotersMax, 2, func(s *task) {
		s.cutPowerBeside((*node).replaceMachine, s.chance(50))
		s.expectService(4 * time.Second)
	})
}

func TestOneRebootBesideOneDeadMachineOfFiveNeedsNoOperator(t *testing.T) {
	t.Parallel()
	playZoned(t, 5, roster.VotersMax, 2, func(s *task) {
		voters, _ := s.cast()
		bury(voters[0])
		voters[1].cutPower()
		voters[1].start()
		s.expectService(4 * time.Second)
		bury(voters[2]) // so that the rebooted one is needed
		s.expectService(3 * time.Second)
	})
}

// The fifth may only be cut off, and two of the four may be old. That looks the same.
func TestAPowerCutBesideOneDeadMachineOfFiveWaitsForVouchesOrAReplacement(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for _, replaced := range []bool{false, true} {
		playZoned(t, 5, roster.VotersMax, 2, func(s *task) {
			dead := s.cutPowerBeside(func(n *node) { bury(n) }, replaced)
			stream := s.offer(8*time.Second, s.members()...)
			s.expect(stream.refused == len(stream.latencies), "announces were acknowledged")
			for _, n := range s.members() {
				s.expect(n.status().NeedsVouch, "node %d asks for no vouch", n.id)
			}
			if replaced {
				dead.replaceMachine()
			} else {
				for _, n := range s.members()[:3] {
					vouch(s, n)
				}
			}
			s.expectService(4 * time.Second)
		})
	}
}

// cutPowerBesideALoneFloor reboots all, when only the leader has its last entries. It returns that node.
func (t *task) cutPowerBesideALoneFloor() *node {
	voters, _ := t.cast()
	t.cutOff(voters[0], true, true)
	t.spawn(func(t *task) { t.offer(100*time.Millisecond, voters[0]) })
	t.sleep(500 * time.Millisecond)
	t.healNetwork()
	t.rebootAll()
	t.sleep(100 * time.Millisecond)
	return voters[0]
}

func TestAFloorSinksWhenItsOnlyHolderDies(t *testing.T) {
	t.Parallel()
	playZoned(t, 5, roster.VotersMax, 2, func(s *task) {
		s.cutPowerBesideALoneFloor().replaceMachine()
		s.expectService(4 * time.Second)
		s.expect(s.total("floors_lowered") > 0, "no floor sank")
	})
}

// The two may only be cut off, and one of the three may be old. That looks the same.
func TestAPowerCutBesideTwoDeadMachinesOfFiveAsksForAVouch(t *testing.T) {
	t.Parallel()
	playZoned(t, 5, roster.VotersMax, 1, func(s *task) {
		bury(s.nodes[:2]...)
		s.rebootAll()
		stream := s.offer(6*time.Second, s.members()...)
		s.expect(stream.refused == len(stream.latencies), "announces were acknowledged")
		for _, n := range s.members() {
			s.expect(n.status().NeedsVouch, "node %d asks for no vouch", n.id)
			vouch(s, n)
		}
		s.expectService(3 * time.Second)
	})
}

func TestAForgottenPromiseIsKept(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for name, forget := range map[string]fault{
		"acknowledgements": forgetAcknowledgement, "votes": forgetVote, "late_votes": forgetLateVote, "commits": forgetCommit,
	} {
		t.Run(name, func(t *testing.T) {
			playZoned(t, 5, roster.VotersMax, max(1, *seedCount/20), func(s *task) {
				forget(s, nil)
				s.expect(s.counts[name+"_forgotten"] == 1, "nothing was forgotten")
				s.heal()
			})
		})
	}
}

// The leader, A and B commit by themselves. A and B forget that, and the leader's answers come last.
func TestTwoOldDisksOfFiveWaitForAVoterThatIsSlow(t *testing.T) {
	t.Parallel()
	playZoned(t, 5, roster.VotersMax, max(1, *seedCount/20), func(s *task) {
		s.forgetInPairs((*node).kill)
		s.sleep(1500 * time.Millisecond)
		s.healNetwork()
		s.require("the cluster is whole", s.whole)
	})
}

func TestALostZoneCostsUnderThreeSeconds(t *testing.T) {
	t.Parallel()
	for _, replicas := range []roster.Replicas{roster.VotersMin, roster.VotersMax} {
		playZoned(t, 6, replicas, 2, func(s *task) {
			inside, outside := s.splitZone(s.victim())
			bury(inside...)
			stream := s.offer(3*time.Second, outside...)
			s.expect(stream.refused == 0 && stream.percentile(100) < 3*time.Second, "%d refused, and the slowest took %v", stream.refused, stream.percentile(100))
		})
	}
}

func TestTwoDestroyedNodesOfSevenAreRebuiltUnasked(t *testing.T) {
	t.Parallel()
	playZoned(t, 7, roster.VotersMax, 1, func(s *task) {
		bury(s.nodes[:2]...)
		s.expectService(3 * time.Second)
		s.load.stopping = true
		s.require("the replicas are rebuilt", func() bool { return s.whole() && s.allHaveVoters(roster.VotersMax) })
	})
}
