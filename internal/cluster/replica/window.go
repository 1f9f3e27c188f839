package replica

import (
	"cmp"
	"slices"
	"time"
)

// A leader's link carries each announce twice and its reply once, so it fills while those of the nodes that
// forward to it are free. Its heartbeats then wait with the replies, and what it does answer is too late.
// So each node has a congestion window for each leader, which goes by the delay of its probes. What
// does not fit waits on the node that was asked, where the front end sees it and sheds.

const (
	// A link holds a queue if its echoes keep coming, queueLate late. After a pause they come at once instead.
	queueLate = severeExcess
	// The window is counted in announces. It halves for a queue, once in a round trip, and grows by one in windowGrowth for
	// each tick in which it was too small. windowMin is over half of what the front end admits for a torrent while replies are slow.
	windowMin, windowGrowth = 512, 16
	// windowLasts is how long after the last queue there is a window at all.
	windowLasts = time.Minute
	// A leader is behind while announces wait behindAfter for the window. It has behindMax to work that off.
	behindAfter, behindMax = time.Second, 20 * time.Second
	// filledMemory is how long a link that has been full speaks against moving a load there. It outlasts firstProbation.
	filledMemory = 2 * time.Minute
	// The best rate of answers is forgotten over bestRateSeconds.
	bestRateSeconds = 300
)

// window bounds the announces that are under way to one leader.
type window struct {
	underWay int
	// size is zero if there is no bound. full is set if that has held something back since the last tick.
	size  int
	full  bool
	cutAt time.Duration
	// answers counts the announces that were answered in this second, and in the last two.
	answers [3]int
	// The leader is loaded while it is behind, or has windowMin announces under way. The front end sheds at
	// little more than that, so a leader can be far too slow and never be behind.
	behind, loaded spell
	// filledUntil is when it is forgotten that this link was full.
	filledUntil time.Duration
	// floor is the link's round trip before it was loaded, and trip its mean over about a second. The
	// fastest of a second says little, since batches pass in bursts.
	floor, trip time.Duration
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

// adapt takes the measurements of the link that leads to the leader.
func (w *window) adapt(h *Host, p *peer) {
	now, m := h.now.Elapsed, &p.meter
	queued := min(h.overdue(p), m.latest-m.fastest(lastingSeconds)) >= queueLate
	w.trip += (m.latest - w.trip) / (time.Second / tickInterval)
	if w.underWay >= windowMin {
		w.loaded.note(now)
	}
	if w.loaded.length(now) == 0 {
		w.floor = m.fastest(meterSeconds)
	}
	if w.staysFull(now) || m.backlog.lasts {
		w.filledUntil = now + filledMemory
	}
	switch {
	case queued && m.answeredAt >= w.cutAt && w.underWay >= windowMin:
		if w.size == 0 || w.size > w.underWay {
			w.size = w.underWay
		}
		w.size, w.cutAt = max(w.size/2, windowMin), now
	case queued:
	case w.full && h.prompt(p):
		w.size += w.size / windowGrowth
	case !w.full && now-w.cutAt > windowLasts:
		w.size = 0
	}
	w.full = false
}

// holdsQueue allows for the round trip more that TCP takes for a burst.
func (w *window) holdsQueue() bool { return w.trip > 2*w.floor+stallExcess }

func (w *window) staysFull(now time.Duration) bool {
	return w.loaded.length(now) >= lastingSeconds*time.Second && w.holdsQueue()
}

// tickWindows judges the way to this node's own shards by its best link, since they need only a majority.
func (h *Host) tickWindows() {
	var best *peer
	for _, p := range h.peers {
		p.window.adapt(h, p)
		if best == nil || p.meter.answeredAt > best.meter.answeredAt {
			best = p
		}
	}
	if best != nil {
		h.router.ownWindow.adapt(h, best)
	}
}

// windowFor returns the window that a group's announces go through. It must have a leader. A new one
// inherits the last one's bound, since all that has waited would otherwise reach it at once.
func (h *Host) windowFor(route *route) *window {
	w := &h.router.ownWindow
	if route.leader != h.config.Self {
		w = &h.peer(route.leader).window
	}
	if last := route.window; last != nil && w.size == 0 {
		w.size, w.cutAt = last.size, last.cutAt
	}
	route.window = w
	return w
}

// waitsForWindow reports whether a batch that is not under way has to stay so. One that has waited long
// gives way to the others. Otherwise the oldest would always go first, and all be answered too late.
func (h *Host) waitsForWindow(b *batch) bool {
	if b.kind != Bulk {
		return false
	}
	w, now := h.windowFor(&b.group.route), h.now.Elapsed
	room, stale := w.size, b.waitsSince != 0 && now-b.waitsSince >= behindAfter
	if stale {
		room /= 2
	}
	if w.size == 0 || w.underWay < room {
		return false
	}
	w.full, b.waitsSince = true, cmp.Or(b.waitsSince, now)
	if stale {
		w.behind.note(now)
		w.loaded.note(now)
	}
	return true
}

// closeWindowSecond ends a second of answers.
func (h *Host) closeWindowSecond() {
	best := &h.router.bestAnswers
	*best -= *best / bestRateSeconds
	for _, p := range h.peers {
		a := &p.window.answers
		a[0], a[1], a[2] = 0, a[0], a[1]
		if p.window.size == 0 {
			*best = max(*best, min(a[1], a[2]))
		}
	}
}

// carriesFullLink reports whether a peer's delay is that of the announces which it answers, at nearly the best rate that any
// leader has kept up. They would fill the next leader's link too, and each move leaves a backlog that such a link has no room for.
func (h *Host) carriesFullLink(p *peer) bool {
	w, now := &p.window, h.now.Elapsed
	full := w.size > 0 || w.staysFull(now)
	return full && !h.aloneIsFull(p) && w.behind.length(now) < behindMax && !p.nodeHeartbeat.info.Paused && 3*slices.Max(w.answers[:]) >= 2*h.router.bestAnswers
}

// aloneIsFull reports whether a leader's link stays full, while another is free and none has lately been full. Its rate
// then proves nothing, since the next leader may have room for far more.
func (h *Host) aloneIsFull(p *peer) bool {
	now := h.now.Elapsed
	if !p.window.staysFull(now) || now < h.router.ownWindow.filledUntil {
		return false
	}
	return slices.ContainsFunc(h.peers, func(o *peer) bool { return h.prompt(o) && !o.window.holdsQueue() }) &&
		!slices.ContainsFunc(h.peers, func(o *peer) bool { return o != p && now < o.window.filledUntil })
}
