package replica

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/cluster/lane"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
)

// Announces give way on a link that the network cannot keep up with, so that Raft's
// own messages and the other kinds of request still cross it in time. They wait, and
// fail only at their deadline: a refusal costs that network as many packets as an
// acknowledgement does, and brings the client back.

func (h *Host) congested(node roster.NodeID) bool {
	return node != 0 && node != h.config.Self && h.env.Network.Congested(node, len(h.peer(node).frame.Buffer()))
}

// holdsBack reports whether a batch must wait for room on the links that it needs first.
func (h *Host) holdsBack(b *batch) bool {
	if b.kind != Bulk {
		return false
	}
	if h.Leads(b.group.name) {
		return b.group.replica.quorumCongested()
	}
	return h.congested(b.group.route.leader)
}

// quorumCongested reports whether a leader's entry would need a congested link to reach a majority.
func (r *replica) quorumCongested() bool {
	h, voters := r.host, r.handed.Members.Voters
	var congested, free int
	for _, id := range voters {
		if h.congested(id.Node()) {
			congested++
		} else if h.reachable(id.Node()) {
			free++
		}
	}
	return congested > 0 && free <= len(voters)/2
}

func (h *Host) tickLanes() {
	for _, p := range h.peers {
		link := h.health.Link(p.id)
		p.window.Adapt(h.now.Elapsed, link)
		p.budget.Adapt(h.now.Elapsed, link)
	}
	h.router.ownWindow.Adapt(h.now.Elapsed, h.health.BestLink())
	h.sendDeferred()
}

func (h *Host) windowTo(leader roster.NodeID) *lane.Window {
	if leader == h.config.Self {
		return &h.router.ownWindow
	}
	return &h.peer(leader).window
}

// waitsForWindow reports whether a batch that is not under way has to stay so. Its group must have a leader.
func (h *Host) waitsForWindow(b *batch) bool {
	if b.kind != Bulk {
		return false
	}
	route, now := &b.group.route, h.now.Elapsed
	window := h.windowTo(route.leader)
	window.Inherit(cmp.Or(route.window, window))
	if route.window = window; window.Admits(now, now-cmp.Or(b.waitsSince, now)) {
		return false
	}
	b.waitsSince = cmp.Or(b.waitsSince, now)
	return true
}

// fillWindows tries the batches that have had to wait, the newest first. Otherwise all would be answered too late.
func (h *Host) fillWindows() {
	for _, b := range slices.Backward(h.router.pending) {
		if waits := b.attempt == 0 && b.waitsSince != 0; waits && b.unanswered() && !h.holdsBack(b) {
			h.attempt(b)
		}
	}
}
