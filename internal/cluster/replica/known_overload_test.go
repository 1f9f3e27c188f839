package replica

import (
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// A leader sends each announce to two followers and its reply to one. Every node's link carries two thirds of that.
func TestKnownBugFollowersOverrunALeadersFullLink(t *testing.T) {
	const perTick, commandBytes = 150, 100
	const byteTime = tickInterval * 3 / 2 / (3 * perTick * commandBytes)
	c := newTestCluster(t, 1)
	_, follower := c.roles()
	arrivals := map[time.Duration][]func(){} // by tick
	for _, n := range c.nodes {
		var busyUntil time.Duration
		n.queue = func(_ roster.NodeID, bytes int, deliver func()) {
			busyUntil = max(busyUntil, c.now) + time.Duration(bytes)*byteTime
			tick := busyUntil/tickInterval + 1
			arrivals[tick] = append(arrivals[tick], deliver)
		}
	}
	offer := func(length time.Duration) (got *outcomes, offered int) {
		got = new(outcomes)
		for ; length > 0; length, offered = length-tickInterval, offered+perTick {
			for range perTick {
				follower.Submit(shard, Bulk, make([]byte, commandBytes), got.done)
			}
			for _, deliver := range arrivals[c.now/tickInterval] {
				deliver()
			}
			c.run(tickInterval, tickInterval)
		}
		return got, offered
	}
	if got, _ := offer(20 * time.Second); got.served == 0 {
		t.Fatal("nothing was ever served")
	}
	got, offered := offer(20 * time.Second)
	knownbug.Expect(t, got.served >= offered/2, "%d of %d announces were acknowledged", got.served, offered)
}
