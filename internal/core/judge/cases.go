package judge

import (
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Cases groups members that are not in good standing, each given with its
// Record.Partners, into rings and lone cases. Groups and their members rise by id.
func Cases(partners map[model.MemberID][]model.MemberID) [][]model.MemberID {
	members := slices.Sorted(maps.Keys(partners))
	// Each group is a tree whose root is its lowest member.
	parents := make(map[model.MemberID]model.MemberID, len(members))
	for _, member := range members {
		parents[member] = member
	}
	root := func(member model.MemberID) model.MemberID {
		for parents[member] != member {
			parents[member] = parents[parents[member]]
			member = parents[member]
		}
		return member
	}
	for _, member := range members {
		for _, partner := range partners[member] {
			if _, listed := parents[partner]; listed {
				a, b := root(member), root(partner)
				parents[max(a, b)] = min(a, b)
			}
		}
	}
	var cases [][]model.MemberID
	positions := map[model.MemberID]int{}
	for _, member := range members {
		if root(member) == member {
			positions[member], cases = len(cases), append(cases, nil)
		}
		position := positions[root(member)]
		cases[position] = append(cases[position], member)
	}
	return cases
}
