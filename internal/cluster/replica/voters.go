package replica

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
)

// voterChange is one step from a group's voters toward the plan. The zero value is no step.
type voterChange struct{ promoted, dropped []ID }

// voterChoice is all that a leader knows when it chooses that step.
//
// Every step leaves a majority that keeps up, and crowds no zone further than the cluster's zones force. A
// group grows and shrinks by two voters at once: four in three zones would stop with the zone that had two.
type voterChoice struct {
	plan    *roster.Plan
	planned []roster.NodeID
	// voters are in the order of their promotion.
	voters []ID
	// ready lists the learners that are planned and have caught up.
	ready []ID
	// absent lists the voters that do not keep up.
	absent []ID
	// mayBeStale is set unless the plan is known to be the roster's latest.
	mayBeStale bool
}

// next returns the best step that does not drop the given voter. Coming to the
// planned number of voters goes before a swap, which would cost a rebuild's wait.
func (c *voterChoice) next(kept ID) (_ voterChange, found bool) {
	lacking := min(c.plan.Voters(), len(c.plan.Nodes)) - len(c.voters)
	if len(c.planned) < roster.VotersMin && len(c.voters) < roster.VotersMin {
		lacking = 1 - len(c.voters) // Two voters would stop with either node, so a second one only follows until there is a third.
	}
	sizes := [][2]int{{1, 1}}
	if lacking != 0 {
		sizes = [][2]int{{max(lacking, 0), max(-lacking, 0)}, {1, 1}}
	}
	for _, size := range sizes {
		for _, promoted := range subsets(c.ready, size[0]) {
			for _, dropped := range subsets(without(c.spare(promoted), kept), size[1]) {
				if change := (voterChange{promoted, dropped}); c.allows(change) {
					return change, true
				}
			}
		}
	}
	return voterChange{}, false
}

// spare lists the voters that are not planned or are a node's earlier life, the absent ones first.
func (c *voterChoice) spare(promoted []ID) (spare []ID) {
	lives := nodesOf(slices.Concat(c.voters, promoted))
	for i, id := range c.voters {
		if !slices.Contains(c.planned, id.Node()) || slices.Contains(lives[i+1:], id.Node()) {
			spare = append(spare, id)
		}
	}
	present := without(spare, c.absent...)
	return append(without(spare, present...), present...)
}

func (c *voterChoice) allows(change voterChange) bool {
	staying := without(c.voters, change.dropped...)
	if slices.ContainsFunc(change.promoted, func(id ID) bool { return slices.Contains(nodesOf(staying), id.Node()) }) {
		return false // No node gets two votes.
	}
	if c.distrustsPlan() && !slices.Equal(nodesOf(change.promoted), nodesOf(change.dropped)) {
		return false
	}
	next := slices.Concat(staying, change.promoted)
	return len(without(next, c.absent...)) > len(next)/2 &&
		c.plan.Excess(nodesOf(next)) <= max(c.plan.Excess(nodesOf(c.voters)), c.plan.LeastExcess())
}

// distrustsPlan reports whether votes must stay on their nodes. An old plan may have fewer voters, or not know a voter's zone.
func (c *voterChoice) distrustsPlan() bool {
	return c.mayBeStale || slices.ContainsFunc(c.voters, func(id ID) bool {
		_, listed := c.plan.Node(id.Node())
		return !listed && !slices.Contains(c.plan.Removed, id.Node())
	})
}

func nodesOf(ids []ID) (nodes []roster.NodeID) {
	for _, id := range ids {
		nodes = append(nodes, id.Node())
	}
	return nodes
}

// subsets lists the ways to choose some of a handful of ids, those with the earlier ids first.
func subsets(ids []ID, size int) (all [][]ID) {
	if size == 0 {
		return [][]ID{nil}
	}
	for i, id := range ids {
		for _, rest := range subsets(ids[i+1:], size-1) {
			all = append(all, append([]ID{id}, rest...))
		}
	}
	return all
}
