package faultsim

import (
	"fmt"
	"testing"
	"time"
)

// playWithShortLogs has snapshots come so often that a node which is away for long needs new ones.
func playWithShortLogs(t *testing.T, seed uint64, script func(*task)) {
	t.Helper()
	err := scriptedWorld(3, seed).direct(func(s *task) {
		s.snapshotAfterBytes = 1 << 10
		for _, n := range s.nodes {
			n.kill()
			n.start()
		}
		s.require("the cluster has started", s.whole)
		script(s)
		s.conclude()
	})
	if err != nil {
		t.Error(err)
	}
}

// The node that returns has put off its loads for snapshots, and then a majority needs it.
func TestANodeThatAwaitsSnapshotsStandsInForOneThatDies(t *testing.T) {
	for seed, after := range []time.Duration{0, 30 * time.Millisecond, 200 * time.Millisecond, 900 * time.Millisecond} {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			t.Parallel()
			playWithShortLogs(t, uint64(seed), func(s *task) {
				away, dies, stays := s.nodes[2], s.nodes[seed%2], s.nodes[1-seed%2]
				away.kill()
				s.offer(15*time.Second, s.nodes[:2]...)
				away.start()
				s.sleep(after)
				dies.kill()
				s.sleep(8 * time.Second)
				stream := s.offer(2*time.Second, away, stays)
				s.expect(stream.refused == 0 && stream.percentile(100) < time.Second, "%d were refused, and one took %v", stream.refused, stream.percentile(100))
				s.expect(away.process.host.Counters()["snapshots_installed"] > 0, "it needed no snapshot")
				dies.start()
				s.require("the cluster is whole", s.whole)
			})
		})
	}
}

// Slow disks make snapshots fall behind, so that entries are released from memory while a node lacks them.
func TestReleasedEntriesOutlastCrashes(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			playWithShortLogs(t, seed, func(s *task) {
				s.nodes[2].kill()
				s.nodes[0].syncDelay, s.nodes[1].syncDelay = 140*time.Millisecond, 140*time.Millisecond
				s.offer(8*time.Second, s.nodes[:2]...)
				s.expect(s.total("logs_released") > 0, "nothing was released")
				s.nodes[2].start()
				s.sleep(s.between(0, time.Second))
				for _, n := range s.nodes[:1+seed] {
					n.kill()
				}
				for _, n := range s.nodes {
					n.syncDelay = 0
					n.start()
				}
				s.require("the cluster is whole", s.whole)
			})
		})
	}
}
