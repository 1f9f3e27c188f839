package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/lane"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

const (
	// RequestBytesMax bounds one command or query.
	RequestBytesMax = 16 << 20

	// requestTimeout is how long a request is tried before it fails.
	requestTimeout = 4 * time.Second
	// screenTimeout takes its place for a Screen, since its announce has yet to be tried.
	screenTimeout = 250 * time.Millisecond
	// resendAfter is how long a leader may be silent on a batch before it is sent again.
	resendAfter = 1500 * time.Millisecond
	// leaderlessMax is longer than an election. Past it, requests fail at once.
	leaderlessMax = 3 * time.Second

	// A batch is closed at these sizes. Queries have the larger replies.
	batchBytesMax    = 256 << 10
	batchCommandsMax = 1024
	batchQueriesMax  = 16

	// Unanswered requests of one Kind are refused past these limits. The first is
	// for each group, so that one that is down does not use up the room of all.
	groupRequestsMax = 32 << 10
	queuedBytesMax   = 64 << 20
	// requestOverheadBytes stands for a caller's own memory.
	requestOverheadBytes = 128
)

var (
	errBusy      = fmt.Errorf("%w: too many requests are waiting", fsm.ErrUnavailable)
	errTimeout   = fmt.Errorf("%w: the shard did not answer in time", fsm.ErrUnavailable)
	errNoReplica = fmt.Errorf("%w: this node has no current copy", fsm.ErrUnavailable)
	errNoGroup   = fmt.Errorf("%w: there is no such shard", fsm.ErrUnavailable)
	errStopped   = fmt.Errorf("%w: this node is stopping", fsm.ErrUnavailable)
	errTooLarge  = fsm.Refuse(fsm.Invalid, "a request may have at most %d bytes", RequestBytesMax)
)

// batch is requests of one kind for one group. It is routed, timed, retried and
// answered as a whole, so a request costs only a copy and a slot.
type batch struct {
	group    *group
	kind     Kind
	body     packed
	dones    []Done // nil once finished
	bytes    int
	deadline time.Duration
	// expiresAt is the earliest expiry of its requests, and firstExpiresAt the first one's.
	expiresAt, firstExpiresAt time.Duration

	// attempt names the copy that is under way, and is zero if none is. Only that
	// copy's answer counts. Leaders take attempts only in order and in the term
	// that they name, so no copy of a batch is applied after its answer.
	attempt uint64
	sentAt  time.Duration
	// window counts an attempt at announces. waitsSince is when one first had no room for them.
	window     *lane.Window
	waitsSince time.Duration
	// index is what a Barrier's replica must reach, once the leader has said.
	index uint64
}

// route is where a group's requests go.
type route struct {
	leader roster.NodeID // zero if none is known
	term   uint64
	// heardAt is when the leader last made itself known, and servedAt when it last could be reached.
	heardAt, servedAt time.Duration
	// changed is set until the batches under way have been sent to the new leader.
	changed bool
	// window is the one that its announces last went through.
	window *lane.Window

	open   [kindCount]*batch
	queued [kindCount]int
	// lastCount sizes the next batch. Only announces are steady enough to set it.
	lastCount [kindCount]int
	barriers  []*batch
}

// router is the side of a request on the node that was asked.
type router struct {
	gathered    []*batch // not yet sent
	pending     []*batch // sent at least once
	sent        map[uint64]*batch
	attempts    uint64
	queuedBytes [kindCount]int
	rerouted    bool
	endings     []ending // of this turn
	pressing    bool     // one of the endings cannot wait for the others
	spareBodies []packed
	ownWindow   lane.Window // for the groups that this node leads
}

// Submit starts a request, and copies its body.
func (h *Host) Submit(name fsm.Group, kind Kind, body []byte, done Done) {
	h.SubmitBy(name, kind, body, Never, done)
}

// SubmitBy is Submit for a command that no leader may take after expiresAt, on the scale of Time.Elapsed.
func (h *Host) SubmitBy(name fsm.Group, kind Kind, body []byte, expiresAt time.Duration, done Done) {
	g := h.groupByName[name]
	bytes := len(body) + requestOverheadBytes
	if err := h.admit(g, kind, len(body)); err != nil {
		h.counters[requestsRefused]++
		h.router.endings = append(h.router.endings, ending{dones: []Done{done}, err: err})
		return
	}
	b := g.route.open[kind]
	if b == nil || b.full() || !b.suits(expiresAt) {
		b = &batch{
			group: g, kind: kind, deadline: h.now.Elapsed + requestTimeout, expiresAt: expiresAt, firstExpiresAt: expiresAt,
			body: h.router.takeSpareBody(), dones: make([]Done, 0, g.route.lastCount[kind]*3/2),
		}
		if kind == Screen {
			b.deadline = h.now.Elapsed + screenTimeout
		}
		g.route.open[kind] = b
		h.router.gathered = append(h.router.gathered, b)
	}
	if kind != Barrier {
		b.body = b.body.add(body)
	}
	b.dones, b.expiresAt = append(b.dones, done), min(b.expiresAt, expiresAt)
	b.bytes += bytes
	g.route.queued[kind]++
	h.router.queuedBytes[kind] += bytes
	h.pacer.commands++
	if kind == Bulk || kind == Screen {
		h.beat.announces++
	}
}

func (h *Host) admit(g *group, kind Kind, bodyBytes int) error {
	switch {
	case g == nil || kind >= kindCount:
		return errNoGroup
	case bodyBytes > RequestBytesMax:
		return errTooLarge
	case h.leaderless(g):
		return fsm.ErrNoLeader
	case kind == Barrier && g.replica == nil:
		return errNoReplica
	case g.route.queued[kind] >= groupRequestsMax || h.router.queuedBytes[kind]+bodyBytes > queuedBytesMax:
		return errBusy
	}
	return nil
}

func (b *batch) full() bool {
	return len(b.body) >= batchBytesMax || len(b.dones) >= batchCommandsMax || b.kind == Query && len(b.dones) >= batchQueriesMax
}

func (b *batch) waitsForBeat() bool { return b.kind.WaitsForBeat() }

// dispatch sends the gathered batches.
func (h *Host) dispatch(onBeat bool) {
	router := &h.router
	if router.rerouted {
		h.reroute()
	}
	router.gathered = slices.DeleteFunc(router.gathered, func(b *batch) bool {
		if b.waitsForBeat() && !onBeat {
			return false
		}
		route := &b.group.route
		route.open[b.kind] = nil
		if b.kind == Bulk {
			route.lastCount[Bulk] = len(b.dones)
		}
		router.pending = append(router.pending, b)
		h.attempt(b)
		return true
	})
}

// attempt sends a batch to its leader, if it has one, and forgets any earlier copy.
func (h *Host) attempt(b *batch) {
	if h.expired(b) {
		h.finish(b, nil, fsm.ErrExpired)
		return
	}
	h.forgetAttempt(b)
	route := &b.group.route
	if route.leader == 0 || h.holdsBack(b) || h.waitsForWindow(b) {
		return
	}
	if b.sentAt != 0 {
		h.counters[batchesResent]++
	}
	if b.kind == Bulk {
		b.window = route.window
		b.window.Send(len(b.dones))
	}
	h.router.attempts++
	b.attempt, b.sentAt = h.router.attempts, h.now.Elapsed
	h.router.sent[b.attempt] = b
	out := request{Group: b.group.name, Kind: b.kind.onLink(), Term: route.term, Attempt: b.attempt, Body: b.body}
	if route.leader == h.config.Self {
		h.serve(caller{node: h.config.Self, boot: h.boot, attempt: b.attempt, kind: out.Kind, count: len(b.dones)}, &out)
		return
	}
	h.sendRequest(b, &out)
	if b.kind == Bulk && b.group.replica != nil {
		h.peer(route.leader).beat.owesEntries = true
	}
}

func (h *Host) forgetAttempt(b *batch) {
	delete(h.router.sent, b.attempt)
	if b.window != nil {
		b.window.End(len(b.dones))
	}
	b.attempt, b.window = 0, nil
}

// unanswered reports whether a batch still needs its leader.
func (b *batch) unanswered() bool { return b.dones != nil && b.index == 0 }

// reroute sends the waiting batches of groups that have a new leader.
func (h *Host) reroute() {
	h.router.rerouted = false
	for _, b := range h.router.pending {
		if b.unanswered() && b.group.route.changed {
			h.attempt(b)
		}
	}
	for _, g := range h.groups {
		g.route.changed = false
	}
}

func (h *Host) tickRequests() {
	h.tickLanes()
	for _, b := range h.router.pending {
		switch {
		case b.dones == nil:
		case h.now.Elapsed >= b.deadline:
			h.counters[batchesTimedOut]++
			h.finish(b, nil, errTimeout)
		case h.leaderless(b.group):
			h.finish(b, nil, fsm.ErrNoLeader)
		case b.attempt != 0 && h.expired(b): // The copy that is under way may have been in time.
		case b.attempt == 0 && b.waitsSince != 0: // See fillWindows.
		case b.unanswered() && (b.attempt == 0 || h.silentOn(b)) && !h.holdsBack(b):
			h.attempt(b)
		}
	}
	h.fillWindows()
	h.router.pending = slices.DeleteFunc(h.router.pending, func(b *batch) bool { return b.dones == nil })
	for _, g := range h.groups {
		h.releaseBarriers(g)
	}
}

// silentOn reports whether a leader has had a batch for resendAfter, and not answered. Time in a link's
// queues does not count, since a copy would lengthen them and void the answer that is on its way.
// Links keep order, so the echo of a later probe shows how far they have come.
func (h *Host) silentOn(b *batch) bool {
	switch leader := b.group.route.leader; {
	case h.now.Elapsed-b.sentAt < resendAfter:
		return false
	case leader == 0:
		return true
	case leader == h.config.Self:
		return h.health.BestLink().AnsweredAt-b.sentAt >= resendAfter
	default:
		return h.health.Link(leader).AnsweredAt-b.sentAt >= resendAfter
	}
}

// receiveResponse takes a leader's answer, and keeps its replies.
func (h *Host) receiveResponse(in *response) {
	b := h.router.sent[in.Attempt]
	if b == nil || in.Boot != h.boot {
		return
	}
	if b.window != nil && in.Outcome == served {
		b.window.Acknowledge(len(b.dones))
	}
	h.forgetAttempt(b)
	switch {
	case in.Outcome == tryAgain: // The next tick or leader does.
	case in.Outcome != served:
		h.finish(b, nil, errBusy)
	case b.kind == Barrier && in.Index > 0:
		b.index = in.Index
		b.group.route.barriers = append(b.group.route.barriers, b)
		h.releaseBarriers(b.group)
	case in.Replies.count() == len(b.dones):
		h.finish(b, in.Replies, nil)
	}
}

func (h *Host) releaseBarriers(g *group) {
	g.route.barriers = slices.DeleteFunc(g.route.barriers, func(b *batch) bool {
		if r := g.replica; b.dones != nil && r != nil && r.trust() >= BelowFloor && r.applied >= b.index {
			h.finish(b, nil, nil)
		}
		return b.dones == nil
	})
}
