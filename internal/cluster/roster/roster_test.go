package roster_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

type operation = fsm.Op[*roster.StateMachine, roster.Node, roster.Plan]

func node(id int) roster.Node {
	return roster.Node{ID: roster.NodeID(id), Addr: fmt.Sprintf("10.0.0.%d:7003", id)}
}

func found(t *testing.T, count int, layout fsm.Layout) *roster.StateMachine {
	t.Helper()
	var nodes []roster.Node
	for id := range count {
		nodes = append(nodes, node(id+1))
	}
	plan, err := roster.NewPlan(nodes, roster.VotersMin, layout)
	if err != nil {
		t.Fatal(err)
	}
	m := roster.New()
	if err := m.Restore(codec.Encode(plan)); err != nil {
		t.Fatal(err)
	}
	return m
}

func try(m *roster.StateMachine, op *operation, n roster.Node) error {
	_, err := op.Decode(m.Apply(fsm.Stamp{}, op.Encode(&n), true))
	return err
}

// run returns how many copies of shards the operation moves.
func run(t *testing.T, m *roster.StateMachine, op *operation, n roster.Node) (moves int) {
	t.Helper()
	before := m.Plan()
	if err := try(m, op, n); err != nil {
		t.Fatal(err)
	}
	for group, voters := range m.Plan().Placement {
		for _, id := range voters {
			if !before.Holds(id, group) && !roster.KeptEverywhere(group) {
				moves++
			}
		}
	}
	return moves
}

// requireEven checks that no node in service holds or leads two more groups than another.
func requireEven(t *testing.T, plan *roster.Plan, groups []fsm.Group) {
	t.Helper()
	var holds, leads []int
	for _, n := range plan.Nodes {
		held, led := 0, 0
		for _, group := range groups {
			voters := plan.Placement[group]
			if len(slices.Compact(slices.Sorted(slices.Values(voters)))) != roster.VotersMin {
				t.Fatalf("%v has voters %v", group, voters)
			}
			if slices.Contains(voters, n.ID) {
				held++
			}
			if voters[0] == n.ID {
				led++
			}
		}
		if !n.Dead && !n.Draining {
			holds, leads = append(holds, held), append(leads, led)
		} else if held > 0 {
			t.Fatalf("node %d is out of service and holds %d groups", n.ID, held)
		}
	}
	if slices.Max(holds)-slices.Min(holds) > 1 || slices.Max(leads)-slices.Min(leads) > 1 {
		t.Fatalf("the nodes hold %v and lead %v", holds, leads)
	}
}

func TestGrowingAndShrinkingStaysEvenWithFewMoves(t *testing.T) {
	for _, layout := range []fsm.Layout{{TorrentShards: 12, MemberShards: 4}, {TorrentShards: 60, MemberShards: 15}, {TorrentShards: 256, MemberShards: 32}} {
		m, replicas := found(t, 3, layout), (len(layout.TorrentGroups())+len(layout.MemberGroups()))*roster.VotersMin
		check := func(moves, nodes int) {
			t.Helper()
			requireEven(t, m.Plan(), layout.TorrentGroups())
			requireEven(t, m.Plan(), layout.MemberGroups())
			if fair := replicas / nodes; moves > fair+fair/4+4 {
				t.Fatalf("%+v with %d nodes: %d moves, and a node's share is %d", layout, nodes, moves, fair)
			}
		}
		for id := 4; id <= 15; id++ {
			check(run(t, m, roster.Add, node(id)), id)
		}
		for id := 1; id <= 12; id++ {
			leave, n := roster.Drain, node(id)
			n.Dead = id%2 == 0
			if n.Dead {
				leave = roster.SetDead
			}
			check(run(t, m, leave, n), 16-id)
			if moves := run(t, m, roster.Remove, n); moves != 0 {
				t.Fatalf("removing an empty node moved %d replicas", moves)
			}
		}
	}
}

func TestADeadNodesGroupsFallToBothOthers(t *testing.T) {
	layout := fsm.Layout{TorrentShards: 12, MemberShards: 4}
	m := found(t, 3, layout)
	if moves := run(t, m, roster.SetDead, roster.Node{ID: 1, Dead: true}); moves != 0 {
		t.Fatalf("%d replicas moved with nowhere to go", moves)
	}
	leads := map[roster.NodeID]int{}
	for _, group := range layout.TorrentGroups() {
		voters := m.Plan().Placement[group]
		if len(voters) != roster.VotersMin {
			t.Fatalf("%v has voters %v", group, voters)
		}
		leads[voters[slices.IndexFunc(voters, func(id roster.NodeID) bool { return id != 1 })]]++
	}
	if leads[2] != 6 || leads[3] != 6 {
		t.Fatalf("the survivors lead %v", leads)
	}
}

func TestBadChangesAreRefusedAndChangeNothing(t *testing.T) {
	m := found(t, 5, fsm.Layout{TorrentShards: 2, MemberShards: 1})
	run(t, m, roster.Drain, node(5))
	run(t, m, roster.Remove, node(5))
	refused := func(op *operation, n roster.Node, want string) {
		t.Helper()
		before := m.Snapshot(nil)
		refusal, ok := errors.AsType[*fsm.Refusal](try(m, op, n))
		if !ok || !strings.Contains(refusal.Message, want) || !slices.Equal(before, m.Snapshot(nil)) {
			t.Errorf("%+v: got %v, want %q and no change", n, refusal, want)
		}
	}
	refused(roster.Add, roster.Node{Addr: "a:1"}, "id:")
	refused(roster.Add, roster.Node{ID: 9, Addr: "no-port"}, "peer_addr:")
	refused(roster.Add, node(5), "was removed")
	refused(roster.Drain, node(9), "no node 9")
	refused(roster.Remove, node(4), "drain it first")
	run(t, m, roster.Drain, node(4))
	refused(roster.Drain, node(3), "add a node first")

	// Callers repeat a command whose answer they missed.
	if run(t, m, roster.Drain, node(4))+run(t, m, roster.Remove, node(5))+run(t, m, roster.Add, node(1)) != 0 {
		t.Error("a repeated command moved replicas")
	}
}
