package replica

import (
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
)

// queueUp lets a queue on the link between two nodes grow to a length, and returns how to run the cluster from then on.
func (c *testCluster) queueUp(from, to *testNode, length time.Duration) (run func(time.Duration)) {
	type queued struct {
		at      time.Duration
		deliver func()
	}
	var queue []queued
	began := c.now
	from.queue = func(node roster.NodeID, _ int, deliver func()) {
		if node != to.config.Self {
			deliver()
			return
		}
		queue = append(queue, queued{c.now + min(c.now-began, length), deliver})
	}
	run = func(length time.Duration) {
		for range length / tickInterval {
			for ; len(queue) > 0 && queue[0].at <= c.now; queue = queue[1:] {
				queue[0].deliver()
			}
			c.run(tickInterval, tickInterval)
		}
	}
	run(2*length + time.Second)
	return run
}

func TestABatchIsNotSentAgainWhileItsAnswerIsInAQueue(t *testing.T) {
	c := newTestCluster(t, 1)
	leader, follower := c.roles()
	run := c.queueUp(leader, follower, 2*time.Second)
	var got outcomes
	follower.Submit(shard, Bulk, nil, got.done)
	run(requestTimeout + time.Second)
	if resent := follower.counters[batchesResent]; got.served != 1 || resent != 0 {
		t.Fatalf("got %+v, after %d copies", got, resent)
	}
}

func TestTheNearestTripIsLongOnlyIfAllLinksAre(t *testing.T) {
	c := newTestCluster(t, 1)
	n := c.nodes[0]
	c.queueUp(n, c.nodes[1], time.Second)
	if trip := n.NearestTrip(); trip > 2*tickInterval {
		t.Errorf("beside a prompt link it is %v", trip)
	}
	n.queue = func(roster.NodeID, int, func()) {}
	c.run(time.Second, tickInterval)
	if trip := n.NearestTrip(); trip < time.Second-2*tickInterval {
		t.Errorf("after a second of silence it is %v", trip)
	}
}
