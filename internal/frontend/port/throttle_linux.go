package port

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternhold/lanternhold/internal/frontend/admit"
	"github.com/lanternhold/lanternhold/internal/frontend/socket"
)

const (
	// tripsMeasuredMax is how many handshakes of each reading are asked for their round trip, which takes a system call.
	tripsMeasuredMax = 16
	// switchEvery is short, so that what the listener lets in at once is no queue of its own.
	switchEvery = time.Millisecond
)

// intake applies a throttle to the listening socket.
type intake struct {
	accepted atomic.Int64 // since the last reading

	mu       sync.Mutex
	listener int
	open     bool
	fastest  time.Duration
	throttle admit.Throttle
	readAt   time.Time
	drops    uint32 // the listener's count at readAt
	// dropShare is the throttle's last answer, and switching is set while keepSwitching runs.
	dropShare float64
	switching bool
	// The listener ignores SYNs while it is the throttle's turn to, or the queue for handshakes is full.
	throttlesNow, queueFull bool

	throttling
}

func (in *intake) start(listener int) { in.listener, in.open, in.readAt = listener, true, time.Now() }

// stop must come before the listener is closed, since its descriptor may be reused.
func (in *intake) stop() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.open = false
}

func (in *intake) noteAccepted(fd int) {
	if in.engaged.Load() {
		socket.IgnorePackets(fd, false)
	}
	if in.accepted.Add(1) > tripsMeasuredMax {
		return
	}
	trip := socket.RoundTrip(fd)
	in.mu.Lock()
	defer in.mu.Unlock()
	if trip > 0 && (in.fastest == 0 || trip < in.fastest) {
		in.fastest = trip
	}
}

func (in *intake) adapt(pressure admit.Pressure) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if !in.open {
		return
	}
	now, drops := time.Now(), socket.Drops(in.listener)
	reading := admit.Reading{Elapsed: now.Sub(in.readAt), Accepted: in.accepted.Swap(0), ClientTrip: in.fastest, Pressure: pressure}
	if in.dropShare > 0 {
		// With TCP_DEFER_ACCEPT the kernel also counts the last packet of each handshake as dropped.
		reading.Dropped = max(0, int64(drops-in.drops)-reading.Accepted)
		in.dropped.Add(reading.Dropped)
	}
	in.readAt, in.drops, in.fastest = now, drops, 0
	in.dropShare = in.throttle.Update(reading)
	in.engaged.Store(in.throttle.Engaged())
	if in.dropShare > 0 && !in.switching {
		in.switching = true
		go in.keepSwitching()
	}
}

// keepSwitching has the listener ignore SYNs for dropShare of the time, until that is zero.
func (in *intake) keepSwitching() {
	var cycle dutyCycle
	for {
		share := in.setIgnoring(cycle.ignoring())
		if share == 0 {
			return
		}
		began := time.Now()
		time.Sleep(switchEvery)
		cycle.pass(min(time.Since(began), admit.Every), share)
	}
}

// dutyCycle says when to ignore SYNs, so that a share of the time is met however long each turn takes.
type dutyCycle struct{ owed time.Duration }

func (c *dutyCycle) ignoring() bool { return c.owed > 0 }

func (c *dutyCycle) pass(turn time.Duration, share float64) {
	if c.ignoring() {
		c.owed -= turn
	}
	c.owed += time.Duration(share * float64(turn))
}

// setIgnoring returns dropShare. If that is zero, the listener is left open.
func (in *intake) setIgnoring(ignoring bool) (dropShare float64) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if !in.open {
		return 0
	}
	in.switching = in.dropShare > 0
	in.throttlesNow = ignoring && in.switching
	socket.IgnorePackets(in.listener, in.throttlesNow || in.queueFull)
	return in.dropShare
}

func (in *intake) setQueueFull(full bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.queueFull = full; in.open {
		socket.IgnorePackets(in.listener, in.throttlesNow || in.queueFull)
	}
}
