package replica

import (
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
)

func TestABurstFromASickNodeWaitsBehindOtherAnnounces(t *testing.T) {
	c := newTestCluster(t, 1)
	leader, sick := c.roles()
	leader.health.findings = map[roster.NodeID]finding{sick.config.Self: {Distrusted: true}}
	leader.health.judgeAt = c.now + time.Hour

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
