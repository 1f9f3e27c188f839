package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// suspension takes the vote of one of three voters that has been dead for a while, and that nothing replaces. The other two,
// the partners, then decide nothing without each other. So either has all that the other can forget, and clears it after a reboot.
// journal/a-dead-voter.md has the proof.
//
//   - A replica shuns the suspended voter from when the entry is in its log, until it knows a later one to be committed that ends it.
//   - It upholds the suspension in its answers only until that later entry is in its log.
//   - If its partner is lost, it waives the suspension, and does neither any more.
//
// Raft's configuration keeps all three, and to Raft the messages of a shunned voter are lost. So every quorum
// is a majority of the three, and a waiver can cost only the safety of the next old disk.
type suspension struct {
	// position is that of its entry.
	position
	Voter ID
}

// suspensions is what a replica keeps of them beside its group's membership.
type suspensions struct {
	// logged is the last one in the log, if that is after the snapshot.
	logged suspension
	// waived is state.Waived once that is durable.
	waived position
}

// suspensionIn returns the one that an entry begins, or zero.
func suspensionIn(entry *raftpb.Entry) suspension {
	if entry.GetType() != raftpb.EntryConfChange {
		return suspension{}
	}
	if steps := changeIn(entry).GetChanges(); len(steps) == 1 && steps[0].GetType() == raftpb.ConfChangeUpdateNode && steps[0].GetNodeId() != 0 {
		return suspension{positionOf(entry), ID(steps[0].GetNodeId())}
	}
	return suspension{}
}

// note sees entries as they are appended.
func (s *suspensions) note(entries []*raftpb.Entry) {
	if len(entries) > 0 && entries[0].GetIndex() <= s.logged.Index {
		s.logged = suspension{}
	}
	for _, entry := range entries {
		if begun := suspensionIn(entry); begun.Voter != 0 {
			s.logged = begun
		}
	}
}

// inForce takes the newest membership that is known to be committed.
func (s *suspensions) inForce(committed *membership) suspension {
	current := committed.Suspension
	if s.logged.Index > committed.Index && s.logged.Term >= committed.Term {
		current = s.logged
	}
	if current.position == s.waived {
		return suspension{}
	}
	return current
}

// upheld returns the suspension that a replica tells an asker of, given the membership at the end of its log.
func upheld(last *membership, waived position) position {
	if last.Suspension.position == waived {
		return position{}
	}
	return last.Suspension.position
}

// partnerOf returns the third voter beside a given one and the suspended one, or zero.
func (s suspension) partnerOf(voter ID, members *membership) ID {
	if s.Voter == 0 {
		return 0
	}
	if others := without(members.voting(), voter, s.Voter); len(others) == 1 && len(members.Voters) == roster.VotersMin {
		return others[0]
	}
	return 0
}

// shuns reports whether a replica's messages are dropped, but for those that passesFrom and passesTo let through.
func (r *replica) shuns(other ID) bool { return other == r.suspensions.inForce(&r.group.members).Voter }

// passesFrom lets a shunned voter be followed. It can lead only if it was elected before
// the suspension was committed, and it may then have replaced that entry.
func passesFrom(kind raftpb.MessageType) bool {
	return kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat || kind == raftpb.MsgTimeoutNow
}

func passesTo(kind raftpb.MessageType) bool {
	return kind == raftpb.MsgAppResp || kind == raftpb.MsgHeartbeatResp
}

// maybeReinstate ends a suspension once its voter is back. A change of voters ends it too.
func (r *replica) maybeReinstate() bool {
	voter := r.handed.Members.Suspension.Voter
	return voter != 0 && r.host.reportOf(voter.Node(), r.group).ID == voter &&
		r.proposeChange(&raftpb.ConfChange{Type: raftpb.ConfChangeUpdateNode.Enum()}, voter, votersReinstated)
}

func (r *replica) maybeSuspend() bool {
	h, members := r.host, &r.handed.Members
	if members.Suspension.Voter != 0 || len(members.Voters) != roster.VotersMin || !h.config.Level.Follows(model.DeadVotersAreSuspended) {
		return false
	}
	// A node with a full disk counts as dead too, but it answers questions, and follows the directory.
	i := slices.IndexFunc(members.Voters, func(id ID) bool {
		node, _ := h.plan.Node(id.Node())
		return node.Dead && r.planned(id) && h.silentFor(node.ID, h.config.DeadAfter)
	})
	if i < 0 || len(r.voterChoice().absent) > 1 {
		return false
	}
	// Raft sends an entry before it hands it over, and this one must not reach its voter.
	r.suspensions.logged = suspension{position{r.state.Term, r.log.last().Index + 1}, members.Voters[i]}
	if !r.changeMembers(raftpb.ConfChangeUpdateNode, members.Voters[i], votersSuspended) {
		r.suspensions.logged = suspension{}
		return false
	}
	return true
}

// partner returns the voter without which this replica decides nothing, or zero.
func (r *replica) partner() ID {
	return r.suspensions.inForce(&r.group.members).partnerOf(r.state.ID, &r.group.members)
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

// maybeWaive lets the suspended voter count again once the partner's node says that it has lost the replica.
func (r *replica) maybeWaive() {
	h, partner := r.host, r.partner()
	if partner == 0 || !h.reachable(partner.Node()) {
		return
	}
	// A heartbeat that names the partner as a member is from after that began its life.
	heartbeat := h.nodeHeartbeatOf(partner.Node())
	members := heartbeat.Members[r.group.name]
	fresh := members.has(partner) && heartbeat.info.Sequence == heartbeat.Sequence
	if fresh && h.reportOf(partner.Node(), r.group).ID != partner && !h.hidesReplica(partner.Node(), r.group) {
		r.waive(waivedForALoss)
	}
}

// hidesReplica reports whether a node may have a replica of a group that takes no part.
func (h *Host) hidesReplica(node roster.NodeID, g *group) bool {
	return !h.reachable(node) || h.nodeHeartbeatOf(node).info.DiskFull || h.diskStalledOn(node) || h.stoppedOn(node, g) != ""
}

func (r *replica) waive(why counter) {
	h, entry := r.host, r.suspensions.inForce(&r.group.members).position
	if entry == r.state.Waived {
		return
	}
	h.counters[why]++
	h.env.Logger.Warn("a suspended voter counts again, since another is lost", "shard", r.group.name.String(), "lost", r.partner().Node())
	r.state.Waived = entry
	r.save(Record{})
	h.afterSync(func() { r.suspensions.waived = entry })
}

// awaitedBy returns the node, if any, for which a group is down although a voter and the suspended one are there.
func (h *Host) awaitedBy(g *group, voter ID) roster.NodeID {
	current := g.members.Suspension
	if r := g.replica; r != nil && r.state.ID == voter {
		current = r.suspensions.inForce(&g.members)
	}
	partner := current.partnerOf(voter, &g.members)
	there := func(id ID) bool { return h.reportOf(id.Node(), g).ID == id && !h.hidesReplica(id.Node(), g) }
	if partner == 0 || !h.leaderless(g) && !h.stalled(g) || !there(voter) || !there(current.Voter) || !h.hidesReplica(partner.Node(), g) {
		return 0
	}
	return partner.Node()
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
		if r := g.replica; r != nil && r.partner().Node() == node && h.hidesReplica(node, g) {
			r.waive(waivedByOperator)
		}
	}
	return nil
}
