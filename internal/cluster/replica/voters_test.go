package replica

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// zonedPlan takes each node's zone as one letter.
func zonedPlan(t *testing.T, zones string, replicas roster.Replicas) *roster.Plan {
	t.Helper()
	var nodes []roster.Node
	for i, zone := range zones {
		nodes = append(nodes, roster.Node{ID: roster.NodeID(i + 1), Addr: fmt.Sprint("node:", i+1), Zone: string(zone)})
	}
	plan, err := roster.NewPlan(nodes, replicas, fsm.Layout{})
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

func outlivesAnyZone(zones string, voters []ID) bool {
	return !slices.ContainsFunc([]byte(zones), func(lost byte) bool {
		left := slices.DeleteFunc(slices.Clone(voters), func(id ID) bool { return zones[id.Node()-1] == lost })
		return 2*len(left) <= len(voters)
	})
}

// safeVoters lists every set of three or five that outlives any zone.
func safeVoters(zones string) [][]ID {
	var all []ID
	for i := range zones {
		all = append(all, newID(roster.NodeID(i+1), 1))
	}
	return slices.DeleteFunc(append(subsets(all, 3), subsets(all, 5)...), func(set []ID) bool { return !outlivesAnyZone(zones, set) })
}

func TestVotersReachEveryPlanAndOutliveAnyZoneOnTheWay(t *testing.T) {
	const zones = "AAABBCCD"
	random, sets := rand.New(rand.NewPCG(1, 0)), safeVoters(zones)
	for _, to := range sets {
		plan := zonedPlan(t, zones, roster.Replicas(len(to)))
		for _, from := range sets {
			// A minority has lost its disks, and the learners catch up in any order.
			c := voterChoice{plan: plan, planned: nodesOf(to), voters: from}
			for _, i := range random.Perm(len(from))[:random.IntN(len(from)/2+1)] {
				c.absent = append(c.absent, from[i])
			}
			takeSteps(t, zones, &c)
			coming := without(to, without(from, c.absent...)...)
			for _, i := range random.Perm(len(coming)) {
				c.ready = append(c.ready, newID(coming[i].Node(), 2))
				takeSteps(t, zones, &c)
			}
			if got := without(c.voters, c.absent...); len(got) != len(c.voters) || !slices.Equal(slices.Sorted(slices.Values(nodesOf(got))), c.planned) {
				t.Fatalf("from %v without %v to %v, it ends at %v", nodesOf(from), nodesOf(c.absent), c.planned, nodesOf(c.voters))
			}
		}
	}
}

func takeSteps(t *testing.T, zones string, c *voterChoice) {
	t.Helper()
	for change, found := c.next(0); found; change, found = c.next(0) {
		next := append(without(c.voters, change.dropped...), change.promoted...)
		if !outlivesAnyZone(zones, next) || 2*len(without(next, c.absent...)) <= len(next) {
			t.Fatalf("toward %v and without %v, it steps from %v to %v", c.planned, nodesOf(c.absent), nodesOf(c.voters), nodesOf(next))
		}
		c.voters, c.ready = next, without(c.ready, change.promoted...)
	}
}

func TestAPlanThatMayBeStaleShrinksNoGroup(t *testing.T) {
	c := voterChoice{plan: zonedPlan(t, "ABCAB", 3), planned: []roster.NodeID{1, 2, 3}}
	for id := range roster.NodeID(5) {
		c.voters = append(c.voters, newID(id+1, 1))
	}
	for _, c.mayBeStale = range []bool{false, true} {
		if change, found := c.next(0); found == c.mayBeStale {
			t.Errorf("with mayBeStale %t the step is %+v", c.mayBeStale, change)
		}
	}
}

func TestAFourthVoterOfLevel1IsDroppedButNotByItself(t *testing.T) {
	earlier, later := newID(3, 1), newID(3, 2)
	c := voterChoice{plan: zonedPlan(t, "ABC", 3), planned: []roster.NodeID{1, 2, 3}, voters: []ID{newID(1, 1), newID(2, 1), earlier, later}}
	if change, _ := c.next(0); !slices.Equal(change.dropped, []ID{earlier}) || len(change.promoted) > 0 {
		t.Errorf("got %+v", change)
	}
	if change, found := c.next(earlier); found {
		t.Errorf("as the leader it takes the step %+v", change)
	}
}

// Node 6 is in zone A by now. A second vote for that zone would give it the majority.
func TestAnOldPlanGivesNoZoneAMajority(t *testing.T) {
	for name, c := range map[string]voterChoice{
		"without node 6":       {plan: zonedPlan(t, "ABCAB", 3)},
		"with its former zone": {plan: zonedPlan(t, "ABCABD", 3), mayBeStale: true},
	} {
		c.planned, c.voters, c.ready = []roster.NodeID{1, 3, 5}, []ID{newID(2, 1), newID(3, 1), newID(6, 1)}, []ID{newID(1, 1)}
		if change, found := c.next(0); found {
			t.Errorf("a plan %s promotes %v and drops %v", name, nodesOf(change.promoted), nodesOf(change.dropped))
		}
		c.ready, c.absent = append(c.ready, newID(3, 2)), []ID{newID(3, 1)}
		if change, _ := c.next(0); !slices.Equal(change.promoted, c.ready[1:]) || !slices.Equal(change.dropped, c.absent) {
			t.Errorf("a plan %s replaces no lost disk: %+v", name, change)
		}
	}
}
