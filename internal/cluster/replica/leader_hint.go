package replica

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
)

// hearLeader notes that a node leads a group in a term.
func (h *Host) hearLeader(g *group, leader roster.NodeID, term uint64) {
	route := &g.route
	if term < route.term {
		return
	}
	if leader != route.leader || term != route.term {
		route.changed, h.router.rerouted = true, true
	}
	route.leader, route.term, route.heardAt = leader, term, h.awake
}

// hearMembers notes a committed membership.
func (g *group) hearMembers(members membership) {
	if members.outgrew(g.members) {
		g.route.leader, g.route.term = 0, 0 // A fork's term says nothing of the group's.
	}
	if members.Index > g.members.Index {
		g.members = members
	}
}

// resendTo sends again what waits for a node, since its connection was replaced.
func (h *Host) resendTo(node roster.NodeID) {
	for _, g := range h.groups {
		if g.route.leader == node {
			g.route.changed, h.router.rerouted = true, true
		}
	}
}

// tickRoute forgets a leader that has gone silent.
func (h *Host) tickRoute(g *group) {
	route := &g.route
	switch {
	case h.Leads(g.name):
		h.hearLeader(g, h.config.Self, g.replica.state.Term)
	case route.leader == h.config.Self:
		route.leader = 0
	}
	if h.awake-route.heardAt > leaderSilenceMax {
		route.leader = 0
	}
	if h.served(g) {
		route.servedAt, g.beginning = h.awake, false
	}
}

// served reports whether a group has a leader that this node can reach, and that
// has not plainly lost its majority.
func (h *Host) served(g *group) bool {
	leader := g.route.leader
	if leader == 0 || !h.reachable(leader) {
		return false
	}
	// A zone that is cut off keeps its own links, so only those to voters count.
	heartbeat, heard := h.nodeHeartbeatOf(leader), 0
	for _, id := range g.members.Voters {
		if slices.Contains(heartbeat.Hears, id.Node()) {
			heard++
		}
	}
	return min(heard, heartbeat.Links) >= len(g.members.Voters)/2
}

// leaderless reports whether a group has gone unserved for longer than an election.
func (h *Host) leaderless(g *group) bool {
	return h.awake-g.route.servedAt > leaderlessMax && !h.served(g)
}
