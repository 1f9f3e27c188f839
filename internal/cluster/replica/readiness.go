package replica

import (
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/health"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

const (
	// catchUpMax bounds how long a node that has started is kept from announces. A
	// rebuild can take hours, and its work is by then spread thin.
	catchUpMax = time.Minute
	// openingMax bounds how long a shard that is still loading everywhere keeps a node from being Ready.
	openingMax = 5 * time.Minute
	// lateAnnounce is the p99 at which a sick node should be sent no more announces.
	lateAnnounce = 200 * time.Millisecond
	// tailSeconds is how far back that p99 looks.
	tailSeconds = 8
	// shortestWithdrawal keeps a load balancer from swinging with each measurement.
	shortestWithdrawal = 10 * time.Second
	// readyGrace outlasts a change of leader, during which no node is Ready and announces
	// wait. A load balancer would otherwise drop them all at once.
	readyGrace = 5 * time.Second
	// staleAfter is how long this node's directory may lack what its leader has applied. It is
	// derived: the barriers behind announces fail after requestTimeout, and a report takes time to come.
	staleAfter = requestTimeout - time.Second
)

// readiness decides whether a node that can serve would rather not.
type readiness struct {
	// opened is set once the node has been Ready.
	opened bool
	// caughtUp is set once, when the replicas have made up for the time that the node was down.
	caughtUp       bool
	withdrawnUntil time.Duration
	// graceUntil is when a node that is in touch with a majority stops counting as Ready.
	graceUntil time.Duration
	// owed is an entry that the directory's leader had applied at owedAt, and this node's copy has not. It may be zero.
	owed   uint64
	owedAt time.Duration
	// announces counts those of the last seconds, the newest first.
	announces [tailSeconds]struct{ all, late int }
}

func (r *readiness) openSecond() {
	copy(r.announces[1:], r.announces[:])
	r.announces[0].all, r.announces[0].late = 0, 0
}

func (r *readiness) noteAnnounces(count int, late bool) {
	r.announces[0].all += count
	if late {
		r.announces[0].late += count
	}
}

func (r *readiness) tailIsLate() bool {
	all, late := 0, 0
	for _, second := range r.announces {
		all, late = all+second.all, late+second.late
	}
	return late*100 > all
}

// Ready reports whether this node can get announces acknowledged on at least one torrent shard, and on
// every one that any node can. A shard that is down everywhere thus takes no node from a load balancer.
func (h *Host) Ready() bool {
	if !h.authorizes() {
		return false
	}
	servesAny := false
	for _, g := range h.groups {
		switch {
		case g.name.Kind() != fsm.KindTorrent:
		case h.opens(g):
			return false
		case h.acknowledges(g):
			servesAny = true
		case h.begins(g):
		case !h.downEverywhere(g):
			return false
		}
	}
	return servesAny
}

// opens reports whether a node that has just started waits for a shard to load its state. A replica leads without
// that, and its announces would fail meanwhile. A leader that lags later on takes no node from a load balancer.
func (h *Host) opens(g *group) bool {
	if h.readiness.opened || h.awake > openingMax {
		return false
	}
	if h.served(g) {
		report := h.reportOf(g.route.leader, g)
		return report.Lagging || !report.Leads
	}
	return slices.ContainsFunc(g.members.Voters, func(id ID) bool {
		report := h.reportOf(id.Node(), g)
		return report.Lagging && report.Trust == Current
	})
}

// begins reports whether a shard has only just been split off, so that its announces wait.
func (h *Host) begins(g *group) bool { return g.beginning && !h.leaderless(g) }

// authorizes reports whether this node has a current copy of the directory, and reaches its leader.
func (h *Host) authorizes() bool {
	g := h.groupByName[fsm.Directory]
	if g.replica == nil || g.replica.trust() != Current {
		return false
	}
	return h.served(g) && !g.replica.lagging() && !h.directoryIsStale()
}

func (h *Host) acknowledges(g *group) bool { return h.served(g) && !h.halted(g) && !h.stalled(g) }

// stalled reports whether a group's leader cannot commit. Followers whose disks hang still answer its heartbeats.
func (h *Host) stalled(g *group) bool {
	return g.route.leader != 0 && slices.Contains(h.nodeHeartbeatOf(g.route.leader).info.Stalled, g.name)
}

func (r *replica) watchCommits() {
	if r.state.Commit >= r.lead.owed {
		r.lead.owed, r.lead.owedAt = r.log.last().Index, r.host.awake
	}
}

// cannotCommit reports whether a leader's entry has waited longer than any request, or the next one would.
func (r *replica) cannotCommit() bool {
	h := r.host
	return r.state.Commit < r.lead.owed && h.awake-r.lead.owedAt > requestTimeout ||
		!r.handed.Members.majority(func(id ID) bool { return !h.diskStalledOn(id.Node()) })
}

// downEverywhere reports whether a shard has stopped or stalled, or has gone unserved for longer than an election, here and on all nodes within reach.
func (h *Host) downEverywhere(g *group) bool {
	servedBy := func(p *peer) bool { return h.reachable(p.id) && p.nodeHeartbeat.info.serves(g.name) }
	return h.halted(g) || h.stalled(g) || h.leaderless(g) && !slices.ContainsFunc(h.peers, servedBy)
}

// unserved lists the torrent shards on which this node cannot get announces acknowledged.
func (h *Host) unserved() (shards []fsm.Group) {
	authorizes := h.authorizes()
	for _, g := range h.groups {
		if g.name.Kind() == fsm.KindTorrent && (!authorizes || !h.acknowledges(g)) {
			shards = append(shards, g.name)
		}
	}
	return shards
}

// watchDirectory compares this node's copy with its leader's. The copy's own commit index
// says nothing once it is sent no more.
func (h *Host) watchDirectory() {
	r, g := &h.readiness, h.groupByName[fsm.Directory]
	if g.replica != nil && g.replica.applied >= r.owed {
		r.owed = 0
		if g.route.leader != 0 {
			r.owed, r.owedAt = h.reportOf(g.route.leader, g).Applied, h.awake
		}
	}
}

func (h *Host) directoryIsStale() bool {
	r, directory := &h.readiness, h.groupByName[fsm.Directory].replica
	return directory != nil && directory.applied < r.owed && h.awake-r.owedAt > staleAfter
}

// InService reports whether this node should be sent announces. It is Ready or
// was a moment ago, and is neither catching up nor sick with a slow tail while another node
// could take them.
func (h *Host) InService() bool {
	r := &h.readiness
	inGrace := h.awake < r.graceUntil && !h.directoryIsStale() && 2*(h.nodeHeartbeats.last.Links+1) > len(h.plan.Nodes)
	return r.caughtUp && h.awake >= r.withdrawnUntil && (inGrace || h.Ready())
}

// relieved reports whether another node is in service.
func (h *Host) relieved() bool {
	return slices.ContainsFunc(h.peers, func(p *peer) bool { return h.reachable(p.id) && !p.nodeHeartbeat.info.OutOfService })
}

func (h *Host) tickReadiness() {
	r, self := &h.readiness, h.config.Self
	h.watchDirectory()
	if h.Ready() {
		r.opened, r.graceUntil = true, h.awake+readyGrace
	}
	relieved := h.relieved()
	if !r.caughtUp && (h.catchUp() || !relieved || h.awake > catchUpMax) {
		r.caughtUp, h.nodeHeartbeats.urgent = h.Ready(), h.nodeHeartbeats.urgent || h.Ready()
	}
	// A choked node's links keep breaking, and it then has no word of who could relieve it,
	// or of what the others find. Late echoes alone prolong nothing: any pause has those, also one that all share.
	linked := slices.ContainsFunc(h.peers, func(p *peer) bool { return h.reachable(p.id) })
	switch {
	case linked && !relieved:
		r.withdrawnUntil = 0
	case !linked && h.awake < r.withdrawnUntil, h.health.OwnLinkIsBehind(),
		h.health.Sick(self) && (r.tailIsLate() || h.health.SeverelySick(self)):
		r.withdrawnUntil = h.awake + shortestWithdrawal
	}
}

// sicknessOf describes a distrusted node for the status, and is nil for any other.
func (h *Host) sicknessOf(node roster.NodeID) *health.Sickness {
	cutOff := node == h.config.Self && h.awake < h.readiness.withdrawnUntil && !h.health.AnyPrompt()
	if cutOff && !h.health.Sick(node) { // The others' findings cannot reach it.
		return health.Choked()
	}
	return h.health.SicknessOf(node)
}

// catchUp reports whether each replica has by now reached what its leader last said that it
// had applied. A group without a leader does not count, since there is nothing to catch up with.
func (h *Host) catchUp() bool {
	all := true
	for _, g := range h.groups {
		r := g.replica
		if r == nil || !h.served(g) {
			continue
		}
		leader := h.reportOf(g.route.leader, g)
		r.caughtUp = r.caughtUp || r.trust() == Current && leader.Leads && r.applied >= leader.Applied
		all = all && r.caughtUp
	}
	return all
}
