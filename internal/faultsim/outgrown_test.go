package faultsim

import (
	"slices"
	"testing"
	"time"
)

// The two later nodes have rebooted, so their replicas of the child need an answer from the machine that has never had one.
func TestAMachineFromBeforeTheGrowthAnswersForShardsThatWereSplitOffSince(t *testing.T) {
	t.Parallel()
	w := scriptedWorld(1, 0)
	w.options.Promise = slices.Index(promises, finality) + 1 // What it does alone is a known bug.
	err := w.direct(func(s *task) {
		first := s.nodes[0]
		s.require("the node has started", s.whole)
		early := first.disk.synced()
		addNode(s, first)
		addNode(s, first)
		s.sleep(time.Second)
		s.require("the cluster has grown", s.whole)
		shards := s.layout.TorrentShards + 1
		s.wantShards(shards)
		s.require("a shard has split", func() bool { return s.layout.TorrentShards == shards && s.whole() })
		for _, n := range s.nodes {
			n.cutPower()
			n.gone = n != first // so that it knows of no other
		}
		first.restoreCopy(early, true)
		first.start()
		s.sleep(3 * time.Second)
		s.expect(first.process.host.Ready(), "it has not served alone")
		for _, n := range s.nodes {
			n.gone = false
			n.start()
		}
		s.require("the others serve every group", first.process.host.IsASpentFork)
	})
	if err != nil {
		t.Error(err)
	}
}
