package replica

import (
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
)

func TestABurstFromASickNodeWaitsBehindOtherAnnounces(t *testing.T) {
	c := newTestCluster(t, 1)
	leader, sick := c.roles()
	var late []func()
	sick.queue = func(_ roster.NodeID, _ int, deliver func()) { late = append(late, deliver) }
	for range 20 { // It stalls, and is then on probation.
		c.run(500*time.Millisecond, tickInterval)
		for ; len(late) > 0; late = late[1:] {
			late[0]()
		}
	}
	sick.queue = nil
	if c.run(time.Second, tickInterval); !leader.health.OnProbation(sick.config.Self) {
		t.Fatal("the node was not found sick")
	}

	const burst = 4 * batchCommandsMax
	var ofSick, ofLeader outcomes
	for range burst {
		sick.Submit(shard, Bulk, nil, ofSick.done)
	}
	c.run(20*time.Millisecond, time.Millisecond)
	leader.Submit(shard, Bulk, nil, ofLeader.done)
	c.run(20*time.Millisecond, time.Millisecond)
	if ofLeader.served != 1 || ofSick.served > burst/2 {
		t.Fatalf("after 40 ms the leader's own has %+v, and the burst %+v", ofLeader, ofSick)
	}
	c.run(burst*throttledCommandTime, time.Millisecond)
	if ofSick.served != burst {
		t.Fatalf("the burst ends with %+v", ofSick)
	}
}
