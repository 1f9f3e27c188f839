package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
)

const (
	// handoverTimeout is how long another voter must look better before it is
	// made leader. Reports lag, and a handover holds commands back for a moment.
	handoverTimeout = 1500 * time.Millisecond
	// linkTimeout replaces it while the leader misses a node that the other voter
	// reaches, or is sick, since requests then wait. It covers the lag of one node heartbeat.
	linkTimeout = nodeHeartbeatInterval + 3*tickInterval
	// deposeAfter is how long followers give a sick leader to hand over. It may not
	// hear that it should, or may never see a follower catch up.
	deposeAfter = 2 * time.Second
	// handoverRetry is the pause after one that failed, which held them for a second.
	handoverRetry = 5 * time.Second
	// applyDelayMax is how far behind its log a voter may apply, and still be given the lead with
	// no need. Its first callers wait that long. It is chosen above the longest usual command.
	applyDelayMax = 100 * time.Millisecond
)

// handover is a leader's intent to pass its group to a better node.
type handover struct {
	to      ID
	since   time.Duration
	retryAt time.Duration
}

// Resign makes this node hand over the groups that it leads, and take on no
// more. A planned stop then costs a few milliseconds and not an election.
func (h *Host) Resign() {
	h.resigned = true
	h.sendNodeHeartbeats()
}

// drawbacks ranks a voter as leader: the lower the better, by the first difference.
func (r *replica) drawbacks(id ID) [6]int {
	h := r.host
	node := h.nodeHeartbeatOf(id.Node())
	rank := slices.Index(h.plan.Placement[r.group.name], id.Node())
	if rank < 0 {
		rank = h.plan.Voters()
	}
	var leaving, sick, unfit, recovering int
	if node.Resigned || h.reportOf(id.Node(), r.group).Damaged || r.group.differs(id) {
		leaving = 1
	}
	// It must give way even to a poor leader, or it could not be removed.
	if r.mustLeave(id) {
		leaving = 1
	}
	needsSlowDisk := r.needsSlowDisk()
	if needsSlowDisk {
		rank = 0
	}
	if node.BadClock || node.SlowDisk && !needsSlowDisk {
		unfit, rank = 1, 0 // Nothing is gained by a move from one such node to another.
	}
	if h.health.Sick(id.Node()) {
		sick = 1
	}
	if h.health.Distrusted(id.Node()) || node.info.CatchingUp || id != r.state.ID && r.startsLate(id.Node()) {
		recovering, rank = 1, 0
	}
	if id == r.state.ID && rank < h.plan.Voters() && r.standsIn() {
		rank = min(rank, 1) // Only the first choice comes before it, so each episode moves a group twice.
	}
	return [...]int{leaving, sick, unfit, h.compareLinks(id.Node()), recovering, rank}
}

// needsSlowDisk reports whether a voter is missing, so that every commit waits for a slow disk whoever leads.
// A handover would then only stop the group for several of its syncs, unless the leader's Machine is behind.
func (r *replica) needsSlowDisk() bool {
	h, members := r.host, &r.handed.Members
	missing := func(id ID) bool { return !h.reachable(id.Node()) }
	prompt := func(id ID) bool { return !missing(id) && !h.nodeHeartbeatOf(id.Node()).SlowDisk }
	return slices.ContainsFunc(members.Voters, missing) && !members.majority(prompt) && !r.lagging()
}

// startsLate reports whether another voter would keep its first callers waiting.
func (r *replica) startsLate(node roster.NodeID) bool {
	p := r.host.peer(node)
	return !r.host.health.Prompt(node) || slices.Contains(p.nodeHeartbeat.info.AppliesLate, r.group.name)
}

// firstChoice returns the node that the roster prefers as leader, or zero.
func (r *replica) firstChoice() roster.NodeID {
	if planned := r.host.plan.Placement[r.group.name]; len(planned) > 0 {
		return planned[0]
	}
	return 0
}

// standsIn reports whether the group's first choice of leader is expected back.
func (r *replica) standsIn() bool {
	first, listed := r.host.plan.Node(r.firstChoice())
	return listed && (!first.Dead || r.host.health.Distrusted(first.ID))
}

// compareLinks is negative if a node reaches more of the others than this one, and positive
// if fewer. If the link between two nodes is down, a third can serve them both. Only a prompt
// link to a node that is well is a gain, or leaders would follow whoever last heard a choked one.
func (h *Host) compareLinks(node roster.NodeID) int {
	theirs, ours := h.nodeHeartbeatOf(node), h.nodeHeartbeats.last.Links
	gained := min(theirs.Links-ours, theirs.info.PromptLinks-h.nodeHeartbeats.last.wellLinks)
	return max(ours-theirs.Links, 0) - max(gained, 0)
}

func (r *replica) maybeHandOver() {
	h, intent := r.host, &r.lead.handover
	best, least, behind := r.state.ID, r.drawbacks(r.state.ID), r.behind()
	for _, id := range r.handed.Members.Voters {
		if !h.keepsUp(r.group, id, behind) {
			continue
		}
		if drawbacks := r.drawbacks(id); slices.Compare(drawbacks[:], least[:]) < 0 {
			best, least = id, drawbacks
		}
	}
	if best != intent.to {
		intent.to, intent.since = best, h.awake
	}
	if best == r.state.ID || h.awake < intent.retryAt || h.awake-intent.since < h.timeoutWith(best.Node()) {
		return
	}
	intent.retryAt = h.awake + handoverRetry
	h.counters[handovers]++
	r.node.TransferLeader(uint64(best))
	r.drain()
}

// maybeDepose has a follower start an election against a sick leader. It uses the
// library's step for a handover, which the other follower may vote for at once.
func (r *replica) maybeDepose() {
	h, timer := r.host, &r.timer
	if !h.health.Sick(timer.leader.Node()) || h.health.Distrusted(h.config.Self) || r.lagging() || !r.mayLead() {
		timer.deposeAt = 0
		return
	}
	if timer.deposeAt == 0 {
		timer.deposeAt = h.awake + 2*r.campaignDelay()
		if !h.health.Link(timer.leader.Node()).Backlog { // in which a handover would wait too
			timer.deposeAt += deposeAfter
		}
	}
	if h.awake < timer.deposeAt {
		return
	}
	timer.deposeAt = h.awake + handoverRetry
	h.counters[leadersDeposed]++
	r.step(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(uint64(timer.leader)), To: new(uint64(r.state.ID)), Term: new(r.state.Term)})
}

// timeoutWith returns how long another voter must look better than this leader.
func (h *Host) timeoutWith(node roster.NodeID) time.Duration {
	switch {
	case h.resigned:
		return 0
	case h.compareLinks(node) < 0 || h.health.Sick(h.config.Self):
		return linkTimeout
	}
	return handoverTimeout
}
