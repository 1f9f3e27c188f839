package roster

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// A voter is quick if its announces take at most a quarter, or quickSlackMs, longer than the best voter's. Both
// are chosen so that zones at about equal distances share the work of leading.
const (
	quickSlackShare = 4
	quickSlackMs    = 5
)

// announceMs returns the network's mean share of an announce under a leader: the round trip
// from the node that was asked, and the one to the last voter that a majority needs.
func (b *balancer) announceMs(leader NodeID, voters []NodeID) int {
	var forwarding int
	for _, asked := range b.usable {
		forwarding += b.plan.TripMs(asked, leader)
	}
	var trips []int
	for _, voter := range voters {
		if node, _ := b.plan.Node(voter); !node.Dead {
			trips = append(trips, b.plan.TripMs(leader, voter))
		}
	}
	slices.Sort(trips)
	return forwarding/len(b.usable) + trips[min(len(voters)/2, len(trips)-1)]
}

// putSlowLast moves the usable voters that are not quick to the end, and returns how many places come before them.
func (b *balancer) putSlowLast(voters []NodeID) int {
	times, bestMs := map[NodeID]int{}, 2*tripMsMax
	for _, id := range voters {
		if slices.Contains(b.usable, id) {
			times[id] = b.announceMs(id, voters)
			bestMs = min(bestMs, times[id])
		}
	}
	quickMs := bestMs + max(bestMs/quickSlackShare, quickSlackMs)
	slices.SortStableFunc(voters, func(x, y NodeID) int { return cmp.Compare(max(times[x], quickMs), max(times[y], quickMs)) })
	if slow := slices.IndexFunc(voters, func(id NodeID) bool { return times[id] > quickMs }); slow >= 0 {
		return slow
	}
	return len(voters)
}

// orderLeaders evens out first choices, and then each zone's second choices, so
// that the groups of a node or a zone that dies fall to different nodes.
func (b *balancer) orderLeaders() {
	choices := map[fsm.Group][]NodeID{} // each is the front of a placement, and shares its memory
	for _, group := range b.groups {
		voters := b.plan.Placement[group]
		choices[group] = voters[:b.putSlowLast(voters)]
	}
	for slices.ContainsFunc(b.usable, func(from NodeID) bool { return b.shedLeader(from, choices) }) {
	}
	heirs := map[[2]NodeID]int{}
	for _, group := range b.groups {
		voters := choices[group]
		if len(voters) < VotersMin {
			continue
		}
		zone := b.zone[voters[0]]
		inherited := func(id NodeID) int {
			if b.zone[id] == zone {
				return unit // It may die with the first choice.
			}
			return heirs[[2]NodeID{zone, id}]
		}
		for i := 2; i < len(voters); i++ {
			if inherited(voters[i]) < inherited(voters[1]) {
				voters[1], voters[i] = voters[i], voters[1]
			}
		}
		heirs[[2]NodeID{zone, voters[1]}]++
	}
}

// shedLeader passes one leadership from a node to one that is then still the
// less loaded. The two may share no group, so it searches for a chain of handovers.
func (b *balancer) shedLeader(from NodeID, choices map[fsm.Group][]NodeID) bool {
	leads := b.load(1)
	seen := map[NodeID]bool{from: true}
	var pass func(giver NodeID) bool
	pass = func(giver NodeID) bool {
		for _, group := range b.groups {
			voters := choices[group]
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
