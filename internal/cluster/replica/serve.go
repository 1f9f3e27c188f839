package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
)

const (
	// entryBytesTarget is the size at which an entry is proposed without waiting.
	entryBytesTarget = 512 << 10
	// A leader refuses commands while this much is not yet applied. The gap
	// between the two is what keeps announces from starving other commands.
	bulkBacklogBytesMax = 4 << 20
	backlogBytesMax     = 64 << 20
	// repliesBytesMax keeps a response to another node within a frame. A larger
	// one is refused.
	repliesBytesMax = FrameBytesMax - 2*frameBytesTarget
)

// caller is one attempt at one batch, on the leader that serves it.
type caller struct {
	node          roster.NodeID
	boot, attempt uint64
	kind          Kind
	count         int
	replies       packed
}

// proposal is an entry that this leader made, and those who wait for it.
type proposal struct {
	position
	bytes   int
	callers []caller
	// handedAt is when it was given to the Machine.
	handedAt time.Duration
}

// leadership is a replica's state for one term as leader.
type leadership struct {
	// since is when the term was won, and firstTrip how far away a majority was then.
	since, firstTrip, tickedAt time.Duration
	// entry is the data of the next entry, and callers are those packed into it.
	entry        []byte
	callers      []caller
	proposals    []proposal // in log order, until they commit
	backlogBytes int
	pace         applyPace
	reads        reads
	// owed is the end that the log had at owedAt, which follows whenever that is committed.
	owed   uint64
	owedAt time.Duration
	// configurableAt is the index that must be applied before the membership may change.
	configurableAt uint64
	handover       handover
	// sendAfter delays the next snapshot stream after one has failed.
	sendAfter time.Duration
	// splitAfter delays the next attempt at a split.
	splitAfter time.Duration
	// repeatAt is when each follower's entries may next be sent again.
	repeatAt map[roster.NodeID]time.Duration
	// deferred has the appends that wait for each follower's lowest lane, in order.
	deferred map[ID][]*raftpb.Message
	// windows has the released entries that have been read back for followers.
	windows []*window
}

func (r *replica) startLeading() {
	h := r.host
	r.lead = &leadership{
		since: h.awake, firstTrip: r.quorumTrip(), configurableAt: r.log.last().Index,
		repeatAt: map[roster.NodeID]time.Duration{}, deferred: map[ID][]*raftpb.Message{},
	}
	r.timer.fruitless = 0
	h.hearLeader(r.group, h.config.Self, r.state.Term)
	h.nodeHeartbeats.urgent = true
	h.counters[electionsWon]++
	h.env.Logger.Debug("leading", "shard", r.group.name.String(), "term", r.state.Term)
}

// stopLeading sends everyone who still waits to the next leader.
func (r *replica) stopLeading() {
	lead := r.lead
	if lead == nil {
		return
	}
	r.lead = nil
	r.scheduleCampaign(startupGrace)
	r.host.nodeHeartbeats.urgent = true
	for _, p := range lead.proposals {
		lead.callers = append(lead.callers, p.callers...)
	}
	for _, read := range slices.Concat(lead.reads.waiting, lead.reads.confirming, lead.reads.confirmed) {
		lead.callers = append(lead.callers, read.caller)
	}
	for _, c := range lead.callers {
		r.host.respond(c, response{Outcome: tryAgain})
	}
}

// receiveRequest serves a batch from another node.
func (h *Host) receiveRequest(from *peer, boot uint64, in *request) {
	c := caller{node: from.id, boot: boot, attempt: in.Attempt, kind: in.Kind, count: in.Body.count()}
	switch {
	case in.Kind > Barrier || c.count < 0 || c.count == 0 && in.Kind != Barrier || in.Voter != 0 && in.Voter.Node() != from.id:
		h.counters[messagesRejected]++
	case slices.Contains(h.plan.Removed, from.id):
		h.respond(c, response{Outcome: overloaded})
	case !from.takeAttempt(boot, in.Attempt):
		h.counters[attemptsFenced]++
		h.respond(c, response{Outcome: tryAgain})
	case h.throttles(from, in):
		h.pacer.commands += c.count
		h.enqueueThrottled(&from.throttle, c, in)
	default:
		h.pacer.commands += c.count
		if in.Kind == Bulk {
			h.noteForwarded(from, c.count)
		}
		h.serve(c, in)
	}
}

func (h *Host) serve(c caller, in *request) {
	if !h.Leads(in.Group) || h.groupByName[in.Group].replica.state.Term != in.Term || h.cameTooLate(c, in) {
		h.respond(c, response{Outcome: tryAgain})
		return
	}
	r := h.groupByName[in.Group].replica
	if in.Kind == Bulk && c.node != h.config.Self && (r.quorumCongested() || h.congested(c.node)) {
		return // The caller tries again after resendAfter, which is the pause that the links need.
	}
	if in.Kind == Bulk && r.lead.backlogBytes > r.lead.pace.bytesIn(bulkBacklogTimeMax) {
		h.respond(c, response{Outcome: tryAgain}) // They wait at their node, whose gate knows which announces to shed.
		return
	}
	var taken bool
	if in.Kind == Query || in.Kind == Barrier {
		taken = r.queueRead(c, in)
	} else {
		taken = r.pack(c, in)
	}
	if !taken {
		h.counters[batchesShed]++
		h.respond(c, response{Outcome: overloaded})
	}
}

// pack adds a batch of commands to the next entry, if there is room.
func (r *replica) pack(c caller, in *request) bool {
	lead := r.lead
	limit := min(backlogBytesMax, lead.pace.bytesIn(backlogTimeMax))
	if in.Kind == Bulk {
		limit = bulkBacklogBytesMax
	}
	// An entry stays over its target only while proposals are held back.
	if lead.backlogBytes > limit || len(lead.entry) > RequestBytesMax || r.host.writer.unsyncedBytes > unsyncedBytesMax {
		return false
	}
	if len(lead.entry) == 0 {
		lead.entry = append(lead.entry, make([]byte, entryHeaderBytes)...)
	}
	lead.entry = append(lead.entry, in.Body...)
	lead.callers = append(lead.callers, c)
	lead.backlogBytes += len(in.Body)
	if len(lead.entry) >= entryBytesTarget {
		r.propose()
	}
	return true
}

func (g *group) hasPacked() bool {
	return g.replica != nil && g.replica.lead != nil && len(g.replica.lead.callers) > 0
}

func (h *Host) proposePacked() {
	for _, g := range h.groups {
		if g.hasPacked() {
			g.replica.propose()
			h.pacer.rest(h.now.Elapsed)
		}
	}
}

// propose stamps the packed commands and gives them to Raft. They stay packed
// during a handover, and while no other clock can be seen.
func (r *replica) propose() {
	h, lead := r.host, r.lead
	atMs, compared := h.trustedClock()
	if !compared && len(r.handed.Members.Voters) > 1 {
		return
	}
	putEntryHeader(lead.entry, h.config.Level, atMs)
	h.causal = h.causal.Next(atMs)
	data := appendCausalTime(lead.entry, h.causal)
	if r.node.Propose(data) != nil {
		return
	}
	if atMs != h.now.UnixMs {
		h.counters[stampsCorrected]++
	}
	h.counters[entriesProposed]++
	for follower := range lead.deferred {
		h.peer(follower.Node()).budget.NoteLogged(len(lead.entry))
	}
	lead.proposals = append(lead.proposals, proposal{
		position: position{r.state.Term, r.log.last().Index + 1},
		bytes:    len(lead.entry) - entryHeaderBytes, callers: lead.callers,
	})
	lead.entry, lead.callers = reuse(data), make([]caller, 0, len(lead.callers)) // Raft has made its own copy.
	r.drain()
}

// claimProposal returns this leader's proposal of the entry just handed over, if any.
func (r *replica) claimProposal() (p proposal) {
	if lead := r.lead; lead != nil && len(lead.proposals) > 0 && lead.proposals[0].position == r.handed.position {
		p, lead.proposals[0] = lead.proposals[0], p
		lead.proposals, p.handedAt = lead.proposals[1:], r.host.awake
	}
	return p
}

// answerProposal acknowledges commands that are committed and applied.
func (h *Host) answerProposal(lead *leadership, p *proposal) {
	if len(p.callers) > 0 {
		lead.backlogBytes -= p.bytes
		lead.pace.note(p.bytes, lead.backlogBytes, p.handedAt, h.awake)
	}
	for _, c := range p.callers {
		h.counters[commandsServed] += uint64(c.count)
		if c.node == h.config.Self {
			c.replies = slices.Clone(c.replies) // for others they are copied into a frame
		}
		h.respond(c, response{Outcome: served, Replies: c.replies})
	}
}

func (h *Host) respond(c caller, out response) {
	out.Boot, out.Attempt = c.boot, c.attempt
	if len(out.Replies) > repliesBytesMax && c.node != h.config.Self {
		out.Outcome, out.Replies = overloaded, nil
	}
	switch {
	case c.node == 0: // A request that the Host made for itself.
	case c.node == h.config.Self:
		h.receiveResponse(&out)
	case c.kind == Bulk:
		h.hold(h.peer(c.node), &out)
	default:
		h.addToFrame(c.node, &out)
	}
}
