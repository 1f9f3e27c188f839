package faultsim

import (
	"bytes"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
)

// stragglerDelayMax is long enough for a frame to outlive a term or a process.
const stragglerDelayMax = 8 * time.Second

type link struct{ from, to roster.NodeID }

// network delivers frames in order, unless it is told to misbehave.
type network struct {
	cut      map[link]bool
	arrivals map[link]time.Duration // of the last frame that kept its order
	distance map[link]time.Duration
	segments map[link]segments

	lossPercent, duplicatePercent, reorderPercent int
	// streamCutPercent of transfers end early.
	streamCutPercent int

	sentBytes int
	// buffer holds the frame that a node is reading.
	buffer []byte
}

// Congested implements replica.Network. A link is congested as often as it loses a frame.
func (p *process) Congested(roster.NodeID, int) bool {
	loss := p.world.network.lossPercent
	return loss > 0 && p.world.chance(loss)
}

// Send implements replica.Network.
func (p *process) Send(to roster.NodeID, frame []byte) {
	w, net, l := p.world, &p.world.network, link{p.id, to}
	if net.cut[l] || w.chance(net.lossPercent) {
		return
	}
	net.sentBytes += len(frame)
	frame, level := bytes.Clone(frame), p.store.Level()
	arrive := func() {
		if receiver := w.nodes[to-1].process; receiver != nil && !net.cut[l] {
			receiver.enqueue(func() {
				if level > receiver.store.Level() {
					receiver.raiseLevel() // and the link is made anew
					return
				}
				net.buffer = append(net.buffer[:0], frame...)
				w.must(receiver.host.Receive(l.from, net.buffer))
				clear(net.buffer) // as a link's next batch would overwrite it
			})
		}
	}
	if w.chance(net.duplicatePercent) {
		w.counts["frames_repeated"]++
		w.after(w.strayDelay(), arrive)
	}
	if w.chance(net.reorderPercent) {
		w.counts["frames_reordered"]++
		w.after(w.strayDelay(), arrive)
		return
	}
	net.arrivals[l] = max(net.arrivals[l], w.now+w.between(100*time.Microsecond, time.Millisecond)+w.transit(l, len(frame)))
	w.after(net.arrivals[l]-w.now, arrive)
}

func (w *world) strayDelay() time.Duration {
	if w.chance(10) {
		return w.between(0, stragglerDelayMax)
	}
	return w.between(0, 50*time.Millisecond)
}

// Meet implements replica.Network. Simulated nodes need no addresses.
func (*process) Meet(*roster.Plan) {}

// cutOff stops what a node sends, or receives, or both.
func (w *world) cutOff(n *node, outbound, inbound bool) {
	for _, other := range w.nodes {
		w.network.cut[link{n.id, other.id}] = outbound
		w.network.cut[link{other.id, n.id}] = inbound
	}
	w.checks.refusal.noteCuts()
}

func (w *world) healNetwork() {
	clear(w.network.cut)
	w.checks.refusal.noteCuts()
}

// breakConnections tells the others that a process has gone, as its kernel would.
func (w *world) breakConnections(n *node) {
	for _, other := range w.nodes {
		if p := other.process; p != nil && !w.network.cut[link{n.id, other.id}] {
			p.later(max(0, w.network.arrivals[link{n.id, other.id}]-w.now), func() { p.enqueue(func() { p.host.PeerLost(n.id) }) })
		}
	}
}
