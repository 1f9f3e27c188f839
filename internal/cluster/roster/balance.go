package roster

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// place returns the placement that should follow p's, for p's nodes. It is a pure function. In order of priority it
//
//  1. keeps each zone within its share of a group's voters,
//  2. has as many of them as it can on nodes in service,
//  3. spreads replicas evenly, moving few of them, and
//  4. spreads leaders evenly over the voters that answer fastest.
//
// Each kind of group is spread by itself, since a torrent shard costs far more than a member shard.
// Logs of every feature level replay through it, so without zones and with three voters its results must never change.
func place(p *Plan) map[fsm.Group][]NodeID {
	groups := slices.Sorted(maps.Keys(p.Placement))
	b := balancer{plan: p.clone(), zoneShare: minority(p.Voters()) + p.LeastExcess(), zone: map[NodeID]NodeID{}}
	for _, node := range p.Nodes {
		if !node.Draining && !node.Dead {
			b.usable = append(b.usable, node.ID)
		}
		b.zone[node.ID] = p.Nodes[slices.IndexFunc(p.Nodes, func(first Node) bool { return p.SameZone(first.ID, node.ID) })].ID
	}
	for _, kind := range []fsm.Kind{fsm.KindTorrent, fsm.KindMember, fsm.KindDirectory, fsm.KindRoster} {
		b.groups = slices.DeleteFunc(slices.Clone(groups), func(g fsm.Group) bool { return g.Kind() != kind })
		b.settleVoters()
		for moved := true; moved; {
			moved = b.moveReplica() || b.moveChain()
		}
		b.orderLeaders()
		b.done = append(b.done, b.groups...)
	}
	return b.plan.Placement
}

// balancer works on the groups of one kind at a time.
type balancer struct {
	plan *Plan
	// zone names each node's zone by the first node in it.
	zone map[NodeID]NodeID
	// zoneShare is how many of a group's voters one zone may have.
	zoneShare int
	usable    []NodeID
	groups    []fsm.Group
	done      []fsm.Group // of the earlier kinds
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

// byLoad returns the usable nodes, the idlest first.
func (b *balancer) byLoad(load map[NodeID]int) []NodeID {
	return slices.SortedStableFunc(slices.Values(b.usable), func(x, y NodeID) int { return cmp.Compare(load[x], load[y]) })
}

// inZoneOf counts the voters in a node's zone.
func (b *balancer) inZoneOf(id NodeID, voters []NodeID) (count int) {
	for _, voter := range voters {
		if b.zone[voter] == b.zone[id] {
			count++
		}
	}
	return count
}

// fits reports whether a node may take the place at an index of voters, or a new one at their end.
func (b *balancer) fits(id NodeID, voters []NodeID, slot int) bool {
	if slices.Contains(voters, id) {
		return false
	}
	return slot < len(voters) && b.zone[voters[slot]] == b.zone[id] || b.inZoneOf(id, voters) < b.zoneShare
}

// firstFit returns the first of the candidates that fits, or zero.
func (b *balancer) firstFit(candidates, voters []NodeID, slot int) NodeID {
	for _, id := range candidates {
		if b.fits(id, voters, slot) {
			return id
		}
	}
	return 0
}

// settleVoters gives every group the right number of voters, in the right zones. A node that is dead, draining
// or in too full a zone keeps its place when no other can take it, since it has the data.
func (b *balancer) settleVoters() {
	load, staying := b.load(VotersMax), b.plan.staying()
	// Only DrainAdded leaves so few, and no other node is to take the place of one that it drains.
	left := func(id NodeID) bool {
		return slices.Contains(b.plan.Removed, id) || len(staying) < VotersMin && !slices.Contains(staying, id)
	}
	for _, group := range b.groups {
		voters := slices.DeleteFunc(b.plan.Placement[group], left)
		drop := func() {
			slot := b.leastNeeded(voters, load)
			load[voters[slot]] -= unit
			voters = slices.Delete(voters, slot, slot+1)
		}
		fill := func(slot int) bool {
			id := b.firstFit(b.byLoad(load), voters, slot)
			if id != 0 {
				voters = slices.Replace(voters, slot, min(slot+1, len(voters)), id)
				load[id] += unit
			}
			return id != 0
		}
		for len(voters) > b.plan.Voters() || b.crowded(voters) && fill(len(voters)) {
			drop()
		}
		for slot := 0; slot < b.plan.Voters() && slot <= len(voters); slot++ {
			if slot == len(voters) || !slices.Contains(b.usable, voters[slot]) {
				fill(slot)
			}
		}
		b.plan.Placement[group] = voters
	}
}

// crowded reports whether a zone has more than its share of the voters.
func (b *balancer) crowded(voters []NodeID) bool {
	return slices.ContainsFunc(voters, func(id NodeID) bool { return b.inZoneOf(id, voters) > b.zoneShare })
}

// leastNeeded returns the index of the voter to do without: one from the zone that is furthest
// over its share, then one that is out of service, then the busiest, then the last.
func (b *balancer) leastNeeded(voters []NodeID, load map[NodeID]int) (slot int) {
	var worst []int
	for i, id := range voters {
		reasons := []int{max(0, b.inZoneOf(id, voters)-b.zoneShare), 0, load[id]}
		if !slices.Contains(b.usable, id) {
			reasons[1] = 1
		}
		if slices.Compare(reasons, worst) >= 0 {
			slot, worst = i, reasons
		}
	}
	return slot
}

// moveReplica makes the move that evens the load most, if any does.
func (b *balancer) moveReplica() bool {
	load := b.load(VotersMax)
	idlest := b.byLoad(load)
	var slot *NodeID
	var target NodeID
	gain := unit
	for _, group := range b.groups {
		voters := b.plan.Placement[group]
		for i, from := range voters {
			if to := b.firstFit(idlest, voters, i); to != 0 && load[from]-load[to] > gain {
				slot, target, gain = &voters[i], to, load[from]-load[to]
			}
		}
	}
	if slot != nil {
		*slot = target
	}
	return slot != nil
}

// moveChain evens the load where zones forbid each single move that would. A busy
// node passes a replica to a second, which passes another on, until an idle one is reached.
func (b *balancer) moveChain() bool {
	load := b.load(VotersMax)
	idlest := b.byLoad(load)
	return slices.ContainsFunc(b.usable, func(from NodeID) bool {
		relieves := func(to NodeID) bool { return load[from]/unit-load[to]/unit > 1 }
		return relieves(idlest[0]) && b.shedReplica(from, relieves)
	})
}

// shedReplica searches breadth first, because only on a shortest chain can no two moves crowd a zone together.
func (b *balancer) shedReplica(from NodeID, relieves func(NodeID) bool) bool {
	takes := map[NodeID]*NodeID{} // the place that each node reached would take
	unreached := slices.DeleteFunc(slices.Clone(b.usable), func(id NodeID) bool { return id == from })
	for queue := []NodeID{from}; len(queue) > 0; queue = queue[1:] {
		if taker := queue[0]; relieves(taker) {
			for taker != from {
				slot := takes[taker]
				*slot, taker = taker, *slot
			}
			return true
		}
		for _, group := range b.groups {
			voters := b.plan.Placement[group]
			slot := slices.Index(voters, queue[0])
			if slot < 0 {
				continue
			}
			unreached = slices.DeleteFunc(unreached, func(id NodeID) bool {
				if b.fits(id, voters, slot) {
					takes[id], queue = &voters[slot], append(queue, id)
				}
				return takes[id] != nil
			})
		}
	}
	return false
}
