package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// zonedCluster has six nodes, two in each zone. Frames between zones take half a round trip.
type zonedCluster struct {
	*testCluster
	trips  map[string]time.Duration
	silent []roster.NodeID
	frames []delayedFrame
}

type delayedFrame struct {
	dueAt   time.Duration
	deliver func()
}

func newZonedCluster(t *testing.T) *zonedCluster {
	plan := zonedPlan(t, "AABBCC", 3)
	c := &zonedCluster{testCluster: foundTestCluster(t, 12, plan.Nodes)}
	for _, n := range c.nodes {
		n.queue = func(to roster.NodeID, _ int, deliver func()) {
			if from := n.config.Self; !slices.Contains(c.silent, from) && !slices.Contains(c.silent, to) {
				c.frames = append(c.frames, delayedFrame{c.now + c.trips[roster.ZonePair(plan.ZoneOf(from), plan.ZoneOf(to))]/2, deliver})
			}
		}
	}
	return c
}

func (c *zonedCluster) pass(length time.Duration) {
	const step = 5 * time.Millisecond
	for range length / step {
		c.frames = slices.DeleteFunc(c.frames, func(f delayedFrame) bool {
			if f.dueAt <= c.now {
				f.deliver()
			}
			return f.dueAt <= c.now
		})
		c.run(step, step)
	}
}

func (c *zonedCluster) count(event counter) (sum uint64) {
	for _, n := range c.nodes {
		sum += n.counters[event]
	}
	return sum
}

func (c *zonedCluster) requireLeads(t *testing.T, when string, want [6]int) {
	t.Helper()
	var leads [6]int
	for _, group := range c.nodes[2].Status().Groups {
		if group.Group.Kind() == fsm.KindTorrent && group.Leader != 0 {
			leads[group.Leader-1]++
		}
	}
	if leads != want {
		t.Fatalf("%s the nodes lead %v, want %v", when, leads, want)
	}
}

func TestLeadersFollowLastingChangesOfDistance(t *testing.T) {
	const near, far = 20 * time.Millisecond, 50 * time.Millisecond
	c := newZonedCluster(t)
	equal := map[string]time.Duration{"A B": near, "A C": near, "B C": near}
	lastIsFar := map[string]time.Duration{"A B": near, "A C": far, "B C": far}
	c.trips = equal
	c.pass(25 * time.Second)
	c.trips = lastIsFar
	c.pass(10 * time.Second)
	c.trips = equal
	c.pass(15 * time.Second)
	if moves := c.count(handovers); moves != 0 {
		t.Fatalf("equal distances and a short detour moved %d leaders", moves)
	}
	c.trips = lastIsFar
	c.pass(22 * time.Second)
	c.requireLeads(t, "with one zone far", [6]int{3, 3, 3, 3, 0, 0})
	c.trips = equal
	c.pass(22 * time.Second)
	c.requireLeads(t, "once it is near again", [6]int{2, 2, 2, 2, 2, 2})
	if copies := c.count(learnersAdded); copies != 0 {
		t.Errorf("%d replicas were copied", copies)
	}
}

func TestAZoneThatGoesAndReturnsNodeByNodeCopiesNothing(t *testing.T) {
	c := newZonedCluster(t)
	c.silent = []roster.NodeID{1}
	c.pass(5 * time.Second)
	c.silent = []roster.NodeID{1, 2}
	c.pass(defaultDeadAfter + 5*time.Second)
	c.requireLeads(t, "without the zone", [6]int{0, 0, 3, 3, 3, 3})
	if nodes := c.nodes[2].Status().Nodes; !nodes[0].Dead || !nodes[1].Dead {
		t.Fatalf("the zone does not count as dead: %+v", nodes)
	}
	c.silent = []roster.NodeID{1}
	c.pass(10 * time.Second)
	c.silent = nil
	c.pass(10 * time.Second)
	if status := c.nodes[2].Status(); !status.FullyReplicated || status.Nodes[0].Dead || c.count(learnersAdded) != 0 {
		t.Errorf("after %d copies the status is %+v", c.count(learnersAdded), status.Nodes)
	}
}

func TestHalfAZoneThatReturnsTakesAllItsReplicas(t *testing.T) {
	c := newZonedCluster(t)
	for _, c.silent = range [][]roster.NodeID{{1, 2}, {1}} {
		c.pass(defaultDeadAfter + 10*time.Second)
		if status := c.nodes[2].Status(); status.Tolerance().CanLoseAZone != (len(c.silent) == 1) {
			t.Errorf("without nodes %v: %+v", c.silent, status.Tolerance())
		}
	}
}
