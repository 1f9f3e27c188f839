package overview

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
)

// Tolerance says what the cluster can lose at this moment, with every group keeping a majority that has caught up.
type Tolerance struct {
	CanLoseANode bool         `json:"can_lose_a_node" help:"Whether every shard would keep its majority if any one more node failed."`
	CanLoseNodes int          `json:"can_lose_nodes" help:"How many more nodes may fail at once, whichever they are."`
	CanLoseAZone bool         `json:"can_lose_a_zone" help:"Whether every shard would keep its majority if any one zone failed."`
	Zones        []ZoneStatus `json:"zones"`
	WhyNot       []string     `json:"why_not" help:"Why it cannot lose a zone, or as many nodes as its replicas should allow."`
}

// ZoneStatus is one zone.
type ZoneStatus struct {
	Name      string          `json:"name"`
	Nodes     []roster.NodeID `json:"nodes"`
	CanBeLost bool            `json:"can_be_lost"`
}

// Tolerance goes by the real voters, and not by the plan. It counts none whose disk runs out.
func (s *Status) Tolerance() Tolerance {
	t := Tolerance{Zones: []ZoneStatus{}, WhyNot: []string{}}
	filling := s.nodesThat(func(n *NodeStatus) bool { return n.RunsOut() && n.Replicas > 0 })
	for i := range s.Groups {
		if spare := max(0, s.spareNodes(&s.Groups[i], filling)); i == 0 || spare < t.CanLoseNodes {
			t.CanLoseNodes = spare
		}
	}
	t.CanLoseANode = t.CanLoseNodes > 0
	zones := map[string][]roster.NodeID{}
	for _, node := range s.Nodes {
		if node.Zone != "" {
			zones[node.Zone] = append(zones[node.Zone], node.ID)
		}
	}
	unzoned := s.nodesThat(func(n *NodeStatus) bool { return n.Zone == "" && n.Replicas > 0 })
	t.CanLoseAZone = len(zones) > 0 && len(unzoned) == 0
	for _, name := range slices.Sorted(maps.Keys(zones)) {
		needed := slices.ContainsFunc(s.Groups, func(g GroupStatus) bool { return !s.survives(&g, slices.Concat(filling, zones[name])) })
		t.Zones = append(t.Zones, ZoneStatus{Name: name, Nodes: zones[name], CanBeLost: !needed})
		t.CanLoseAZone = t.CanLoseAZone && !needed
	}
	var reasons []string
	if t.CanLoseNodes < (s.Replicas-1)/2 {
		reasons = append(reasons, s.whyFewVoters(), s.whyAbsent(), s.whyNotRebuilt(), aboutNodes("Disk space is running out on %s.", filling),
			aboutNodes("Links between %s are down.", s.nodesThat(func(n *NodeStatus) bool { return len(n.LinksDown) > 0 })))
	}
	if !t.CanLoseAZone {
		reasons = append(reasons, s.whyCrowded(t.Zones, unzoned))
	}
	t.WhyNot = append(t.WhyNot, slices.DeleteFunc(reasons, func(reason string) bool { return reason == "" })...)
	return t
}

// quorums returns the sets of voters of which a decision needs a majority: two while the voters change, and else the same twice.
func (g *GroupStatus) quorums() (sets [2][]MemberStatus) {
	for _, member := range g.Replicas {
		if member.Voter && !member.Joining {
			sets[0] = append(sets[0], member)
		}
		if member.Voter && !member.Leaving {
			sets[1] = append(sets[1], member)
		}
	}
	return sets
}

// spare returns by how many the voters that count exceed a majority. It is negative if they are too few.
func (g *GroupStatus) spare(counts func(MemberStatus) bool) int {
	least := len(g.Replicas)
	for _, voters := range g.quorums() {
		majority := len(voters)/2 + 1
		least = min(least, len(slices.DeleteFunc(voters, func(m MemberStatus) bool { return !counts(m) }))-majority)
	}
	return least
}

// survives reports whether a group keeps a majority that has caught up, and in which each has a link with every other. One that
// hangs together through a single node does not do, since the longest log may be another's.
func (s *Status) survives(g *GroupStatus, lost []roster.NodeID) bool {
	counts := func(m MemberStatus) bool { return m.Voter && m.KeepsUp && !slices.Contains(lost, m.Node) }
	if g.spare(counts) < 0 {
		return false
	}
	isLeft := func(node roster.NodeID) bool {
		return slices.ContainsFunc(g.Replicas, func(m MemberStatus) bool { return m.Node == node && counts(m) })
	}
	for i := range s.Nodes {
		node := &s.Nodes[i]
		if j := slices.IndexFunc(node.LinksDown, isLeft); j >= 0 && isLeft(node.ID) {
			return s.survives(g, append(slices.Clip(lost), node.ID)) || s.survives(g, append(slices.Clip(lost), node.LinksDown[j]))
		}
	}
	return true
}

// spareNodes returns how many more nodes a group can lose, whichever they are, or -1 if it has lost too many.
func (s *Status) spareNodes(g *GroupStatus, lost []roster.NodeID) int {
	if !s.survives(g, lost) {
		return -1
	}
	least := len(g.Replicas)
	for _, member := range g.Replicas {
		if member.Voter && !slices.Contains(lost, member.Node) {
			least = min(least, 1+s.spareNodes(g, append(slices.Clip(lost), member.Node)))
		}
	}
	return least
}

func (s *Status) nodesThat(fit func(*NodeStatus) bool) (ids []roster.NodeID) {
	for i := range s.Nodes {
		if fit(&s.Nodes[i]) {
			ids = append(ids, s.Nodes[i].ID)
		}
	}
	return ids
}

func (s *Status) whyFewVoters() string {
	if len(s.Nodes) < s.Replicas {
		return fmt.Sprintf("Each shard should have %d replicas, which takes as many nodes.", s.Replicas)
	}
	if slices.ContainsFunc(s.Groups, func(g GroupStatus) bool { return !g.Unheard() && len(g.quorums()[0]) < s.Replicas }) {
		return fmt.Sprintf("Some shards do not have %d replicas yet. They get them once enough nodes are up, and have copied them.", s.Replicas)
	}
	return ""
}

func (s *Status) whyAbsent() string {
	if slices.ContainsFunc(s.Groups, func(g GroupStatus) bool { return g.Leader == 0 }) {
		return "Some shards have no leader."
	}
	absent := s.nodesThat(func(n *NodeStatus) bool {
		return slices.ContainsFunc(s.Groups, func(g GroupStatus) bool {
			return slices.ContainsFunc(g.Replicas, func(m MemberStatus) bool { return m.Node == n.ID && m.Voter && !m.KeepsUp })
		})
	})
	return aboutNodes("Replicas on %s are down or behind.", absent)
}

func (s *Status) whyNotRebuilt() string {
	stranded := s.nodesThat(func(n *NodeStatus) bool { return n.Dead && n.Planned })
	if inService := s.nodesThat(func(n *NodeStatus) bool { return !n.Dead && !n.Draining }); len(inService) < s.Replicas {
		return aboutNodes("The replicas of %s are not rebuilt, since too few nodes are left. Bring back what is lost, or add nodes.", stranded)
	}
	return aboutNodes("The replicas of %s are not rebuilt, since that would put too many in one zone. "+
		"Bring back what is lost, or add nodes in its zone or in a new one.", stranded)
}

// whyCrowded says why a zone could not be lost even if all replicas were well.
func (s *Status) whyCrowded(zones []ZoneStatus, unzoned []roster.NodeID) string {
	switch {
	case s.Replicas == 0:
		return "This node does not know the cluster's nodes yet."
	case len(zones) == 0:
		return "The nodes have no zones."
	case len(unzoned) > 0:
		return aboutNodes("No zone is set for %s. Set it with: lanternhold cluster add ID HOST:PORT --zone NAME", unzoned)
	case s.TooFewZones && s.Replicas == roster.VotersMin:
		return "One zone has to hold a majority of each shard's replicas. It takes nodes in three zones to avoid that."
	case s.TooFewZones:
		return "One zone has to hold a majority of each shard's replicas. It takes five nodes, with at most two from each zone, to avoid that."
	}
	for _, zone := range zones {
		outside := func(m MemberStatus) bool { return !slices.Contains(zone.Nodes, m.Node) }
		if slices.ContainsFunc(s.Groups, func(g GroupStatus) bool { return !g.Unheard() && g.spare(outside) < 0 }) {
			return fmt.Sprintf("Zone %s still holds a majority of some shards' replicas. They move once nodes in the other zones have copied them.", zone.Name)
		}
	}
	return ""
}

// aboutNodes puts a list of nodes into a sentence. It returns nothing if there are none.
func aboutNodes(sentence string, ids []roster.NodeID) string {
	var names []string
	for _, id := range ids {
		names = append(names, fmt.Sprint(id))
	}
	switch last := len(names) - 1; last {
	case -1:
		return ""
	case 0:
		return fmt.Sprintf(sentence, "node "+names[0])
	default:
		return fmt.Sprintf(sentence, "nodes "+strings.Join(names[:last], ", ")+" and "+names[last])
	}
}
