package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/machine"
)

// reconcile takes one step from the group's membership toward the roster's plan,
// and reports whether it did. A replica is replaced in three: the new one joins
// as a learner, becomes a fourth voter when it has caught up, and only then does
// the old one leave. So there are never fewer copies than before.
func (r *replica) reconcile() bool {
	if len(r.host.plan.Placement[r.group.name]) == 0 {
		return false
	}
	return r.maybeRemoveVoter() || r.maybePromote() || r.maybeRemoveLearner() || r.maybeAddLearner()
}

func (r *replica) changeMembers(kind raftpb.ConfChangeType, id ID, event counter) bool {
	if r.node.ProposeConfChange(&raftpb.ConfChange{Type: kind.Enum(), NodeId: new(uint64(id))}) != nil {
		return false
	}
	r.lead.settledAt = r.log.last().Index + 1
	r.host.counters[event]++
	r.host.env.Logger.Info("changing members", "shard", r.group.name.String(), "change", counterNames[event], "node", id.Node())
	r.drain()
	return true
}

// behind lists the members that lack what was committed about a second ago.
func (r *replica) behind() (ids []ID) {
	r.eachProgress(func(id ID, progress *tracker.Progress) {
		if progress.Match < r.marks[0] || progress.State != tracker.StateReplicate {
			ids = append(ids, id)
		}
	})
	return ids
}

func (r *replica) planned(id ID) bool {
	return slices.Contains(r.host.plan.Placement[r.group.name], id.Node())
}

// maybeRemoveVoter drops a voter too many, if a majority of the rest keeps up.
// A leader that has to go hands over first, and the next one removes it.
func (r *replica) maybeRemoveVoter() bool {
	h, voters := r.host, r.handed.Members.Voters
	if len(voters) <= roster.Voters {
		return false
	}
	behind := r.behind()
	absent := func(id ID) bool { return !h.keepsUp(r.group, id, behind) }
	var spare ID
	for i, id := range voters {
		// Voters are in the order of their promotion, so a node's last is its present life.
		superseded := slices.ContainsFunc(voters[i+1:], func(later ID) bool { return later.Node() == id.Node() })
		if id != r.state.ID && (superseded || !r.planned(id)) && (spare == 0 || absent(id)) {
			spare = id
		}
	}
	rest := without(voters, spare)
	if spare == 0 || len(slices.DeleteFunc(slices.Clone(rest), absent)) <= len(rest)/2 {
		return false
	}
	if h.plan.Holds(spare.Node(), r.group.name) && h.reportOf(spare.Node(), r.group).ID == spare {
		return r.changeMembers(raftpb.ConfChangeAddLearnerNode, spare, votersDemoted)
	}
	return r.changeMembers(raftpb.ConfChangeRemoveNode, spare, votersRemoved)
}

func (r *replica) maybePromote() bool {
	members := &r.handed.Members
	if len(members.Voters) > roster.Voters {
		return false
	}
	for _, id := range members.Learners {
		if r.planned(id) && r.host.keepsUp(r.group, id, r.behind()) {
			return r.changeMembers(raftpb.ConfChangeAddNode, id, learnersPromoted)
		}
	}
	return false
}

func (r *replica) maybeRemoveLearner() bool {
	h := r.host
	for _, id := range r.handed.Members.Learners {
		gone := h.reachable(id.Node()) && h.reportOf(id.Node(), r.group).ID != id
		if gone || !h.plan.Holds(id.Node(), r.group.name) {
			return r.changeMembers(raftpb.ConfChangeRemoveNode, id, learnersRemoved)
		}
	}
	return false
}

func (r *replica) maybeAddLearner() bool {
	h := r.host
	for _, node := range h.plan.Nodes {
		if node.ID == h.config.Self || !h.plan.Holds(node.ID, r.group.name) {
			continue
		}
		if report := h.reportOf(node.ID, r.group); report.Trust == Empty && !r.handed.Members.has(report.ID) {
			return r.changeMembers(raftpb.ConfChangeAddLearnerNode, report.ID, learnersAdded)
		}
	}
	return false
}

// maybeMarkDead tells the roster, on its leader, of a node that has died or
// come back. The roster then plans that node's replicas anew.
func (h *Host) maybeMarkDead() {
	if h.awake < h.markAt || !h.Leads(machine.Roster) {
		return
	}
	for _, node := range h.plan.Nodes {
		silent := node.ID != h.config.Self && h.awake-h.peer(node.ID).heardAt > h.config.DeadAfter
		if !node.Dead && silent || node.Dead && h.reachable(node.ID) {
			node.Dead = !node.Dead
			h.env.Logger.Warn("planning replicas anew", "node", node.ID, "dead", node.Dead)
			h.counters[nodesMarked]++
			h.markAt = h.awake + requestTimeout
			// If it fails, the plan still differs after markAt and it is sent again.
			h.Submit(machine.Roster, Command, roster.SetDead.Encode(&node), func([]byte, error) {})
			return
		}
	}
}
