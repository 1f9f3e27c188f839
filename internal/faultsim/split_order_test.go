package faultsim

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

func (w *world) votersOf(group fsm.Group) (voters []*node) {
	groups := w.nodes[0].process.host.Status().Groups
	for _, r := range groups[slices.IndexFunc(groups, func(g replica.GroupStatus) bool { return g.Group == group })].Replicas {
		if r.Voter {
			voters = append(voters, w.nodes[r.Node-1])
		}
	}
	return voters
}

func TestKnownBugAShardThatIsDownHoldsUpTheOthersSplits(t *testing.T) {
	t.Parallel()
	play(t, 9, 1, func(s *task) {
		shards, spared := s.layout.TorrentGroups(), s.votersOf(fsm.Roster)
		victims := func(shard fsm.Group) []*node {
			return slices.DeleteFunc(s.votersOf(shard), func(n *node) bool { return slices.Contains(spared, n) })
		}
		down := slices.IndexFunc(shards, func(shard fsm.Group) bool { return len(victims(shard)) >= 2 })
		bury(victims(shards[down])[:2]...)
		s.wantShards(2 * len(shards))
		s.sleep(5 * time.Second)
		knownbug.ExpectUnsized(t, s.layout.Splits > down, "with %v down, %d of %d shards have split", shards[down], s.layout.Splits, len(shards))
	})
}
