package lane

import (
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/health"
)

const (
	// announceQueue is the queue that announces give way to.
	announceQueue = 150 * time.Millisecond
	// A window halves for a queue, once in a round trip, and grows by one in windowGrowth for each tick in which
	// it was too small. windowMin is over half of what the front end admits for a torrent while replies are slow.
	windowMin, windowGrowth = 512, 16
	// windowLasts is how long after the last queue there is a bound at all.
	windowLasts = time.Minute
	// Those that have waited fill a window over backlogTicks. In one burst they would be answered in one, and leave the link idle.
	backlogTicks = 4
	// A leader is behind while announces wait behindAfter for the window.
	behindAfter = time.Second
)

// Window bounds the announces that are under way to one leader, whose link carries each of them to every
// follower and so fills first. What does not fit waits on the node that was asked, where
// the front end sees it and sheds. The zero value has no bound.
type Window struct {
	underWay, sentInTick, answered int
	// size is zero if there is no bound.
	size  int
	cutAt time.Duration
	// full is set if the bound has held something back since the last tick. behindUntil is a tick after that had last waited long.
	full        bool
	behindUntil time.Duration
}

// Admits reports whether announces that have waited so long may be sent now.
func (w *Window) Admits(now, waited time.Duration) bool {
	paced := waited > 0 && w.sentInTick >= w.size/backlogTicks
	if w.size == 0 || w.underWay < w.size && !paced {
		return true
	}
	if w.full = true; waited >= behindAfter {
		w.behindUntil = now + health.Tick
	}
	return false
}

// Send counts announces as under way.
func (w *Window) Send(announces int) {
	w.underWay += announces
	w.sentInTick += announces
}

// End follows each Send.
func (w *Window) End(announces int) { w.underWay -= announces }

// Acknowledge counts announces as answered.
func (w *Window) Acknowledge(announces int) { w.answered += announces }

// Inherit gives a new leader's window the last one's bound, since all that has waited would otherwise reach it at once.
func (w *Window) Inherit(last *Window) {
	if w.size == 0 {
		w.size, w.cutAt = last.size, last.cutAt
	}
}

// Load describes the window's announces.
func (w *Window) Load(now time.Duration) health.Load {
	return health.Load{Heavy: w.underWay >= windowMin || now < w.behindUntil, Bounded: w.size > 0, Answered: w.answered}
}

// Adapt is called once a tick.
func (w *Window) Adapt(now time.Duration, link health.Link) {
	switch queued := link.Queue >= announceQueue; {
	case queued && link.AnsweredAt >= w.cutAt && w.underWay >= windowMin:
		if w.size == 0 || w.size > w.underWay {
			w.size = w.underWay
		}
		w.size, w.cutAt = max(w.size/2, windowMin), now
	case queued:
	case w.full && link.Overdue < announceQueue:
		w.size += w.size / windowGrowth
	case !w.full && now-w.cutAt > windowLasts:
		w.size = 0
	}
	w.full, w.sentInTick = false, 0
}
