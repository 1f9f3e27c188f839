package roster

import (
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// balance spreads replicas and leaders evenly while moving few of them. Each
// kind of group is spread by itself, since a torrent shard costs far more than
// a member shard.
func (p *Plan) balance() {
	groups := slices.Sorted(maps.Keys(p.Placement))
	b := balancer{plan: p}
	for _, node := range p.Nodes {
		if !node.Draining && !node.Dead {
			b.usable = append(b.usable, node.ID)
		}
	}
	for _, kind := range []fsm.Kind{fsm.KindTorrent, fsm.KindMember, fsm.KindDirectory, fsm.KindRoster} {
		b.groups = slices.DeleteFunc(slices.Clone(groups), func(g fsm.Group) bool { return g.Kind() != kind })
		b.fill()
		for b.moveReplica() {
		}
		b.orderLeaders()
		b.done = append(b.done, b.groups...)
	}
}

// balancer works on the groups of one kind at a time.
type balancer struct {
	plan   *Plan
	usable []NodeID
	groups []fsm.Group
	done   []fsm.Group // of the earlier kinds
}

// unit is the load of one group of the kind at hand. It outweighs all those of
// earlier kinds, which count one each and so only break ties.
const unit = 1 << 20

// load weighs how often each node is among a group's first few voters.
func (b *balancer) load(first int) map[NodeID]int {
	load := map[NodeID]int{}
	add := func(groups []fsm.Group, weight int) {
		for _, group := range groups {
			voters := b.plan.Placement[group]
			for _, id := range voters[:min(first, len(voters))] {
				load[id] += weight
			}
		}
	}
	add(b.groups, unit)
	add(b.done, 1)
	return load
}

// idlest returns the usable node with the least load that is not among voters.
func (b *balancer) idlest(load map[NodeID]int, voters []NodeID) (best NodeID) {
	for _, id := range b.usable {
		if slices.Contains(voters, id) {
			continue
		}
		if best == 0 || load[id] < load[best] {
			best = id
		}
	}
	return best
}

// fill gives every group its voters. A dead or draining node keeps its place
// when no other can take it, since it may yet come back with the data.
func (b *balancer) fill() {
	load := b.load(VotersMax)
	for _, group := range b.groups {
		voters := slices.DeleteFunc(b.plan.Placement[group], func(id NodeID) bool {
			return slices.Contains(b.plan.Removed, id)
		})
		for i := 0; i < b.plan.Voters() && i <= len(voters); i++ {
			if i < len(voters) && slices.Contains(b.usable, voters[i]) {
				continue
			}
			if id := b.idlest(load, voters); id != 0 {
				voters = slices.Replace(voters, i, min(i+1, len(voters)), id)
				load[id] += unit
			}
		}
		b.plan.Placement[group] = voters
	}
}

// moveReplica makes the move that evens the load most, if any does.
func (b *balancer) moveReplica() bool {
	load := b.load(VotersMax)
	var slot *NodeID
	var target NodeID
	gain := unit
	for _, group := range b.groups {
		voters := b.plan.Placement[group]
		to := b.idlest(load, voters)
		for i, from := range voters {
			if to != 0 && load[from]-load[to] > gain {
				slot, target, gain = &voters[i], to, load[from]-load[to]
			}
		}
	}
	if slot != nil {
		*slot = target
	}
	return slot != nil
}

// orderLeaders evens out first choices, and then each node's second choices, so
// that the groups of a node that dies fall to different nodes.
func (b *balancer) orderLeaders() {
	for slices.ContainsFunc(b.usable, b.shedLeader) {
	}
	heirs := map[[2]NodeID]int{}
	for _, group := range b.groups {
		voters := b.plan.Placement[group]
		if len(voters) < VotersMin {
			continue
		}
		if heirs[[2]NodeID{voters[0], voters[2]}] < heirs[[2]NodeID{voters[0], voters[1]}] {
			voters[1], voters[2] = voters[2], voters[1]
		}
		heirs[[2]NodeID{voters[0], voters[1]}]++
	}
}

// shedLeader passes one leadership from a node to one that is then still the
// less loaded. The two may share no group, so it searches for a chain of handovers.
func (b *balancer) shedLeader(from NodeID) bool {
	leads := b.load(1)
	seen := map[NodeID]bool{from: true}
	var pass func(giver NodeID) bool
	pass = func(giver NodeID) bool {
		for _, group := range b.groups {
			voters := b.plan.Placement[group]
			for i := 1; i < len(voters) && voters[0] == giver; i++ {
				taker := voters[i]
				if seen[taker] || !slices.Contains(b.usable, taker) {
					continue
				}
				seen[taker] = true
				if leads[from]-leads[taker] > unit || pass(taker) {
					voters[0], voters[i] = taker, giver
					return true
				}
			}
		}
		return false
	}
	return pass(from)
}
