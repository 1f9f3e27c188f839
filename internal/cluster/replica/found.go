package replica

import (
	"fmt"
	"slices"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// Founding is one group's first state on one node. Save its snapshot, and then
// append its record.
type Founding struct {
	Record Record
	// Index names the snapshot.
	Index uint64
	// Snapshot is empty, which stands for a new Machine, except for the roster.
	// A restore saves the backup's snapshot in its place.
	Snapshot []byte
}

// Found returns what a founder of a new cluster writes to its empty data
// directory. Every founder must be given the same nodes, replicas, layout and from, which
// holds the last stamp of each group in a backup and is otherwise nil.
//
// Founded replicas start in doubt like any others, so a cluster first serves
// when all its founders are up, and founding one node twice loses nothing.
func Found(self roster.NodeID, nodes []roster.Node, replicas roster.Replicas, layout fsm.Layout, from map[fsm.Group]fsm.Stamp) ([]Founding, error) {
	layout = layoutWith(layout, from)
	plan, err := roster.NewPlan(nodes, replicas, layout)
	if err != nil {
		return nil, err
	}
	if _, listed := plan.Node(self); !listed {
		return nil, fmt.Errorf("node %d is not one of the founders", self)
	}
	var foundings []Founding
	for _, group := range layout.Groups() {
		if !plan.Holds(self, group) {
			continue
		}
		index := max(from[group].Index, 1)
		first := state{ID: foundingID(self, group), Term: 1, Commit: index, Snapshot: checkpoint{
			position: position{Term: 1, Index: index}, AtMs: from[group].AtMs, Members: foundingMembers(plan, group, index),
		}}
		founding := Founding{Record: Record{Group: group, State: codec.Encode(&first)}, Index: index}
		if group == fsm.Roster {
			founding.Snapshot = codec.Encode(plan)
		}
		foundings = append(foundings, founding)
	}
	return foundings, nil
}

func foundingMembers(plan *roster.Plan, group fsm.Group, index uint64) membership {
	members := membership{position: position{Term: 1, Index: index}}
	for _, node := range plan.Nodes {
		switch id := foundingID(node.ID, group); {
		case slices.Contains(plan.Placement[group], node.ID):
			members.Voters = append(members.Voters, id)
		case plan.Holds(node.ID, group):
			members.Learners = append(members.Learners, id)
		}
	}
	return members
}
