package replica

import (
	"math"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// A beat costs each node most of a millisecond of CPU, whatever is in it, and an announce waits half
// a period for it. So the period is as short as the processors, the disks and the links allow.
// All these are chosen; journal/beat-by-need.md has the measurements.
const (
	shortestPeriod = 2 * time.Millisecond
	// periodMax is for a node with no idle processor. Others take the share of it that they are busy.
	periodMax = 16 * time.Millisecond
	// tlsPeriodMax bounds that share while handshakes take most of the processors. The beats then cost
	// about 2% of all, so longer ones would only add to the wait; journal/sizing-for-https.md.
	tlsPeriodMax = 6 * time.Millisecond
	// A node with under idleAnnounces in a tick, or 400 a second, keeps no beat. It would gather too few.
	idleAnnounces = 20
	// A beat's own cost is small beside fullBeat announces, and more would wait long for each other.
	// So the longest period shrinks from 25,000 a second, as far as fullPeriod.
	fullBeat   = 400
	fullPeriod = 8 * time.Millisecond
	// Nodes within sharedTripMax keep one beat, whose period is then at least tripsPerBeat round trips.
	sharedTripMax = 4 * time.Millisecond
	tripsPerBeat  = 3
)

// effort is what a node tells the others so that they agree on a period.
type effort struct {
	// BusyPercent is the share of its cores that it uses or waits for.
	BusyPercent int
	// WriteTime is about how long an entry waits for its disk.
	WriteTime time.Duration
}

// noteCPU takes the processor time since the last call. The share rises at once, and falls by halves.
func (h *Host) noteCPU(used time.Duration, cores int) {
	if span := (h.now.Elapsed - h.cpuNotedAt) * time.Duration(cores); span > 0 {
		percent := int(min(100*used/span, 100))
		h.effort.BusyPercent, h.cpuNotedAt = max(percent, (h.effort.BusyPercent+percent)/2), h.now.Elapsed
	}
}

// tickWriteTime follows the disk within a few ticks. One late write counts for little.
func (h *Host) tickWriteTime() {
	w := &h.writer
	took := min(w.lastTook[0], w.lastTook[1])
	if len(w.underWay) > 0 {
		took = max(took, h.awake-w.underWay[0].startedAt)
	}
	h.effort.WriteTime += (min(took, requestTimeout) - h.effort.WriteTime) / 4
}

// SyncTime returns how long an announce waits for the disks of a majority, on the torrent shard where that
// is longest. One slow disk does not count while the other replicas are there.
func (h *Host) SyncTime() (longest time.Duration) {
	for _, g := range h.groups {
		if g.name.Kind() != fsm.KindTorrent {
			continue
		}
		times := make([]time.Duration, 0, 8)
		for _, id := range g.members.Voters {
			if node := id.Node(); node == h.config.Self {
				times = append(times, h.effort.WriteTime)
			} else if h.reachable(node) {
				times = append(times, h.nodeHeartbeatOf(node).info.Effort.WriteTime)
			}
		}
		if slices.Sort(times); len(times) > len(g.members.Voters)/2 {
			longest = max(longest, times[len(g.members.Voters)/2])
		}
	}
	return longest
}

// wantedPeriod returns the period for the last tick's load, or zero for none. The busiest of the nodes
// that share a beat sets it, since each of them has to take part in every beat.
func (h *Host) wantedPeriod() time.Duration {
	if h.config.AlwaysBeat {
		return periodMax
	}
	forCores := periodMax * time.Duration(h.busiestPercent(sharedTripMax)) / 100
	if h.beat.besideTLS {
		forCores = min(forCores, tlsPeriodMax)
	}
	needed := max(shortestPeriod, h.SyncTime(), forCores)
	for _, p := range h.peers {
		if trip := h.health.Link(p.id).Trip; h.reachable(p.id) && trip <= sharedTripMax {
			needed = max(needed, tripsPerBeat*trip)
		}
	}
	return min(needed, periodLimit(h.beat.announces))
}

// busiestPercent returns the highest BusyPercent of this node and the trusted ones within a round trip.
func (h *Host) busiestPercent(tripMax time.Duration) int {
	percent := h.effort.BusyPercent
	for _, p := range h.peers {
		if h.reachable(p.id) && h.health.Link(p.id).Trip <= tripMax && !h.health.Distrusted(p.id) {
			percent = max(percent, p.nodeHeartbeat.info.Effort.BusyPercent)
		}
	}
	return percent
}

// BusyPercent returns the share of its cores that the busiest node uses or waits for. It is zero
// while this node has too few announces for a beat, since hardly any would then gain from a free core.
func (h *Host) BusyPercent() int {
	if h.beat.period == 0 {
		return 0
	}
	return h.busiestPercent(math.MaxInt64)
}

// periodLimit returns the longest period that is of use with so many announces in a tick.
func periodLimit(announces int) time.Duration {
	if announces < idleAnnounces {
		return 0
	}
	return min(periodMax, max(fullPeriod, tickInterval*fullBeat/time.Duration(announces)))
}
