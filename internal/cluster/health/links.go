package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
)

// Link is what the probes show of the way to a peer.
type Link struct {
	// AnsweredAt is when the latest probe to be answered was sent.
	AnsweredAt time.Duration
	// Trip is the fastest round trip of the last second or two, and Distance that of all the measured seconds.
	Trip, Distance time.Duration
	// Overdue is how much later than it could the link has answered.
	Overdue time.Duration
	// Queue is how late its echoes keep coming. After a pause they come at once instead.
	Queue time.Duration
	// Backlog is set if it is falling ever further behind.
	Backlog bool
}

// Link describes the way to a peer.
func (h *Monitor) Link(id roster.NodeID) Link {
	p := h.peer(id)
	m, overdue := &p.meter, h.overdue(p)
	return Link{
		AnsweredAt: m.answeredAt, Trip: m.fastest(2), Distance: m.fastest(meterSeconds), Overdue: overdue,
		Queue: min(overdue, m.latest-m.fastest(lastingSeconds)), Backlog: m.backlog.lasts,
	}
}

// BestLink describes the link that has answered the latest probe. A leader needs only a majority,
// so that stands for the way to this node's own shards.
func (h *Monitor) BestLink() Link {
	if len(h.peers) == 0 {
		return Link{}
	}
	return h.Link(h.bestPeer().id)
}

func (h *Monitor) bestPeer() *peer {
	return slices.MaxFunc(h.peers, func(a, b *peer) int { return cmp.Compare(a.meter.answeredAt, b.meter.answeredAt) })
}

// Prompt reports whether the link to a peer is answering about as fast as it can.
func (h *Monitor) Prompt(id roster.NodeID) bool { return h.prompt(h.peer(id)) }

// AnyPrompt reports whether any link is.
func (h *Monitor) AnyPrompt() bool { return slices.ContainsFunc(h.peers, h.prompt) }

// Distance returns the longest among the links' fastest round trips of the last seconds.
func (h *Monitor) Distance() (farthest time.Duration) {
	for _, p := range h.peers {
		farthest = max(farthest, p.meter.fastest(meterSeconds))
	}
	return farthest
}

// NearestTrip returns the shortest among the links' latest round trips. A probe that is still
// unanswered counts with its wait so far.
func (h *Monitor) NearestTrip() (nearest time.Duration) {
	for i, p := range h.peers {
		if trip := max(p.meter.latest, h.now()-p.meter.answeredAt-h.probeInterval()); i == 0 || trip < nearest {
			nearest = trip
		}
	}
	return nearest
}

// zoneDistances returns the shortest round trip that this node has ever had to each zone.
// Nodes without a zone share one.
func (h *Monitor) zoneDistances() map[string]time.Duration {
	distances := map[string]time.Duration{}
	for _, p := range h.peers {
		zone := h.cluster.Plan().ZoneOf(p.id)
		if known, found := distances[zone]; p.meter.answeredAt > 0 && (!found || p.meter.least < known) {
			distances[zone] = p.meter.least
		}
	}
	return distances
}
