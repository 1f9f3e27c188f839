package replica

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// SetDiskSpace gives the figures that every node's Status shows for this one.
func (h *Host) SetDiskSpace(freeBytes, totalBytes uint64) {
	h.space = DiskSpace{DiskFreeBytes: freeBytes, DiskTotalBytes: totalBytes}
}

// CheckCertificate notes whether the certificate on one of this node's ports has expired.
func (h *Host) CheckCertificate(port string, expiresAtMs int64) {
	expired := slices.DeleteFunc(slices.Clone(h.expiredCertificates), func(name string) bool { return name == port })
	if nowMs, _ := h.trustedClock(); nowMs > expiresAtMs {
		expired = append(expired, port)
	}
	if len(expired) > len(h.expiredCertificates) {
		h.env.Logger.Error("the TLS certificate has expired, so clients refuse to connect", "port", port)
	}
	slices.Sort(expired)
	h.expiredCertificates = expired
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
		status.FullyReplicated = status.FullyReplicated && h.whole(g) && h.copiesKept(g) && !h.stalled(g)
		if g.name.Kind() == fsm.KindTorrent && !h.acknowledges(g) && !h.begins(g) {
			status.ShardsDown++
		}
	}
	for _, node := range h.knownNodes() {
		next := h.nodeStatus(node, status.Groups)
		dialled := true
		if next.Reachable {
			next.UndialledBy, dialled = h.dialsOf(node.ID)
		}
		status.Nodes, status.FullyReplicated = append(status.Nodes, next), status.FullyReplicated && len(next.LinksDown) == 0 && dialled
	}
	h.markHolders(status.Nodes)
	return status
}

// knownNodes returns the roster's nodes, this one, and those that a lone voter here waits for. Without a roster it goes by the voters that other nodes report, or else by its configuration.
func (h *Host) knownNodes() []roster.Node {
	nodes, ids := slices.Clone(h.plan.Nodes), []roster.NodeID{h.config.Self}
	for i := 0; len(nodes) == 0 && i < len(h.groups); i++ {
		for _, member := range h.groups[i].members.all() {
			ids = append(ids, member.Node())
		}
	}
	if len(nodes) == 0 && len(ids) == 1 {
		ids = append(ids, h.config.Peers...)
	}
	for _, g := range h.groups {
		if r := g.replica; r != nil && r.trust() == Recovering && g.members.lone() {
			ids = append(ids, r.silentPeers()...)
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
		member.Suspended = id == g.members.Suspension.Voter
		member.KeepsUp = leader.Leads && !h.stalled(g) && h.keepsUp(g, id, leader.Behind)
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
		status.Memory = nodeHeartbeat.info.Memory
	}
	if status.Reachable {
		status.BadClock, status.SlowDisk, status.DiskSpace = nodeHeartbeat.BadClock, nodeHeartbeat.SlowDisk, nodeHeartbeat.Space
		status.InService, status.CatchingUp, status.DiskFull = !nodeHeartbeat.info.OutOfService, nodeHeartbeat.info.CatchingUp, nodeHeartbeat.info.DiskFull
		status.DiskStalled, status.LinksDown = h.diskStalledOn(node.ID), h.linksDown(node.ID)
		status.ExpiredCertificates, status.BehindBackup = nodeHeartbeat.info.ExpiredCertificates, len(nodeHeartbeat.info.BehindBackup) > 0
		clock := h.now.UnixMs
		if node.ID != h.config.Self {
			clock = h.clockOf(h.peer(node.ID))
		}
		trusted, _ := h.trustedClock()
		status.ClockOffsetMs = clock - trusted
	} else {
		status.HeardByOthers = h.heardByOthers(node.ID)
	}
	for _, group := range groups {
		status.Planned = status.Planned || slices.Contains(h.plan.Placement[group.Group], node.ID)
		if group.Leader == node.ID {
			status.Leads++
		}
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
			g := h.groupByName[group.Group]
			status.NeedsVouch = status.NeedsVouch || !status.BehindBackup && h.needsVouch(g, member)
			status.NeedsWriteOff = cmp.Or(status.NeedsWriteOff, h.awaitedBy(g, h.reportOf(node.ID, g).ID))
		}
	}
	return status
}

// needsVouch reports whether a group is down while a voter waits for answers that cannot come.
func (h *Host) needsVouch(g *group, member MemberStatus) bool {
	// A replica below its floor votes, so an election may still end its wait.
	waits := member.Trust == Recovering && g.route.leader == 0 || member.Trust == BelowFloor && h.leaderless(g)
	if !member.Voter || !waits && (member.Trust != Recovering || !h.stalled(g)) {
		return false
	}
	if g.members.lone() && member.Trust == BelowFloor {
		return false // See behindItsLearner.
	}
	if r := g.replica; g.members.lone() && r != nil && r.state.ID == g.members.Voters[0] {
		// If it waits for a node that its disk does not know, that disk may well be old.
		silent, known := r.silentPeers(), nodesOf(g.members.all())
		return h.leaderless(g) && len(silent) > 0 && !slices.ContainsFunc(silent, func(node roster.NodeID) bool { return !slices.Contains(known, node) })
	}
	answers := func(id ID) bool {
		node := id.Node()
		return (h.reportOf(node, g).ID == id || h.isYetToInherit(node, g)) && h.stoppedOn(node, g) == "" && (!h.diskStalledOn(node) || h.hangsOn(node))
	}
	// If the answers of unproven voters were enough, as beside an empty one, the wait would have ended by now.
	overdue := h.awake-g.route.servedAt > answerWait+leaderlessMax
	voter := h.reportOf(member.Node, g).ID
	if partner := g.members.Suspension.partnerOf(voter, &g.members); partner != 0 && answers(partner) {
		if upholds, known := g.partnerUpholds(voter, partner); upholds || !known && !overdue {
			return false
		}
	}
	needsProof := overdue && len(g.members.Voters) >= roster.VotersMax
	others := func(id ID) bool {
		return id.Node() != member.Node && answers(id) && (!needsProof || h.reportOf(id.Node(), g).Trust == Current)
	}
	canClear := g.members.majority(others)
	return !canClear && slices.ContainsFunc(g.members.voting(), func(id ID) bool { return !answers(id) })
}

// isYetToInherit reports whether a node will make its replica of a child once the parent serves. If that needs a vouch, the parent asks for it.
func (h *Host) isYetToInherit(node roster.NodeID, g *group) bool {
	if h.layout.SplitOf(g.name) == 0 || g.route.leader != 0 || h.reportOf(node, g).ID != 0 {
		return false
	}
	_, named := h.nodeHeartbeatOf(node).Members[g.name]
	return !named && h.reportOf(node, h.parent(g)).Trust > Empty
}

// linksDown lists the nodes that this one reaches, and that have no link with another which it reaches.
func (h *Host) linksDown(node roster.NodeID) (others []roster.NodeID) {
	hears := func(a, b roster.NodeID) bool { return slices.Contains(h.nodeHeartbeatOf(a).Hears, b) }
	for _, other := range h.plan.Nodes {
		between := node != h.config.Self && other.ID != h.config.Self && other.ID != node
		if between && h.reachable(other.ID) && (!hears(node, other.ID) || !hears(other.ID, node)) {
			others = append(others, other.ID)
		}
	}
	return others
}
