package replica

import (
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
)

// readAndFallSilent has a follower send a read, after which only the leader sends anything.
func (c *testCluster) readAndFallSilent(leader, follower *testNode) *outcomes {
	var got outcomes
	follower.Submit(shard, Query, nil, got.done)
	follower.Flush()
	for _, n := range c.nodes {
		if n != leader {
			n.queue = func(roster.NodeID, int, func()) {}
		}
	}
	return &got
}

func TestAVotersReadTakesOneFrameEachWay(t *testing.T) {
	c := newTestCluster(t, 1)
	leader, follower := c.roles()
	got := c.readAndFallSilent(leader, follower)
	if c.run(time.Millisecond, time.Millisecond); got.served != 1 {
		t.Errorf("with no more frames to the leader, got %+v", got)
	}
}

// The asker's route still names the old leader and its term, as it may for a moment.
func TestAVoterOfALaterTermDoesNotConfirmARead(t *testing.T) {
	c := newTestCluster(t, 1)
	leader, follower := c.roles()
	follower.groupByName[shard].replica.obeyFence(leader.groupByName[shard].replica.state.Term + 1)
	got := c.readAndFallSilent(leader, follower)
	if c.run(10*time.Millisecond, time.Millisecond); !leader.Leads(shard) || len(leader.groupByName[shard].replica.lead.reads.confirming) != 1 || got.served != 0 {
		t.Errorf("the old leader did not try to confirm the read, and gave %+v", got)
	}
}

func TestOneVoterOfFiveDoesNotConfirmARead(t *testing.T) {
	c := newTestCluster(t, 1)
	leader, follower := c.roles()
	r, asker := leader.groupByName[shard].replica, follower.groupByName[shard].replica.state.ID
	if !r.majorityWith(asker) || r.majorityWith(newID(follower.config.Self, randomLifeMin)) || r.majorityWith(r.state.ID) {
		t.Error("of three voters, only another one makes a majority with the leader")
	}
	if r.handed.Members.Voters = append(r.handed.Members.Voters, newID(4, randomLifeMin), newID(5, randomLifeMin)); r.majorityWith(asker) {
		t.Error("two of five make a majority")
	}
}

func TestAScreenIsAnsweredOrGivenUpWellBeforeAnAnnounceWouldBe(t *testing.T) {
	c := newTestCluster(t, 1)
	leader, follower := c.roles()
	var got outcomes
	follower.Submit(shard, Screen, nil, got.done)
	c.run(tickInterval, tickInterval)
	leader.queue = func(roster.NodeID, int, func()) {}
	follower.Submit(shard, Screen, nil, got.done)
	if c.run(400*time.Millisecond, tickInterval); got.served != 1 || got.refused[errTimeout] != 1 {
		t.Errorf("got %+v", got)
	}
}
