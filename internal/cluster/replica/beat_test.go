package replica

import (
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

const (
	beatTestShards = 6
	beatTestStep   = 250 * time.Microsecond
)

// timed submits a request, and raises longest to the time that it takes.
func (n *testNode) timed(t *testing.T, group fsm.Group, kind Kind, longest *time.Duration) {
	t.Helper()
	began := n.cluster.now
	n.Submit(group, kind, []byte{0}, func(_ []byte, err error) {
		if *longest = max(*longest, n.cluster.now-began); err != nil {
			t.Error(err)
		}
	})
}

// offer gives each of the nodes 4,000 announces a second for the shards that they lead, and returns the longest wait that ended.
func (c *testCluster) offer(t *testing.T, nodes []*testNode, length time.Duration) time.Duration {
	t.Helper()
	var shards []fsm.Group
	for _, n := range nodes {
		for _, group := range n.layout.TorrentGroups() {
			if n.Leads(group) {
				shards = append(shards, group)
			}
		}
	}
	c.longestWait = 0
	for end := c.now + length; c.now < end; c.run(beatTestStep, beatTestStep) {
		for _, n := range nodes {
			n.timed(t, shards[int(c.now/beatTestStep)%len(shards)], Bulk, &c.longestWait)
		}
	}
	return c.longestWait
}

func newBusyCluster(t *testing.T) *testCluster {
	t.Helper()
	c := newTestCluster(t, beatTestShards)
	c.offer(t, c.nodes, 6*tickInterval)
	return c
}

func TestNodesThatAreOutOfStepComeToShareOneSyncABeat(t *testing.T) {
	const beats = 20
	c := newBusyCluster(t)
	for i, n := range c.nodes {
		n.beat.beganAt = c.now - time.Duration(i)*periodMax/3
	}
	c.offer(t, c.nodes, 7*periodMax/2)
	for _, n := range c.nodes {
		n.syncs = 0
	}
	var routine, announce time.Duration
	for range beats {
		c.nodes[1].timed(t, shard, Routine, &routine)
		announce = max(announce, c.offer(t, c.nodes, periodMax))
	}
	for i, n := range c.nodes {
		if n.syncs != beats {
			t.Errorf("node %d synced %d times in %d beats", i+1, n.syncs, beats)
		}
	}
	if routine == 0 || max(announce, routine) > periodMax {
		t.Errorf("an announce took %v, and a routine command %v", announce, routine)
	}
}

func TestOtherRequestsDoNotWaitForABeat(t *testing.T) {
	c := newBusyCluster(t)
	var command, query time.Duration
	for i := range 30 {
		c.nodes[i%3].timed(t, shard, Command, &command)
		c.nodes[i%3].timed(t, shard, Query, &query)
		c.offer(t, c.nodes, 11*time.Millisecond)
	}
	if command > 2*smallClusterDelayMax || query > 0 {
		t.Errorf("a command took %v, and a query %v", command, query)
	}
}

func TestASilentPeerHoldsABeatUpOnlyBriefly(t *testing.T) {
	c := newBusyCluster(t)
	c.run(2*periodMax, beatTestStep)
	c.nodes[2].queue = func(roster.NodeID, int, func()) {}
	first, later := c.offer(t, c.nodes[:2], 4*periodMax), c.offer(t, c.nodes[:2], 4*periodMax)
	if first > periodMax*3/2 || later == 0 || later > periodMax {
		t.Errorf("announces took up to %v, and then %v", first, later)
	}
}

func TestTheBeatEndsWithTheLoad(t *testing.T) {
	c := newBusyCluster(t)
	c.run(10*tickInterval, time.Millisecond)
	longest := -time.Second
	for i := range 100 {
		c.nodes[i%3].timed(t, shard, Bulk, &longest)
		c.run(3*time.Millisecond, time.Millisecond)
	}
	if longest != 0 {
		t.Errorf("an announce waited %v on a nearly idle cluster", longest)
	}
}
