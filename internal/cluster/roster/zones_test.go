package roster_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

var histories = flag.Int("histories", 100, "how many random histories of a roster to compare with the oracle")

var usual = fsm.Layout{TorrentShards: 12, MemberShards: 4}

func in(zone string, id int) roster.Node {
	n := node(id)
	n.Zone = zone
	return n
}

// foundIn takes each node's zone as one letter.
func foundIn(t *testing.T, zones string, replicas roster.Replicas, layout fsm.Layout) *roster.StateMachine {
	t.Helper()
	var nodes []roster.Node
	for i, zone := range zones {
		nodes = append(nodes, in(string(zone), i+1))
	}
	plan, err := roster.NewPlan(nodes, replicas, layout)
	if err != nil {
		t.Fatal(err)
	}
	return restored(t, codec.Encode(plan))
}

func restored(t *testing.T, snapshot []byte) *roster.StateMachine {
	t.Helper()
	m := roster.New()
	if err := m.Restore(snapshot); err != nil {
		t.Fatal(err)
	}
	return m
}

func setReplicas(m *roster.StateMachine, ticket fsm.Ticket, replicas roster.Replicas) error {
	request := fsm.Ticketed[roster.Replicas, *roster.Replicas]{Ticket: ticket, Request: replicas}
	_, err := roster.SetReplicas.Decode(m.Apply(fsm.Stamp{}, roster.SetReplicas.Encode(&request), true))
	return err
}

// changeAtRandom makes one change, which may be refused, and tells the oracle.
func changeAtRandom(m *roster.StateMachine, o *oracle, random *rand.Rand, step int) {
	zone := func() string { return string(rune('A' + random.IntN(4))) }
	n := in(zone(), 1+random.IntN(oracleNodesMax))
	n.Dead = random.IntN(2) == 0
	operations := []*operation{roster.Add, roster.Add, roster.Add, roster.Drain, roster.SetDead, roster.SetDead, roster.Remove}
	switch choice := random.IntN(len(operations) + 3); {
	case choice < len(operations):
		_ = try(m, operations[choice], n)
	case choice == len(operations):
		if other := roster.VotersMin + roster.VotersMax - o.voters; setReplicas(m, fsm.Ticket(step+1), roster.Replicas(other)) == nil {
			o.voters = other
		}
	default:
		measured, zones := roster.Distances{}, m.Plan().Zones()
		clear(o.tripMs)
		for i, a := range zones {
			for _, b := range zones[:i] {
				tripMs := random.IntN(60)
				measured[roster.ZonePair(a, b)], o.tripMs[[2]string{a, b}], o.tripMs[[2]string{b, a}] = tripMs, tripMs, tripMs
			}
		}
		m.Apply(fsm.Stamp{}, roster.SetDistances.Encode(&measured), false)
	}
	o.nodes = m.Plan().Nodes
}

func (o *oracle) judge(before, after *roster.Plan, groups []fsm.Group) error {
	var allowed, taken, mayLead, leads [][][]roster.Node
	for _, group := range groups {
		voters, best := o.named(after.Placement[group]), o.bestSets(before.Placement[group])
		if !slices.ContainsFunc(best, func(set []roster.Node) bool { return slices.Equal(set, voters) }) {
			return fmt.Errorf("%v could have had %v", group, best[0])
		}
		allowed, taken = append(allowed, best), append(taken, [][]roster.Node{voters})
		quick := o.quickLeaders(voters)
		first := slices.IndexFunc(after.Placement[group], func(id roster.NodeID) bool { return inService(o.named([]roster.NodeID{id})[0]) })
		if first < 0 {
			continue
		}
		leader := o.named(after.Placement[group][first : first+1])
		if !slices.ContainsFunc(quick, func(set []roster.Node) bool { return slices.Equal(set, leader) }) {
			return fmt.Errorf("%v would be quicker under %v", group, quick)
		}
		if first == 0 {
			mayLead, leads = append(mayLead, quick), append(leads, [][]roster.Node{leader})
		}
	}
	if evenest(taken) != evenest(allowed) || evenest(leads) != evenest(mayLead) {
		return fmt.Errorf("squared loads are %d and %d, and could be %d and %d", evenest(taken), evenest(leads), evenest(allowed), evenest(mayLead))
	}
	return nil
}

func TestEveryPlanIsAsGoodAsTheOraclesBest(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	covered := map[[2]int]int{}
	for seed := range *histories {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		layout := fsm.Layout{TorrentShards: 1 + random.IntN(4), MemberShards: 1 + random.IntN(3)}
		m := found(t, 3+random.IntN(oracleNodesMax-2), layout)
		o := &oracle{voters: roster.VotersMin, tripMs: map[[2]string]int{}}
		for step := range 40 {
			before := m.Plan()
			unchanged := codec.Encode(before)
			if changeAtRandom(m, o, random, step); m.Plan() == before {
				continue
			}
			if !slices.Equal(unchanged, codec.Encode(before)) {
				t.Fatalf("seed %d, step %d changed a plan that was shared", seed, step)
			}
			m = restored(t, m.Snapshot(nil))
			for _, groups := range [][]fsm.Group{layout.TorrentGroups(), layout.MemberGroups(), {fsm.Directory}} {
				if err := o.judge(before, m.Plan(), groups); err != nil {
					t.Fatalf("seed %d, step %d: %v\nbefore %+v\nafter  %+v", seed, step, err, before, m.Plan())
				}
			}
			covered[[2]int{o.voters, o.share()}]++
		}
	}
	for _, shape := range [][2]int{{3, 1}, {3, 2}, {5, 2}, {5, 3}} {
		if covered[shape] == 0 {
			t.Errorf("no plan had %d voters and a share of %d", shape[0], shape[1])
		}
	}
}

func TestALostZonesGroupsAreSharedOutAndAreNotRebuiltThere(t *testing.T) {
	for _, zones := range []string{"AABBCC", "ABCABC"} {
		for _, replicas := range []roster.Replicas{3, 5} {
			for _, lost := range []string{"A", "B", "C"} {
				m := foundIn(t, zones, replicas, usual)
				plan, leads := m.Plan(), load{}
				for _, group := range usual.TorrentGroups() {
					voters := plan.Placement[group]
					leads[voters[slices.IndexFunc(voters, func(id roster.NodeID) bool { return plan.ZoneOf(id) != lost })]]++
				}
				// Heirs are chosen one group at a time, which with five replicas can leave a node one more.
				if slices.Max(leads[:]) > 3+int(replicas)/5 {
					t.Errorf("%s with %d replicas: without zone %s the nodes lead %v", zones, replicas, lost, leads[1:7])
				}
				for _, n := range plan.Nodes {
					run(t, m, roster.SetDead, roster.Node{ID: n.ID, Dead: n.Zone == lost})
				}
				for group, voters := range m.Plan().Placement {
					if len(voters) != int(replicas) || overshoot((&oracle{nodes: plan.Nodes}).named(voters), len(voters)/2) > 0 {
						t.Errorf("%s without zone %s: %v is on %v", zones, lost, group, voters)
					}
				}
			}
		}
	}
}

func TestChangesThatWouldGiveAZoneAMajorityAreRefused(t *testing.T) {
	m := foundIn(t, "AAABC", 3, usual)
	refused := func(err error, want string) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	refused(try(m, roster.Drain, node(5)), "one zone would hold a majority")
	run(t, m, roster.SetDead, roster.Node{ID: 5, Dead: true})
	refused(try(m, roster.Remove, node(5)), "one zone would hold a majority")
	refused(setReplicas(m, 1, 5), "one zone would hold a majority")
	refused(setReplicas(m, 2, 4), "must be 3 or 5")
	refused(try(m, roster.Add, node(6)), "zones A, B, C")
	refused(try(m, roster.Add, in("a b", 6)), "zone: must be")
	refused(try(m, roster.Add, in("b", 6)), "node 4 spells it B")
	run(t, m, roster.Add, in("B", 6))
	if err := setReplicas(m, 4, 5); err != nil {
		t.Fatal(err)
	}
	refused(setReplicas(m, 3, 3), "overtaken")
	refused(try(m, roster.Drain, node(6)), "one zone would hold a majority")
	run(t, m, roster.Drain, node(1))
	refused(try(m, roster.Drain, node(2)), "5 are needed")
	if run(t, m, roster.Add, node(1)); m.Plan().ZoneOf(1) != "A" {
		t.Error("the end of a drain took the node's zone away")
	}
	refused(setReplicas(foundIn(t, "ABCD", 3, usual), 1, 5), "there are 4")
}
