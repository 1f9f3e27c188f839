package roster

import (
	"slices"
	"strings"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// zoneBytesMax bounds a zone's name.
const zoneBytesMax = 63

// CheckZone refuses a name that no zone may have.
func CheckZone(name string) error {
	const allowed = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_."
	if name == "" || len(name) > zoneBytesMax || strings.Trim(name, allowed) != "" {
		return fsm.Refuse(fsm.Invalid, "zone: must be 1 to %d letters, digits, hyphens, underscores or dots", zoneBytesMax)
	}
	return nil
}

// checkZoneOf also refuses another spelling of a zone, which would pass for a further one.
func (p *Plan) checkZoneOf(node Node) error {
	if node.Zone == "" {
		return nil
	}
	for _, other := range p.Nodes {
		if other.ID != node.ID && other.Zone != node.Zone && strings.EqualFold(other.Zone, node.Zone) {
			return fsm.Refuse(fsm.Invalid, "zone: node %d spells it %s", other.ID, other.Zone)
		}
	}
	return CheckZone(node.Zone)
}

// ZoneOf returns a node's zone. That is empty if it has none, or is not listed.
func (p *Plan) ZoneOf(id NodeID) string {
	node, _ := p.Node(id)
	return node.Zone
}

// Zones lists the nodes' zones in order.
func (p *Plan) Zones() (zones []string) {
	for _, node := range p.Nodes {
		if node.Zone != "" {
			zones = append(zones, node.Zone)
		}
	}
	slices.Sort(zones)
	return slices.Compact(zones)
}

// SameZone reports whether two nodes fail together. A node without a zone is a zone by itself.
func (p *Plan) SameZone(a, b NodeID) bool {
	zone := p.ZoneOf(a)
	return a == b || zone != "" && zone == p.ZoneOf(b)
}

// inZoneOf counts the nodes among these that are in a node's zone.
func (p *Plan) inZoneOf(id NodeID, nodes []NodeID) (count int) {
	for _, other := range nodes {
		if p.SameZone(id, other) {
			count++
		}
	}
	return count
}

// minority is how many of a group's voters it can do without.
func minority(voters int) int { return (voters - 1) / 2 }

// Excess returns by how many voters the fullest zone exceeds a minority of these.
// A group outlives any one zone if that is zero.
func (p *Plan) Excess(voters []NodeID) (excess int) {
	for _, id := range voters {
		excess = max(excess, p.inZoneOf(id, voters)-minority(len(voters)))
	}
	return excess
}

// LeastExcess returns the least Excess that a group can have on the nodes that are not draining. Dead
// nodes count, so no failure raises it: a rebuild that gave one zone a majority would let that zone
// acknowledge writes alone, and lose them.
func (p *Plan) LeastExcess() int {
	var ranks []int
	staying := p.staying()
	for i, id := range staying {
		ranks = append(ranks, p.inZoneOf(id, staying[:i+1]))
	}
	if len(ranks) == 0 {
		return 0
	}
	// The best group takes the first node of each zone, then the second, and so on.
	slices.Sort(ranks)
	return max(0, ranks[min(p.Voters(), len(ranks))-1]-minority(p.Voters()))
}

// givesUpZones reports whether p lets groups outlive any zone, and next does not.
func (p *Plan) givesUpZones(next *Plan) bool { return p.LeastExcess() == 0 && next.LeastExcess() > 0 }
