package api

import (
	"errors"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/cluster/overview"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// startingNode learns what it is given only at a barrier on the roster.
type startingNode struct {
	Cluster
	known, learns overview.Status
}

func (n *startingNode) Status() (overview.Status, error) { return n.known, nil }

func (n *startingNode) Barrier(group fsm.Group) error {
	if group == fsm.Roster {
		n.known = n.learns
	}
	return nil
}

func TestAStartingNodeRemovesNoNodeThatMayHoldReplicas(t *testing.T) {
	check := func(replicas int, members ...overview.MemberStatus) error {
		return (&Service{Config: Config{Cluster: &startingNode{learns: overview.Status{
			Nodes:  []overview.NodeStatus{{Node: roster.Node{ID: 5}, Replicas: replicas}},
			Groups: []overview.GroupStatus{{Replicas: members}},
		}}}}).checkRemovable(5)
	}
	heard := overview.MemberStatus{Node: 1, Trust: overview.Current}
	if _, refused := errors.AsType[*fsm.Refusal](check(1, heard, overview.MemberStatus{Node: 5})); !refused {
		t.Error("a node with a replica is not refused")
	}
	if err := check(0); !errors.Is(err, fsm.ErrUnavailable) {
		t.Errorf("with a shard's members unknown it gave %v", err)
	}
	if err := check(0, heard); err != nil {
		t.Errorf("a drained node gave %v", err)
	}
}

func TestANodeDoesNotRemoveItself(t *testing.T) {
	status := overview.Status{
		Self: 4, Replicas: roster.VotersMin, Nodes: []overview.NodeStatus{{Node: roster.Node{ID: 1}}, {Node: roster.Node{ID: 4, Draining: true}, Reachable: true}},
		Groups: []overview.GroupStatus{{Replicas: []overview.MemberStatus{{Node: 1, Trust: overview.Current}}}},
	}
	s := &Service{Config: Config{Cluster: &startingNode{learns: status}}}
	if _, refused := errors.AsType[*fsm.Refusal](s.checkRemovable(4)); !refused {
		t.Error("its own removal is not refused")
	}
	if repairs := s.RepairsFor(&status); len(repairs) != 1 || !strings.Contains(repairs[0].Problem, "after its removal") {
		t.Errorf("once the others have dropped it, it advises %+v", repairs)
	}
}
