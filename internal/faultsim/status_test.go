package faultsim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

func (n *node) hangDisk() { n.syncDelay = time.Hour }

// mendAll restarts each node whose disk hangs, and heals the rest.
func (t *task) mendAll() {
	for _, n := range t.members() {
		if n.syncDelay > 0 {
			n.syncDelay = 0
			n.kill()
		}
	}
	t.heal()
}

// expectTrueHeadline requires that each node's status says whether all its announces are acknowledged.
func (t *task) expectTrueHeadline(nodes ...*node) {
	for _, n := range nodes {
		status := n.process.host.Status()
		stream := t.offer(200*time.Millisecond, n)
		t.expect((stream.refused == 0) == (status.Ready && status.ShardsDown == 0),
			"node %d refuses %d announces, and is ready: %t, with %d shards down", n.id, stream.refused, status.Ready, status.ShardsDown)
	}
}

func TestTwoHungDisksShowInTheStatus(t *testing.T) {
	t.Parallel()
	play(t, 3, 2, func(s *task) {
		s.nodes[1].hangDisk()
		s.nodes[2].hangDisk()
		s.offer(12*time.Second, s.nodes...)
		s.expectTrueHeadline(s.nodes...)
		s.expect(!s.nodes[0].process.host.InService() && s.nodes[1].status().DiskStalled, "node 1 is in service, or no disk is named")
	})
}

func TestTheStatusCountsTheShardsThatAreDown(t *testing.T) {
	t.Parallel()
	partly := 0
	play(t, 5, 6, func(s *task) {
		bury(pick(s.world, s.members()))
		bury(pick(s.world, s.members()))
		s.sleep(6 * time.Second)
		s.expectTrueHeadline(s.members()...)
		if status := s.members()[0].process.host.Status(); status.Ready && status.ShardsDown > 0 {
			partly++
		}
	})
	if partly == 0 {
		t.Error("no cluster lost only some of its shards")
	}
}

func TestARebootBesideAHungDiskAsksForAVouch(t *testing.T) {
	t.Parallel()
	play(t, 3, 2, func(s *task) {
		rebooted := s.nodes[0]
		s.nodes[1].hangDisk()
		s.offer(8*time.Second, rebooted)
		rebooted.cutPower()
		rebooted.start()
		s.sleep(8 * time.Second)
		s.expect(rebooted.status().NeedsVouch, "the status asks for no vouch")
		vouch(s, rebooted)
		s.sleep(3 * time.Second)
		s.expect(s.offer(time.Second, rebooted).refused == 0, "announces are refused after the vouch")
	})
}

func TestAHungDisksReplicasMoveToASpareNode(t *testing.T) {
	t.Parallel()
	play(t, 4, 1, func(s *task) {
		s.nodes[0].hangDisk()
		s.offer(s.deadAfter+10*time.Second, s.nodes[1:]...)
		s.nodes[1].kill()
		s.sleep(3 * time.Second)
		s.expect(s.offer(time.Second, s.nodes[2:]...).refused == 0, "announces are refused\n%s", s.describe())
		s.mendAll()
	})
}

// Each seed breaks links, hangs disks and kills nodes, and then makes the largest loss that any status allows, of the soundest nodes.
func TestEveryLossThatTheStatusAllowsIsSurvived(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for _, nodes := range []int{roster.VotersMin, roster.VotersMax} {
		losses := 0
		playZoned(t, nodes, roster.Replicas(nodes), 16, func(s *task) {
			for range s.random.IntN(nodes/2 + 2) {
				n := pick(s.world, s.nodes)
				breakLink := func() { s.sever(true, n, pick(s.world, s.except(n))) }
				pick(s.world, []func(){breakLink, breakLink, breakLink, n.hangDisk, n.kill})()
			}
			s.sleep(10 * time.Second)
			allowed := 0
			for _, n := range s.running() {
				allowed = max(allowed, new(n.process.host.Status()).Tolerance().CanLoseNodes)
			}
			for range allowed {
				losses++
				slices.MinFunc(s.running(), func(a, b *node) int { return a.faults() - b.faults() }).kill()
			}
			s.sleep(6 * time.Second)
			serves := func(n *node) bool { return s.offer(200*time.Millisecond, n).refused == 0 }
			s.expect(allowed == 0 || slices.ContainsFunc(s.running(), serves), "no node serves after the loss of %d\n%s", allowed, s.describe())
			s.mendAll()
		})
		if losses == 0 {
			t.Errorf("no status of %d nodes allowed a loss", nodes)
		}
	}
}

func (n *node) faults() (count int) {
	for _, other := range n.world.nodes {
		if n.syncDelay > 0 || n.world.network.cut[link{n.id, other.id}] {
			count++
		}
	}
	return count
}

func (w *world) running() []*node {
	return slices.DeleteFunc(w.members(), func(n *node) bool { return n.process == nil })
}

// A false vouch loses what A and B acknowledged. B still has it. It must not pass for a replica that is catching up, nor be overwritten.
func TestAReplicaThatItsLeaderContradictsStops(t *testing.T) {
	t.Parallel()
	for name, away := range map[string]time.Duration{"by_entries": 0, "by_either": 3 * time.Second, "by_a_snapshot": 12 * time.Second} {
		t.Run(name, func(t *testing.T) {
			playSmall(t, levelSwitch{}, 1, func(s *task) {
				s.options.Promise = 1 + slices.Index(promises, refusal) // The others are broken on purpose.
				a, b, c := s.nodes[0], s.nodes[1], s.nodes[2]
				c.kill()
				copied := a.disk.synced()
				s.livePeer()
				b.kill()
				a.restoreCopy(copied, true)
				a.start()
				c.start()
				vouch(s, a)
				s.offer(away, a)
				s.livePeer()
				b.start()
				s.sleep(5 * time.Second)
				stopped := func(line string) bool {
					return strings.HasPrefix(line, "torrent-0") && strings.Contains(line, "acknowledged writes that its leader lacks")
				}
				s.expect(slices.ContainsFunc(strings.Split(s.describe(), "\n"), stopped), "the status is\n%s", s.describe())
			})
		})
	}
}
