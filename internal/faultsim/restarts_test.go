package faultsim

import (
	"slices"
	"testing"
	"time"
)

func TestANodeThatWasAwayForLongLoadsNoSnapshotThatIsReplaced(t *testing.T) {
	t.Parallel()
	err := scriptedWorld(3, 1).direct(func(s *task) {
		s.snapshotAfterBytes = 2 << 10
		for _, n := range s.nodes {
			n.kill()
			n.start()
		}
		s.require("the cluster has started", s.whole)
		away := s.nodes[2]
		away.kill()
		s.offer(25*time.Second, s.nodes[:2]...)
		away.start()
		s.require("the cluster is whole", s.whole)
		counters, shards := away.process.host.Counters(), uint64(s.layout.TorrentShards)
		s.expect(counters["loads_skipped"] >= shards, "it skipped %d loads for %d snapshots", counters["loads_skipped"], counters["snapshots_installed"])
		s.conclude()
	})
	if err != nil {
		t.Fatal(err)
	}
}

// The shards take up to 10 s to load here, which stands for a large state.
func TestAfterARestartOfAllNoNodeIsReadyBeforeAnnouncesAreServed(t *testing.T) {
	t.Parallel()
	play(t, 3, 2, func(s *task) {
		s.offer(time.Second, s.nodes...)
		for _, n := range s.nodes {
			n.kill()
		}
		for _, n := range s.nodes {
			n.start()
			for i, shard := range s.layout.TorrentGroups() {
				n.process.busyUntil[shard] = s.now + time.Duration(i)*2*time.Second
			}
		}
		ready := func(n *node) bool { return n.process.host.InService() }
		s.require("a node is ready", func() bool { return slices.ContainsFunc(s.nodes, ready) })
		stream := s.offer(time.Second, s.nodes[slices.IndexFunc(s.nodes, ready)])
		s.expect(stream.refused == 0 && stream.percentile(100) < time.Second, "%d were refused, and one took %v", stream.refused, stream.percentile(100))
	})
}

func TestASlowDiskBesideADeadNodeMovesNoShard(t *testing.T) {
	t.Parallel()
	const syncTime = 300 * time.Millisecond
	play(t, 3, 2, func(s *task) {
		s.nodes[0].kill()
		s.sleep(8 * time.Second)
		elections := s.total("elections_won")
		s.nodes[1].syncDelay = syncTime
		stream := s.offer(8*time.Second, s.nodes[1:]...)
		s.expect(s.total("elections_won") == elections, "there were %d elections", s.total("elections_won")-elections)
		s.expect(stream.refused == 0 && stream.percentile(100) < 5*syncTime, "%d were refused, and one took %v", stream.refused, stream.percentile(100))
	})
}
