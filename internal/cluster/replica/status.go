package replica

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
)

// SetDiskSpace gives the figures that every node's Status shows for this one.
func (h *Host) SetDiskSpace(freeBytes, totalBytes uint64) {
	h.space = DiskSpace{DiskFreeBytes: freeBytes, DiskTotalBytes: totalBytes}
}

// Status describes the cluster.
func (h *Host) Status() Status {
	status := Status{Self: h.config.Self, Ready: h.Ready()}
	if len(h.plan.Nodes) > 0 {
		status.FullyReplicated, status.Replicas, status.TooFewZones = true, h.plan.Voters(), h.plan.LeastExcess() > 0
	}
	status.WantedShards = max(h.layout.TorrentShards, int(h.plan.WantedShards))
	for _, g := range h.groups {
		status.Groups = append(status.Groups, h.groupStatus(g))
		status.FullyReplicated = status.FullyReplicated && h.whole(g) && h.copiesKept(g)
	}
	for _, node := range h.knownNodes() {
		status.Nodes = append(status.Nodes, h.nodeStatus(node, status.Groups))
	}
	markHolders(status.Nodes)
	return status
}

// knownNodes returns the roster's nodes and this one. Without a roster it goes by the voters that other nodes report.
func (h *Host) knownNodes() []roster.Node {
	nodes, ids := slices.Clone(h.plan.Nodes), []roster.NodeID{h.config.Self}
	for i := 0; len(nodes) == 0 && i < len(h.groups); i++ {
		for _, member := range h.groups[i].members.all() {
			ids = append(ids, member.Node())
		}
	}
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		if _, listed := h.plan.Node(id); !listed {
			nodes = append(nodes, roster.Node{ID: id})
		}
	}
	return nodes
}

// copiesKept reports whether every living node that should keep a copy of a group has a sound one.
func (h *Host) copiesKept(g *group) bool {
	return !slices.ContainsFunc(h.plan.Nodes, func(node roster.Node) bool {
		report := h.reportOf(node.ID, g)
		return !node.Dead && h.plan.Holds(node.ID, g.name) && (report.Trust != Current || report.Damaged)
	})
}

func (h *Host) groupStatus(g *group) GroupStatus {
	status := GroupStatus{Group: g.name, Name: g.name.String(), Leader: g.route.leader, Term: g.route.term, ComparedAtMs: g.comparison.atMs}
	var furthest uint64
	var leader report
	if g.route.leader != 0 {
		leader = h.reportOf(g.route.leader, g)
	}
	for _, id := range g.members.all() {
		member := MemberStatus{Node: id.Node(), Voter: g.members.votes(id), Differs: g.differs(id), StopReason: h.stoppedOn(id.Node(), g)}
		if report := h.reportOf(id.Node(), g); report.ID == id {
			member.Trust, member.Applied, member.Damaged = report.Trust, report.Applied, report.Damaged
		}
		member.KeepsUp = leader.Leads && h.keepsUp(g, id, leader.Behind)
		if member.Voter && g.members.joint() {
			member.Joining, member.Leaving = !slices.Contains(g.members.Outgoing, id), !slices.Contains(g.members.Voters, id)
		}
		if member.StopReason != "" {
			member.Trust = Stopped
		}
		furthest = max(furthest, member.Applied)
		status.Replicas = append(status.Replicas, member)
	}
	for i, member := range status.Replicas {
		if member.Applied > 0 {
			status.Replicas[i].Lag = furthest - member.Applied
		}
	}
	return status
}

func (h *Host) nodeStatus(node roster.Node, groups []GroupStatus) NodeStatus {
	status := NodeStatus{Node: node, Reachable: h.reachable(node.ID), Sickness: h.sicknessOf(node.ID)}
	nodeHeartbeat := h.nodeHeartbeatOf(node.ID)
	if nodeHeartbeat.Sequence > 0 {
		status.Version, status.Level = nodeHeartbeat.info.Version, nodeHeartbeat.info.Level
		status.hold, status.Memory = nodeHeartbeat.info.UpgradeHold, nodeHeartbeat.info.Memory
	}
	if status.Reachable {
		status.BadClock, status.SlowDisk, status.DiskSpace = nodeHeartbeat.BadClock, nodeHeartbeat.SlowDisk, nodeHeartbeat.Space
		status.InService, status.CatchingUp, status.DiskFull = !nodeHeartbeat.info.OutOfService, nodeHeartbeat.info.CatchingUp, nodeHeartbeat.info.DiskFull
		clock := h.now.UnixMs
		if node.ID != h.config.Self {
			clock = h.clockOf(h.peer(node.ID))
		}
		trusted, _ := h.trustedClock()
		status.ClockOffsetMs = clock - trusted
	} else {
		status.HeardByOthers = slices.ContainsFunc(h.peers, func(p *peer) bool {
			return h.reachable(p.id) && slices.Contains(p.nodeHeartbeat.Hears, node.ID)
		})
	}
	for _, group := range groups {
		status.Planned = status.Planned || slices.Contains(h.plan.Placement[group.Group], node.ID)
		if group.Leader == node.ID {
			status.Leads++
		}
		absent := func(r MemberStatus) bool { return r.Voter && (r.Trust == Missing || r.Trust == Stopped) }
		stuck := group.Leader == 0 && slices.ContainsFunc(group.Replicas, absent) && !h.canClear(h.groupByName[group.Group], node.ID)
		listed := slices.ContainsFunc(group.Replicas, func(r MemberStatus) bool { return r.Node == node.ID })
		if !status.Reachable && !listed && group.Unheard() {
			status.Replicas++
		}
		for _, member := range group.Replicas {
			if member.Node != node.ID {
				continue
			}
			if member.Voter || !roster.KeptEverywhere(group.Group) {
				status.Replicas++
			}
			// A replica below its floor votes, so an election may still end its wait.
			if stuck && member.Voter && (member.Trust == Recovering || member.Trust == BelowFloor && h.leaderless(h.groupByName[group.Group])) {
				status.NeedsVouch = true
			}
		}
	}
	return status
}
