package replica

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
)

// A vote that a power cut could undo would let a replica vote twice in a term.
func TestAVoteLeavesOnlyAfterItsSync(t *testing.T) {
	c := newTestCluster(t, 1)
	old, voter := c.roles()
	old.queue, voter.unsynced = func(roster.NodeID, int, func()) {}, []func(){}
	elects := func() bool {
		for range 20 * time.Second / tickInterval {
			c.run(tickInterval, tickInterval)
			for _, n := range c.nodes {
				if n != old && n.replica().node.BasicStatus().RaftState == raft.StateLeader {
					return true
				}
			}
		}
		return false
	}
	if elects() {
		t.Error("a leader was elected by a vote that is not on disk")
	}
	voter.inputs, voter.unsynced = append(voter.inputs, voter.unsynced...), nil
	if !elects() {
		t.Error("no leader was elected after the sync")
	}
}
