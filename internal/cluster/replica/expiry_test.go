package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func newLevel3Cluster(t *testing.T) (c *testCluster, leader, follower *testNode) {
	c = newTestCluster(t, 1)
	for _, n := range c.nodes {
		n.SetLevel(model.Level3)
	}
	c.run(time.Second, tickInterval)
	leader, follower = c.roles()
	return c, leader, follower
}

func TestARequestThatExpiredWhileItsNodeWasPausedIsNotSent(t *testing.T) {
	c := newTestCluster(t, 1)
	leader, follower := c.roles()
	var old, fresh outcomes
	for _, n := range []*testNode{leader, follower} {
		n.SubmitBy(shard, Bulk, nil, c.now-time.Second, old.done)
		n.SubmitBy(shard, Bulk, nil, c.now+time.Second, fresh.done)
	}
	served := leader.counters[commandsServed]
	c.run(tickInterval, time.Millisecond)
	if served = leader.counters[commandsServed] - served; old.refused[fsm.ErrExpired] != 2 || fresh.served != 2 || served != 2 {
		t.Fatalf("old: %+v; fresh: %+v; %d were applied", old, fresh, served)
	}
}

func TestARequestIsNotSentAgainOnceItHasExpired(t *testing.T) {
	c := newTestCluster(t, 1)
	leader, follower := c.roles()
	leader.jams = append(leader.jams, follower.config.Self)
	var short, long outcomes
	follower.SubmitBy(shard, Bulk, nil, c.now+time.Second, short.done)
	follower.SubmitBy(shard, Bulk, nil, c.now+time.Minute, long.done)
	c.run(time.Second, tickInterval)
	leader.jams = nil
	c.run(requestTimeout, tickInterval)
	if short.served != 0 || len(short.refused) != 1 || long.served != 1 {
		t.Fatalf("with a second: %+v; with a minute: %+v", short, long)
	}
}

// The frame waits in a paused sender's queue, or for a link that was cut.
func TestALeaderRefusesARequestThatExpiredOnItsWay(t *testing.T) {
	const wait = 200 * time.Millisecond
	for lasts, wantApplied := range map[time.Duration]uint64{wait / 2: 0, 2 * wait: 1} {
		c, leader, follower := newLevel3Cluster(t)
		var got outcomes
		queued, served := len(leader.inputs), leader.counters[commandsServed]
		follower.Begin(c.time())
		follower.SubmitBy(shard, Bulk, nil, c.now+lasts, got.done)
		follower.Flush()
		onItsWay := slices.Clone(leader.inputs[queued:])
		leader.inputs = leader.inputs[:queued]
		c.run(wait, time.Millisecond)
		leader.inputs = append(leader.inputs, onItsWay...)
		c.run(wait, time.Millisecond)
		if applied := leader.counters[commandsServed] - served; applied != wantApplied || got.served+got.refused[fsm.ErrExpired] != 1 {
			t.Errorf("a request that lasts %v was applied %d times, and ended with %+v", lasts, applied, got)
		}
	}
}

func TestARequestExpiresByItsOwnNodesClock(t *testing.T) {
	c, _, follower := newLevel3Cluster(t)
	var got outcomes
	for _, offsetMs := range []int64{-3_600_000, 3_600_000} {
		follower.SubmitBy(shard, Bulk, nil, c.now+time.Second, got.done)
		for end := c.now + time.Second; c.now < end; c.now += time.Millisecond {
			for _, n := range c.nodes {
				now, inputs := c.time(), n.inputs
				if n == follower {
					now.UnixMs += offsetMs
				}
				n.inputs = nil
				n.Begin(now)
				for _, input := range inputs {
					input()
				}
				n.Flush()
			}
		}
	}
	if got.served != 2 {
		t.Fatalf("through two jumps of the clock: %+v", got)
	}
}
