package replica

import (
	"bytes"
	"time"
)

// A sick node's announces arrive in bursts, one after each stall. Applied at once, a burst
// would hold up the other nodes' announces for the same shard. So a leader queues those
// of a distrusted node, and takes them at a steady rate.

const (
	// throttledCommandTime gives 20,000 announces a second. That is a whole cluster's peak,
	// and was measured to be about a third of what one shard can apply.
	throttledCommandTime = 50 * time.Microsecond
	// throttleBurst is how far the rate may be made up for after a lull or a late turn.
	throttleBurst = 5 * time.Millisecond
	// throttledCommandsMax is what can be taken before its sender would send it again.
	throttledCommandsMax = int(resendAfter / throttledCommandTime)
)

// throttle is the queue of one peer's announces.
type throttle struct {
	queue    []throttled
	commands int
	nextAt   time.Duration
}

type throttled struct {
	caller  caller
	request request
}

// throttles reports whether a request must queue. It also must behind earlier
// ones, since a leader takes a node's attempts in order.
func (h *Host) throttles(from *peer, in *request) bool {
	return in.Kind == Bulk && (len(from.throttle.queue) > 0 || h.health.OnProbation(from.id))
}

func (h *Host) enqueueThrottled(t *throttle, c caller, in *request) {
	if t.commands > throttledCommandsMax {
		h.counters[batchesShed]++
		h.respond(c, response{Outcome: overloaded})
		return
	}
	in.Body = bytes.Clone(in.Body)
	t.queue, t.commands = append(t.queue, throttled{c, *in}), t.commands+c.count
}

// serveThrottled serves what is due, and returns when more will be, or else the next tick.
func (h *Host) serveThrottled() (next time.Duration) {
	now, next := h.now.Elapsed, h.nextTick
	for _, p := range h.peers {
		t := &p.throttle
		for len(t.queue) > 0 && t.nextAt <= now {
			first := t.queue[0]
			t.queue[0], t.queue, t.commands = throttled{}, t.queue[1:], t.commands-first.caller.count
			t.nextAt = max(t.nextAt, now-throttleBurst) + time.Duration(first.caller.count)*throttledCommandTime
			h.serve(first.caller, &first.request)
		}
		if len(t.queue) > 0 {
			next = min(next, t.nextAt)
		}
	}
	return next
}
