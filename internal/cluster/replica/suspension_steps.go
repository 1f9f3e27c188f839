package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// This file shows a replica's suspensions the other nodes, and carries out what they decide.

// sight returns what this node sees of a group's voters.
func (h *Host) sight(g *group) func(ID) sighting {
	return func(id ID) sighting {
		node := id.Node()
		seen := sighting{
			runs: h.reportOf(node, g).ID == id, hidden: h.hidesReplica(node, g),
			dead:   h.deaths.Silenced(h.plan, node),
			waived: h.nodeHeartbeatOf(node).info.Waived[g.name],
		}
		// A heartbeat that names a replica as a member is from after that began its life.
		heartbeat := h.nodeHeartbeatOf(node)
		members := heartbeat.Members[g.name]
		seen.lost = !seen.runs && !seen.hidden && members.has(id) && heartbeat.info.Sequence == heartbeat.Sequence
		return seen
	}
}

// hidesReplica reports whether a node may have a replica of a group that takes no part. A parent that has stopped may yet make its child.
func (h *Host) hidesReplica(node roster.NodeID, g *group) bool {
	if !h.reachable(node) || h.nodeHeartbeatOf(node).info.DiskFull || h.diskStalledOn(node) || h.stoppedOn(node, g) != "" {
		return true
	}
	return h.layout.SplitOf(g.name) > 0 && h.reportOf(node, g).Trust <= Empty && h.hidesReplica(node, h.parent(g))
}

// shuns reports whether a replica's messages are dropped, but for those that passesFrom and passesTo let through.
func (r *replica) shuns(other ID) bool { return other == r.suspensions.inForce(&r.group.members).Voter }

// maybeChangeSuspension is a leader's step.
func (r *replica) maybeChangeSuspension() bool {
	h, members := r.host, &r.handed.Members
	absent := func() []ID { return r.voterChoice().absent }
	if voter := members.Suspension.Voter; voter != 0 {
		return r.suspensions.shouldEnd(members, h.sight(r.group), absent) &&
			r.proposeChange(&raftpb.ConfChange{Type: raftpb.ConfChangeUpdateNode.Enum()}, voter, votersReinstated)
	}
	voter := toSuspend(members, h.sight(r.group), absent)
	if voter == 0 || !h.PlanIsCurrent() {
		return false
	}
	// Raft sends an entry before it hands it over, and this one must not reach its voter.
	r.suspensions.logged = suspension{position{r.state.Term, r.log.last().Index + 1}, voter}
	if !r.changeMembers(raftpb.ConfChangeUpdateNode, voter, votersSuspended) {
		r.suspensions.logged = suspension{}
		return false
	}
	return true
}

func (r *replica) maybeWaive() {
	if r.suspensions.shouldWaive(r.state.ID, &r.group.members, r.host.sight(r.group)) {
		r.waive(waivedForALoss)
	}
}

func (r *replica) waive(why counter) {
	h, current := r.host, r.suspensions.inForce(&r.group.members)
	if current.position == r.state.Waived {
		return
	}
	h.counters[why]++
	h.env.Logger.Warn("a suspended voter counts again, since another is lost", "shard", r.group.name.String(), "node", current.Voter.Node())
	r.state.Waived = current.position
	r.save(Record{})
	h.afterSync(func() { r.suspensions.waived = current.position })
}

// waivers lists this node's waivers of the suspensions that have not ended.
func (h *Host) waivers() (waived map[fsm.Group]position) {
	for _, g := range h.groups {
		if r := g.replica; r != nil && g.members.Suspension.Voter != 0 && r.suspensions.waived == g.members.Suspension.position {
			if waived == nil {
				waived = map[fsm.Group]position{}
			}
			waived[g.name] = r.suspensions.waived
		}
	}
	return waived
}

// partnerUpholds is for the status. Only the nodes of the two know it, and the voter's expects so until it has an answer.
func (g *group) partnerUpholds(voter, partner ID) (upholds, known bool) {
	switch r, entry := g.replica, g.members.Suspension.position; {
	case r != nil && r.state.ID == partner:
		return r.knowledge().Upheld == entry, true
	case r != nil && r.state.ID == voter:
		in := r.recovery.of(partner)
		return in == nil || in.Upheld == entry, true
	}
	return false, false
}

// awaitedBy returns the node, if any, for which a group is down although a voter and the suspended one are there.
func (h *Host) awaitedBy(g *group, voter ID) roster.NodeID {
	current := g.members.Suspension
	if r := g.replica; r != nil && r.state.ID == voter {
		current = r.suspensions.inForce(&g.members)
	}
	if current.Voter == 0 || !h.leaderless(g) && !h.stalled(g) {
		return 0
	}
	return current.awaited(voter, &g.members, h.sight(g)).Node()
}

// WriteOff is the operator's word that a node's disk counts as lost, and is taken only while a group here waits for that node.
// It waives every suspension that has the node as this one's partner, since the other groups may come to wait only later. If this
// disk goes back to an older copy before that node has been rebuilt or has caught up, acknowledged writes can be lost.
func (h *Host) WriteOff(node roster.NodeID) error {
	if node == 0 || !slices.ContainsFunc(h.groups, func(g *group) bool { return g.replica != nil && h.awaitedBy(g, g.replica.state.ID) == node }) {
		return fsm.Refuse(fsm.Conflict, "no shard on this node waits for node %d to be written off", node)
	}
	if err := h.knownToBeACopy(); err != nil {
		return err
	}
	for _, g := range h.groups {
		if r := g.replica; r != nil && r.suspensions.inForce(&g.members).partnerOf(r.state.ID, &g.members).Node() == node && h.hidesReplica(node, g) {
			r.waive(waivedByOperator)
		}
	}
	return nil
}
