package replica

import (
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

const nodeHeartbeatInterval = 250 * time.Millisecond

// nodeHeartbeat is what each node tells every other about itself. Routing, joining,
// leaving, the choice of leaders and the status all work from it. It may be
// stale, which can only waste a request or a move.
type nodeHeartbeat struct {
	Sequence uint64
	// Hears lists the nodes that the sender has heard lately.
	Hears []roster.NodeID
	// Links counts those of them that hear the sender too.
	Links                        int
	BadClock, SlowDisk, Resigned bool
	Space                        DiskSpace
	Reports                      []report
	// Members covers the groups reported on, and those without a leader. It leaves out a
	// child that the sender is yet to inherit, whose replica must not pass for lost.
	Members map[fsm.Group]membership

	info nodeInfo // sent as an item of its own
	// wellLinks counts the Links to nodes that are not sick. It is not sent.
	wellLinks int
}

func (*nodeHeartbeat) tag() tag { return tagNodeHeartbeat }

func (b *nodeHeartbeat) Code(c *codec.Coder) {
	codec.Uint(c, &b.Sequence)
	codec.SliceOf(c, &b.Hears, codec.Uint[roster.NodeID])
	codec.Int(c, &b.Links)
	codec.Bool(c, &b.BadClock)
	codec.Bool(c, &b.SlowDisk)
	codec.Bool(c, &b.Resigned)
	codec.Uint(c, &b.Space.DiskFreeBytes)
	codec.Uint(c, &b.Space.DiskTotalBytes)
	codec.Slice(c, &b.Reports)
	codec.Map(c, &b.Members, codec.Uint[fsm.Group], func(c *codec.Coder, m *membership) { m.Code(c) })
}

// report describes one replica. The zero report stands for a missing one.
type report struct {
	Group                   fsm.Group
	ID                      ID
	Trust                   Trust
	Leads, Lagging, Damaged bool
	Term, Applied           uint64
	// Behind lists, if it leads, the members whose logs are not keeping up.
	Behind []ID
}

func (r *report) Code(c *codec.Coder) {
	codec.Uint(c, &r.Group)
	codec.Uint(c, &r.ID)
	codec.Uint(c, &r.Trust)
	codec.Bool(c, &r.Leads)
	codec.Bool(c, &r.Lagging)
	codec.Bool(c, &r.Damaged)
	codec.Uint(c, &r.Term)
	codec.Uint(c, &r.Applied)
	codeIDs(c, &r.Behind)
	if r.Trust > Current || !r.ID.valid() {
		c.Fail("report on an impossible replica")
	}
}

// nodeHeartbeats is the sending side.
type nodeHeartbeats struct {
	last   nodeHeartbeat
	sentAt time.Duration
	// urgent sends one at the end of this turn.
	urgent bool
}

func (h *Host) tickNodeHeartbeat() {
	if h.awake-h.nodeHeartbeats.sentAt >= nodeHeartbeatInterval {
		h.nodeHeartbeats.urgent = true
	}
}

func (h *Host) sendNodeHeartbeats() {
	clock, _ := h.trustedClock()
	out := nodeHeartbeat{
		Sequence: h.nodeHeartbeats.last.Sequence + 1, Space: h.space, Members: map[fsm.Group]membership{},
		BadClock: !agree(clock, h.now.UnixMs), SlowDisk: h.slowDisk(), Resigned: h.resigned,
	}
	for _, p := range h.peers {
		if h.hears(p) {
			out.Hears = append(out.Hears, p.id)
		}
		if h.reachable(p.id) {
			out.Links++
		}
		if h.reachable(p.id) && !h.health.Sick(p.id) {
			out.wellLinks++
		}
	}
	for _, g := range h.groups {
		h.compareChecksums(g)
		if g.replica != nil {
			out.Reports = append(out.Reports, g.replica.report())
		}
		if inherits, _ := h.inherits(g); g.replica != nil || g.route.leader == 0 && !inherits {
			out.Members[g.name] = g.members
		}
	}
	if out.BadClock && !h.nodeHeartbeats.last.BadClock {
		h.env.Logger.Warn("this node's clock is far from the others', so it stamps entries with theirs", "ahead_ms", h.now.UnixMs-clock)
	}
	if out.SlowDisk && !h.nodeHeartbeats.last.SlowDisk {
		h.env.Logger.Warn("this node's disk is slow, so it hands its shards to other leaders")
	}
	out.info = h.describeSelf(out.Sequence)
	h.nodeHeartbeats = nodeHeartbeats{last: out, sentAt: h.awake}
	for _, p := range h.peers {
		if h.hears(p) || !slices.Contains(h.plan.Removed, p.id) {
			h.addToFrame(p.id, &out)
			h.addToFrame(p.id, &out.info)
			h.sendFrame(p)
		}
	}
}

func (r *replica) report() report {
	out := report{
		Group: r.group.name, ID: r.state.ID, Trust: r.trust(), Leads: r.lead != nil, Lagging: r.lagging(),
		Damaged: r.impaired(), Term: r.state.Term, Applied: r.applied,
	}
	// No leader, even of an earlier release, promotes a learner that lags.
	out.Lagging = out.Lagging || r.host.config.InMemory
	if r.lead != nil {
		out.Behind = r.behind()
	}
	return out
}

func (h *Host) receiveNodeHeartbeat(from *peer, in *nodeHeartbeat) {
	if in.Sequence <= from.nodeHeartbeat.Sequence {
		return
	}
	in.info = from.nodeHeartbeat.info // A full frame may have left between the two.
	from.nodeHeartbeat = *in
	clear(from.reports)
	for _, g := range h.groups {
		g.hearMembers(in.Members[g.name])
	}
	h.noticeFork()
	for _, report := range in.Reports {
		g := h.groupByName[report.Group]
		if g == nil || report.ID.Node() != from.id {
			h.counters[messagesRejected]++
			continue
		}
		from.reports[g.name] = report
		if report.Leads && !g.members.outgrew(in.Members[g.name]) {
			h.hearLeader(g, from.id, report.Term)
		}
	}
	h.hurryChildren()
}

// nodeHeartbeatOf returns the last node heartbeat of a node, this one included.
func (h *Host) nodeHeartbeatOf(node roster.NodeID) *nodeHeartbeat {
	if node == h.config.Self {
		return &h.nodeHeartbeats.last
	}
	return &h.peer(node).nodeHeartbeat
}

// reportOf returns what a reachable node says of its replica of a group.
func (h *Host) reportOf(node roster.NodeID, g *group) report {
	switch {
	case node == h.config.Self && g.replica != nil:
		return g.replica.report()
	case node == h.config.Self || !h.reachable(node):
		return report{}
	}
	return h.peer(node).reports[g.name]
}

// keepsUp reports whether a member is there, out of doubt and caught up, given
// those that its leader finds behind.
func (h *Host) keepsUp(g *group, id ID, behind []ID) bool {
	report := h.reportOf(id.Node(), g)
	return report.ID == id && id != g.members.Suspension.Voter && report.Trust == Current && !h.diskStalledOn(id.Node()) && !report.Lagging && !slices.Contains(behind, id) &&
		!h.nodeHeartbeatOf(id.Node()).info.DiskFull
}

// whole reports whether a group has a leader and exactly the voters that the
// roster plans, all keeping up.
func (h *Host) whole(g *group) bool {
	planned := h.plan.Placement[g.name]
	if g.route.leader == 0 || len(planned) < min(h.plan.Voters(), len(h.plan.Nodes)) {
		return false
	}
	leader := h.reportOf(g.route.leader, g)
	return leader.Leads && !g.members.joint() && len(g.members.Voters) == len(planned) && !slices.ContainsFunc(g.members.Voters, func(id ID) bool {
		return !slices.Contains(planned, id.Node()) || !h.keepsUp(g, id, leader.Behind)
	})
}
