package faultsim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestReplacingSeeds(t *testing.T) {
	sweep(t, RunReplacing, max(1, *seedCount/4), neverSimulated)
}

// playDeaths runs a script on a loaded cluster whose nodes count as dead after 10 s. The totals must be exact in the end.
func playDeaths(t *testing.T, nodes, zones int, script func(*task)) {
	t.Helper()
	t.Parallel()
	w := newWorld(rand.New(rand.NewPCG(1, 11)), shape{
		nodes: nodes, zones: zones, layout: fsm.Layout{TorrentShards: 3, MemberShards: 1}, snapshotAfterBytes: 32 << 10, deadAfter: 10 * time.Second,
	}, flagOptions())
	err := w.direct(func(s *task) {
		s.require("the cluster has started", s.whole)
		s.startLoad()
		s.sleep(2 * time.Second)
		script(s)
		for _, n := range s.members() {
			n.syncDelay = 0
			n.start()
		}
		s.sleep(time.Second)
		s.require("the cluster is whole", s.whole)
		s.conclude()
	})
	if err != nil {
		t.Error(err)
	}
}

// rebootBeside requires that every group serves again, unasked, after a reboot of A.
func (t *task) rebootBeside(a, b *node) {
	a.reboot()
	partners{task: t, a: a, b: b}.expectNoVouch(4 * time.Second)
	t.expect(!slices.ContainsFunc(b.process.host.Status().Groups, func(g replica.GroupStatus) bool { return g.Leader == 0 }), "a group is down\n%s", t.describe())
}

// The plan moves the first machine's replicas to the second, which dies before it is marked.
func TestAZoneThatDiesInTwoStepsIsSuspended(t *testing.T) {
	playDeaths(t, 6, 3, func(s *task) {
		s.nodes[2].kill()
		s.sleep(7 * time.Second)
		s.nodes[5].kill()
		s.sleep(12 * time.Second)
		s.rebootBeside(s.nodes[0], s.nodes[1])
	})
}

func TestADeadVoterIsSuspendedWhileASpareIsAwaited(t *testing.T) {
	playDeaths(t, 3, 0, func(s *task) {
		s.nodes[2].kill()
		s.sleep(8 * time.Second)
		s.growZone("", func() { s.nodes[3].kill() }) // It is planned the dead node's replicas, and gets none.
		s.sleep(4 * time.Second)
		s.rebootBeside(s.nodes[0], s.nodes[1])
	})
}

func TestRestartsDoNotPutASuspensionOff(t *testing.T) {
	playDeaths(t, 3, 0, func(s *task) {
		s.nodes[2].kill()
		for _, n := range s.nodes[:2] {
			s.sleep(4 * time.Second)
			n.kill()
			n.start()
		}
		s.sleep(4 * time.Second)
		s.rebootBeside(s.nodes[0], s.nodes[1])
	})
}

func TestARebootBesideAHungDiskNeedsNoOperator(t *testing.T) {
	playDeaths(t, 3, 0, func(s *task) {
		a, b, hung := s.nodes[0], s.nodes[1], s.nodes[2]
		early := a.disk.synced()
		hung.syncDelay = 45 * time.Second
		s.sleep(12 * time.Second)
		s.rebootBeside(a, b)
		partners{task: s}.expectServed(0, hung)
		a.restoreCopy(early, true)
		a.start()
		s.sleep(5 * time.Second)
	})
}

func TestOneRebootBesideADeadNodeDoesNotWaitForAFollower(t *testing.T) {
	playOutlived(t, func(p partners) {
		p.startFollower(p.b).down = true
		p.a.reboot()
		p.expectNoVouch(4 * time.Second)
	})
}

func TestARebootJustAfterASplitBesideADeadNodeNeedsNoOperator(t *testing.T) {
	for _, after := range []time.Duration{0, 5 * time.Millisecond, 100 * time.Millisecond} {
		t.Run(after.String(), func(t *testing.T) {
			playOutlived(t, func(p partners) {
				p.split()
				p.sleep(after)
				p.a.reboot()
				p.expectNoVouch(6 * time.Second)
			})
		})
	}
}

func TestARebootAsADeadVoterIsReplacedNeedsNoOperator(t *testing.T) {
	for _, step := range []string{"learners_promoted", "swaps_ended"} {
		for _, after := range []time.Duration{0, 2 * time.Millisecond, 5 * time.Millisecond} {
			t.Run(step+" and "+after.String(), func(t *testing.T) {
				playOutlived(t, func(p partners) {
					p.dead.disk = newDisk()
					p.dead.start()
					p.awaitCount(step, 5*time.Second)
					p.sleep(after)
					p.a.reboot()
					p.expectNoVouch(4 * time.Second)
				})
			})
		}
	}
}

// B starts once without its disk. Whichever of the two leads must learn that A has waived.
func TestAWaivedSuspensionIsRenewedOnceBothPartnersKeepUp(t *testing.T) {
	playOutlived(t, func(p partners) {
		p.b.cutPower()
		unmounted := p.b.disk
		p.b.disk = newDisk()
		p.b.start()
		p.expectDown(p.a, p.b)
		p.b.restoreCopy(unmounted, true)
		p.b.start()
		p.expectDown(p.a, p.b)
		vouch(p.task, p.b)
		p.expectServed(4*time.Second, p.a, p.b)
		p.rebootBeside(p.b, p.a)
	})
}

func TestARemovedNodeCountsAsDead(t *testing.T) {
	playDeaths(t, 4, 0, func(s *task) {
		s.network.streamCutPercent = 100
		s.administer(roster.Drain, s.nodes[2])
		s.administer(roster.Remove, s.nodes[2])
		bury(s.nodes[2])
		s.sleep(3 * time.Second)
		s.rebootBeside(s.nodes[0], s.nodes[1])
		s.network.streamCutPercent = 0
	})
}

// It counts as dead at once, but answers questions. Suspended, it would stay so until it had room.
func TestANodeThatRestartsOnAFullDiskIsNotSuspended(t *testing.T) {
	playDeaths(t, 3, 0, func(s *task) {
		full := s.nodes[2]
		full.diskFull = true
		for range 2 {
			full.kill()
			s.sleep(500 * time.Millisecond)
			full.start()
			s.sleep(3 * time.Second)
		}
		s.expect(s.nodes[0].statusOf(full).Dead && s.total("voters_suspended") == 0, "%d voters are suspended", s.total("voters_suspended"))
		full.kill()
		full.diskFull = false
	})
}

// A node of the last release would begin the child without it, and leave the swap without it.
func TestNoSuspensionIsHandedOnAtFeatureLevel6(t *testing.T) {
	suspendedIn := func(n *node, test func(replica.GroupStatus) bool) bool {
		return slices.ContainsFunc(n.process.host.Status().Groups, func(g replica.GroupStatus) bool {
			return test(g) && slices.ContainsFunc(g.Replicas, func(m replica.MemberStatus) bool { return m.Suspended })
		})
	}
	playOutlivedAt(t, levelSwitch{model.Level6, model.Level6}, func(p partners) {
		p.split()
		child := func(g replica.GroupStatus) bool { return g.Name == "torrent-1" }
		p.expect(!suspendedIn(p.a, child) && !suspendedIn(p.b, child), "the child begins with a suspension")
		p.sleep(3 * time.Second)
		swaps := func(g replica.GroupStatus) bool {
			return slices.ContainsFunc(g.Replicas, func(m replica.MemberStatus) bool { return m.Joining })
		}
		p.dead.disk = newDisk()
		p.dead.start()
		for range 300 {
			p.sleep(5 * time.Millisecond)
			p.expect(!suspendedIn(p.a, swaps), "a suspension lasts through a swap")
		}
		p.expect(p.total("swaps_ended") > 0, "no swap has ended")
	})
}
