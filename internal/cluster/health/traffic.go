package health

import (
	"iter"
	"slices"
	"time"
)

// A leader's window keeps the queue on its link short, so probes alone miss a link that is too narrow.
// But the same load may fill the next leader's link too, and each move leaves a backlog. So a node
// remembers at what rate of announces each link was full, and moves a load only where it may fare better.

const (
	// ceilingMemory is how long a link's ceiling speaks against moving a load there. It outlasts firstProbation.
	ceilingMemory = 2 * time.Minute
	// moveGain is how many times the present rate another link must carry to be worth a move.
	moveGain = 1.5
	// ticksPerMean makes the means of a traffic span about a second.
	ticksPerMean = time.Second / Tick
)

// Load describes the announces that a node has for one leader.
type Load struct {
	// Heavy is set while enough are under way to fill a link, and Bounded while a window limits them.
	Heavy, Bounded bool
	// Answered counts those that the leader has acknowledged so far.
	Answered int
}

// traffic is how a leader's link has coped with this node's announces.
type traffic struct {
	load Load
	// rate is the mean of those answered a second.
	rate float64
	// floor is the link's round trip before its load was heavy, and trip its mean. The
	// fastest of a second says little, since batches pass in bursts.
	floor, trip time.Duration
	heavy       spell
	queuedAt    time.Duration
	// ceiling is the rate at which the link was last full. It counts until ceilingUntil.
	ceiling      float64
	ceilingUntil time.Duration
}

// spell is a time in which something has held without a second's break.
type spell struct{ since, at time.Duration }

func (s *spell) note(now time.Duration) {
	if now-s.at > time.Second {
		s.since = now
	}
	s.at = now
}

func (s *spell) length(now time.Duration) time.Duration {
	if now-s.at > time.Second {
		return 0
	}
	return s.at - s.since
}

func (t *traffic) measure(now time.Duration, load Load, m *meter) {
	t.rate += (float64(load.Answered-t.load.Answered)/Tick.Seconds() - t.rate) / float64(ticksPerMean)
	t.trip += (m.latest - t.trip) / ticksPerMean
	if t.load = load; load.Heavy {
		t.heavy.note(now)
	}
	if t.heavy.length(now) == 0 {
		t.floor = m.fastest(meterSeconds)
	}
	if t.holdsQueue() {
		t.queuedAt = now
	}
	if load.Heavy && t.staysFull(now) || m.backlog.lasts {
		t.ceiling, t.ceilingUntil = t.rate, now+ceilingMemory
	}
}

// holdsQueue allows for the round trip more that TCP takes for a burst.
func (t *traffic) holdsQueue() bool { return t.trip > 2*t.floor+stallExcess }

func (t *traffic) staysFull(now time.Duration) bool {
	return t.heavy.length(now) >= lastingSeconds*time.Second && t.holdsQueue()
}

func (h *Monitor) allTraffic() iter.Seq[*traffic] {
	return func(yield func(*traffic) bool) {
		for _, p := range h.peers {
			if !yield(&p.traffic) {
				return
			}
		}
		yield(&h.ownTraffic)
	}
}

// measureTraffic also forgets each ceiling that a link has since passed without a queue. Moving has then helped.
func (h *Monitor) measureTraffic() {
	if len(h.peers) == 0 {
		return
	}
	now := h.now()
	for _, p := range h.peers {
		p.traffic.measure(now, h.cluster.Load(p.id), &p.meter)
	}
	h.ownTraffic.measure(now, h.cluster.Load(h.self), &h.bestPeer().meter)
	var carried float64
	for t := range h.allTraffic() {
		if now-t.queuedAt >= lastingSeconds*time.Second {
			carried = max(carried, t.rate)
		}
	}
	for t := range h.allTraffic() {
		if t.ceiling < carried {
			t.ceilingUntil = 0
		}
	}
}

// movingIsFutile reports whether another link has lately been full at a rate that is not far above this leader's.
func (h *Monitor) movingIsFutile(p *peer) bool {
	for other := range h.allTraffic() {
		if other != &p.traffic && h.now() < other.ceilingUntil && other.ceiling < moveGain*p.traffic.rate {
			return true
		}
	}
	return false
}

// isNarrow reports whether a leader's link stays full, while another is free and may carry far more.
func (h *Monitor) isNarrow(p *peer) bool {
	isFree := func(other *peer) bool { return h.prompt(other) && !other.traffic.holdsQueue() }
	return p.traffic.staysFull(h.now()) && !h.movingIsFutile(p) && slices.ContainsFunc(h.peers, isFree)
}

// carriesFullLink reports whether the announces that a leader answers explain a short queue on its link.
func (h *Monitor) carriesFullLink(p *peer) bool {
	t := &p.traffic
	bounded := t.load.Bounded && t.rate >= 1
	full := bounded || t.staysFull(h.now()) || h.movingIsFutile(p)
	return full && !h.isNarrow(p) && !h.cluster.Report(p.id).Paused
}
