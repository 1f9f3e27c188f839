package replica

import (
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
)

func TestEntriesInMemoryAreBoundedWhileSnapshotsFallBehind(t *testing.T) {
	const unitBytes = 64 << 10
	c := newTestCluster(t, 1)
	leader, away := c.roles()
	cut := func(from *testNode) func(roster.NodeID, int, func()) {
		return func(to roster.NodeID, _ int, deliver func()) {
			if from != away && to != away.config.Self {
				deliver()
			}
		}
	}
	for _, n := range c.nodes {
		n.config.SnapshotAfterBytes, n.snapshotting, n.queue = unitBytes, true, cut(n) // as if that of another group never ended
	}
	var got outcomes
	const commands = 400 // six times the limit
	for range commands {
		leader.Submit(shard, Command, make([]byte, 16<<10), got.done)
		c.run(tickInterval, tickInterval)
		for i, n := range c.nodes {
			if held := n.groupByName[shard].replica.log.bytes; held > (heldMultiplier+4)*unitBytes {
				t.Fatalf("node %d holds %d bytes", i+1, held)
			}
		}
	}
	if !leader.groupByName[shard].replica.released() || got.served != commands {
		t.Fatalf("got %+v, and nothing was released", got)
	}

	// The only snapshot is one that the log no longer continues, and no other is due.
	for _, n := range c.nodes {
		n.snapshotting, n.queue, n.groupByName[shard].replica.snapshots.loggedBytes = false, nil, 0
	}
	c.run(5*time.Second, tickInterval)
	applied := away.groupByName[shard].stateMachine.(*tally).commands
	if installed := away.counters[snapshotsInstalled]; applied != commands || installed != 1 {
		t.Errorf("the node that was away has %d commands, from %d snapshots", applied, installed)
	}
}
