package faultsim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

const scenario = "scenario"

func scriptedWorld(nodes int, seed uint64) *world {
	return newWorld(rand.New(rand.NewPCG(seed, 1)), shape{
		nodes: nodes, layout: fsm.Layout{TorrentShards: 6, MemberShards: 2}, snapshotAfterBytes: 32 << 10, deadAfter: 30 * time.Second,
	}, flagOptions())
}

// play runs a script on a cluster that has settled, once for each of a few seeds.
// All the checkers watch it too.
func play(t *testing.T, nodes int, seeds uint64, script func(*task)) {
	t.Helper()
	for seed := range seeds {
		err := scriptedWorld(nodes, seed).direct(func(s *task) {
			s.require("the cluster has started", s.whole)
			s.sleep(s.between(3*time.Second, 4*time.Second))
			script(s)
		})
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func (t *task) expect(holds bool, format string, args ...any) {
	if !holds {
		t.fail(scenario, format, args...)
	}
}

// traffic is an open-loop stream of announces to every shard.
type traffic struct {
	latencies []time.Duration
	refused   int
}

func (t *task) offer(length time.Duration, through ...*node) *traffic {
	stream, waiting := new(traffic), 0
	for end := t.now + length; t.now < end; t.sleep(10 * time.Millisecond) {
		a, n := t.newPeer(), pick(t.world, through)
		a.InfoHash = model.InfoHash{byte(t.random.IntN(64))}
		waiting++
		t.spawn(func(client *task) {
			began := client.now
			if client.via(n).announce(&a) != nil {
				stream.refused++
			}
			stream.latencies = append(stream.latencies, client.now-began)
			waiting--
		})
	}
	t.require("the announces are answered", func() bool { return waiting == 0 })
	slices.Sort(stream.latencies)
	return stream
}

func (s *traffic) percentile(p int) time.Duration { return s.latencies[(len(s.latencies)-1)*p/100] }

func (w *world) total(counter string) (sum uint64) {
	for _, n := range w.members() {
		if n.process != nil {
			sum += n.process.host.Counters()[counter]
		}
	}
	return sum + w.counts[counter]
}

func (n *node) status() replica.NodeStatus {
	nodes := n.process.host.Status().Nodes
	return nodes[slices.IndexFunc(nodes, func(s replica.NodeStatus) bool { return s.ID == n.id })]
}

// A and B acknowledge while C is down. A returns without that, and B is away.
func TestOldDiskAndLaggingNodeMakeNoMajority(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	returns := map[string]func(a *node, copied *disk){
		"empty":              func(a *node, _ *disk) { a.kill(); a.disk = newDisk() },
		"old":                func(a *node, copied *disk) { a.restoreCopy(copied, false) },
		"old after a reboot": func(a *node, copied *disk) { a.restoreCopy(copied, true) },
	}
	for name, comeBack := range returns {
		for how, leave := range map[string]func(*node){"killed": (*node).kill, "without power": (*node).cutPower} {
			t.Run(fmt.Sprintf("A is %s and B %s", name, how), func(t *testing.T) {
				play(t, 3, 3, func(s *task) { s.loseAcknowledgedDisk(comeBack, leave) })
			})
		}
	}
}

func (t *task) loseAcknowledgedDisk(comeBack func(*node, *disk), leave func(*node)) {
	order := t.random.Perm(3)
	a, b, c := t.nodes[order[0]], t.nodes[order[1]], t.nodes[order[2]]
	copied := a.disk.synced()
	c.kill()
	for range 4 {
		t.livePeer()
	}
	t.sleep(3 * time.Second)
	leave(b)
	comeBack(a, copied)
	a.start()
	c.start()

	stream := t.offer(12*time.Second, a, c)
	t.expect(stream.refused == len(stream.latencies), "A and C acknowledged %d announces", len(stream.latencies)-stream.refused)
	for member := model.MemberID(1); member <= memberCount; member++ {
		_, err := ledger.GetMember.Call(t.via(pick(t.world, []*node{a, c})), t.layout.MemberGroup(member), &member)
		t.expect(err != nil, "A and C served member %d", member)
	}
	t.expect(!a.process.host.Ready() && !c.process.host.Ready(), "A or C says that it is ready")

	rebooted := b.restartMarker.record == nil
	b.start()
	t.sleep(newsDelay)
	t.require("the cluster is whole", func() bool {
		if rebooted { // An A that has given its replicas up cannot clear B.
			t.vouchWhereAsked(anyGroup, a)
		}
		return t.whole()
	})
	t.conclude()
}

// A and B acknowledge while C is down. B loses its disk, and A returns rebooted with an old one.
func TestAnEmptyVoterClearsNoOldDisk(t *testing.T) {
	t.Parallel()
	play(t, 3, 3, func(s *task) {
		a, b, c := s.nodes[0], s.nodes[1], s.nodes[2]
		copied := a.disk.synced()
		c.kill()
		s.livePeer()
		a.restoreCopy(copied, true)
		b.kill()
		b.disk = newDisk()
		for _, n := range s.nodes {
			n.start()
		}
		stream := s.offer(8*time.Second, s.nodes...)
		s.expect(stream.refused == len(stream.latencies), "%d announces were acknowledged", len(stream.latencies)-stream.refused)
	})
}

func TestPowerCutBesideAnEmptyReplicaAsksForAVouch(t *testing.T) {
	t.Parallel()
	play(t, 3, 3, func(s *task) {
		s.livePeer()
		for _, n := range s.nodes {
			n.cutPower()
		}
		s.nodes[0].disk = newDisk()
		for _, n := range s.nodes {
			n.start()
		}
		s.sleep(5 * time.Second)
		for _, n := range s.nodes[1:] {
			s.expect(n.status().NeedsVouch, "a node with a sound disk is %+v", n.status())
			vouch(s, n)
			s.sleep(time.Second)
		}
		s.require("the cluster is whole", s.whole)
		s.conclude()
	})
}

// A and B acknowledge while C is down. A reboots with its log cut short, and B is away.
func TestAVouchDoesNotPassALogThatWasCutShort(t *testing.T) {
	t.Parallel()
	play(t, 3, 3, func(s *task) {
		s.loseAcknowledgedDisk(func(a *node, _ *disk) {
			a.cutPower()
			a.cutLog()
			s.after(2*time.Second, func() { vouch(s, a) })
		}, (*node).kill)
	})
}

func TestAcknowledgementsResumeWithinTwoSeconds(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for _, death := range []struct {
		name  string
		die   func(*node)
		limit time.Duration
	}{
		{"power cut", (*node).cutPower, 2 * time.Second},
		{"killed", (*node).kill, 2 * time.Second},
		{"resigned", func(n *node) {
			n.process.enqueue(n.process.host.Resign)
			n.world.after(300*time.Millisecond, n.kill)
		}, 200 * time.Millisecond},
	} {
		var worst time.Duration
		play(t, 3, 20, func(s *task) {
			s.after(s.between(time.Second, 2*time.Second), func() { death.die(s.nodes[0]) })
			stream := s.offer(4*time.Second, s.nodes[1:]...)
			worst = max(worst, stream.percentile(100))
			s.expect(stream.refused == 0 && worst < death.limit, "%s: %d refused, and the slowest took %v", death.name, stream.refused, worst)
			s.expect(s.nodes[0].process == nil && s.nodes[1].status().Leads+s.nodes[2].status().Leads == 10, "the survivors do not lead")
		})
		t.Logf("%s: the slowest announce took %v of simulated time", death.name, worst)
	}
}

func TestOneSlowDiskDoesNotMoveLatency(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	play(t, 3, 3, func(s *task) {
		before := s.offer(5*time.Second, s.nodes...)
		slow := s.nodes[0]
		s.expect(slow.status().Leads > 0, "the node leads nothing")
		slow.syncDelay = 500 * time.Millisecond
		after := s.offer(10*time.Second, s.nodes...)
		s.expect(after.refused == 0 && after.percentile(99) < before.percentile(99)*3/2,
			"p99 went from %v to %v, with %d refused", before.percentile(99), after.percentile(99), after.refused)
		s.expect(slow.status().SlowDisk && slow.status().Leads == 0, "the slow node is %+v", slow.status())
		t.Logf("p99 went from %v to %v of simulated time", before.percentile(99), after.percentile(99))
	})
}

func TestLeadersMoveAroundABrokenLink(t *testing.T) {
	t.Parallel()
	play(t, 3, 3, func(s *task) {
		s.network.cut[link{1, 2}] = true
		s.sleep(6 * time.Second)
		stream := s.offer(2*time.Second, s.nodes...)
		s.expect(stream.refused == 0, "%d announces were refused", stream.refused)
	})
}

func TestLeadersMoveAroundABrokenLinkBesideANodeOnProbation(t *testing.T) {
	t.Parallel()
	for _, cut := range []link{{3, 5}, {3, 4}} {
		play(t, 5, 1, func(s *task) {
			s.afflict(s.nodes[3], ailment{delay: 200 * time.Millisecond}, 8*time.Second)
			s.sleep(12 * time.Second)
			found := s.nodes[0].statusOf(s.nodes[3]).Sickness
			s.expect(found != nil && found.Symptom == "", "node 4 is not on probation: %+v", found)
			s.network.cut[cut] = true
			s.sleep(3 * time.Second)
			stream := s.offer(2*time.Second, s.nodes...)
			s.expect(stream.refused == 0, "with %v cut, %d announces were refused", cut, stream.refused)
		})
	}
}

func TestTheDirectoryFollowsOnAStalledDiskOrItsNodeIsNotReady(t *testing.T) {
	t.Parallel()
	play(t, 3, 1, func(s *task) {
		leads := func(n *node) bool { return n.process.host.Leads(fsm.Directory) }
		stalled := s.nodes[slices.IndexFunc(s.nodes, leads)]
		other := s.nodes[int(stalled.id)%len(s.nodes)]
		stalled.syncDelay = time.Hour
		s.require("another node leads", func() bool { return !leads(stalled) && slices.ContainsFunc(s.nodes, leads) })
		follows := func(megabytes int) bool {
			for range 4 * megabytes {
				// The directory refuses it, which takes an entry all the same.
				command := slices.Concat(directory.PresentToken.Encode(new(directory.NodeToken))[:1], make([]byte, 256<<10))
				s.insist(func() error { _, err := s.via(other).Propose(fsm.Directory, command); return err })
			}
			_, err := s.via(stalled).request(fsm.Directory, replica.Barrier, nil)
			return err == nil
		}
		s.expect(follows(3) && stalled.process.host.InService(), "the node does not follow through 3 MiB")
		s.expect(!follows(20), "the node follows for ever, so this test needs more")
		s.expect(!stalled.process.host.InService(), "a node that fails its barriers is in service")
	})
}

func TestNodeLeftAloneRefuses(t *testing.T) {
	t.Parallel()
	for _, ways := range [][2]bool{{true, true}, {true, false}, {false, true}} {
		play(t, 3, 2, func(s *task) {
			alone := s.nodes[0]
			s.cutOff(alone, ways[0], ways[1])
			stream := s.offer(6*time.Second, alone)
			s.expect(stream.refused == len(stream.latencies), "%v: %d were acknowledged", ways, len(stream.latencies)-stream.refused)
			s.expect(!alone.process.host.Ready(), "%v: it says that it is ready", ways)
			stream = s.offer(time.Second, alone)
			s.expect(stream.percentile(100) < 100*time.Millisecond, "%v: a refusal still takes %v", ways, stream.percentile(100))
			s.expect(s.offer(time.Second, s.nodes[1:]...).refused == 0, "%v: the others refuse", ways)
		})
	}
}

func TestBadClockNeitherStampsNorLeads(t *testing.T) {
	t.Parallel()
	for _, offsetMs := range []int64{-model.DayMs, model.DayMs} {
		play(t, 3, 2, func(s *task) {
			s.nodes[0].clockOffsetMs = offsetMs
			stream, status := s.offer(5*time.Second, s.nodes...), s.nodes[0].status()
			s.expect(stream.refused == 0 && s.total("stamps_corrected") > 0, "%d refused, or no stamp corrected", stream.refused)
			s.expect(status.BadClock && status.Leads == 0, "the node is %+v", status)
		})
	}
}

func TestRebootWithAPeerMissingWaitsForTheOperator(t *testing.T) {
	t.Parallel()
	play(t, 3, 2, func(s *task) {
		rebooted := s.nodes[1]
		s.nodes[0].cutPower()
		rebooted.cutPower()
		rebooted.start()
		stream := s.offer(5*time.Second, s.nodes[1:]...)
		s.expect(stream.refused == len(stream.latencies) && rebooted.status().NeedsVouch, "the rebooted node is %+v", rebooted.status())
		s.expect(!s.nodes[2].status().NeedsVouch, "the node that stayed up asks for a vouch")
		vouch(s, rebooted)
		s.sleep(2 * time.Second)
		s.expect(s.offer(time.Second, s.nodes[1:]...).refused == 0, "announces are refused after the vouch")
	})
}

func TestASilentNodeIsNotSaidToHoldNothingOfAShardThatNobodyKnows(t *testing.T) {
	t.Parallel()
	play(t, 7, 1, func(s *task) {
		held := s.nodes[6].status().Replicas
		for _, n := range s.nodes {
			n.kill()
		}
		s.nodes[0].start()
		s.sleep(2 * time.Second)
		seen := s.nodes[0].statusOf(s.nodes[6]).Replicas
		s.expect(held > 0 && seen >= held, "a node with %d replicas is said to have %d", held, seen)
	})
}

func TestDeadNodeIsRebuiltUnasked(t *testing.T) {
	t.Parallel()
	play(t, 4, 2, func(s *task) {
		s.startLoad()
		destroy(s, s.nodes[0])
		s.require("the replicas are rebuilt", func() bool { return s.harmed == nil })
		s.nodes[1].cutPower()
		s.nodes[1].gone = true
		s.conclude()
	})
}

func TestClusterGrowsFromOneNodeAndSpreadsItsLeaders(t *testing.T) {
	t.Parallel()
	play(t, 1, 2, func(s *task) {
		s.startLoad()
		for range 4 {
			addNode(s, s.nodes[0])
			s.sleep(s.between(0, 3*time.Second))
		}
		s.require("the work is spread", func() bool {
			return s.whole() && !slices.ContainsFunc(s.nodes, func(n *node) bool {
				return n.status().Leads < 1 || n.status().Leads > 3 || n.status().Replicas != 10*3/5
			})
		})
		s.conclude()
	})
}
