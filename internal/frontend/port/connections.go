package port

import (
	"io"
	"sync"
	"sync/atomic"
	"time"
)

// evictionsMax is how far the count may pass its limit while evicted connections
// are still closing. Beyond it new connections wait in the kernel.
const evictionsMax = 256

// connections bounds the open connections, so that idle and slow ones can neither
// lock others out nor take the descriptors that the node's storage needs.
type connections struct {
	limit      int32
	waitingMax int
	open       atomic.Int32
	all        sync.WaitGroup

	mu       sync.Mutex
	waiters  waiter       // the head of a ring, in which the next has waited longest
	waiting  atomic.Int32 // its length, which changes under mu
	draining bool
}

// waiter is a connection that waits for its client. Its links are nil at other times, and guarded by connections.mu.
type waiter struct {
	previous, next *waiter
	since          time.Time
	socket         io.Closer
}

func newConnections(limit int) *connections {
	c := &connections{limit: int32(limit), waitingMax: limit + evictionsMax}
	c.waiters.previous, c.waiters.next = &c.waiters, &c.waiters
	return c
}

func (c *connections) count() int { return int(c.open.Load()) }

// active is about how many have a request under way.
func (c *connections) active() int { return int(c.open.Load() - c.waiting.Load()) }

func (c *connections) full() bool { return c.open.Load() > c.limit }

// reserve takes a place for a connection that is about to be accepted. If there is none it begins to make one,
// and the caller tries again later. remove gives the place back.
func (c *connections) reserve() bool {
	if c.open.Add(1) > c.limit+evictionsMax {
		c.open.Add(-1)
		c.evict()
		return false
	}
	c.all.Add(1)
	return true
}

// admit makes up for a reserved place that a connection has taken.
func (c *connections) admit() {
	if c.full() {
		c.evict()
	}
}

func (c *connections) remove() {
	c.open.Add(-1)
	c.all.Done()
}

// evict closes the connection that has waited longest, and reports whether there was one.
func (c *connections) evict() bool {
	return c.evictIf(func(*waiter) bool { return true })
}

// evictBefore closes those that began to wait before the cutoff.
func (c *connections) evictBefore(cutoff time.Time) {
	for c.evictIf(func(oldest *waiter) bool { return oldest.since.Before(cutoff) }) {
	}
}

func (c *connections) evictIf(due func(oldest *waiter) bool) bool {
	c.mu.Lock()
	oldest := c.waiters.next
	found := oldest != &c.waiters && due(oldest) && c.unlink(oldest)
	c.mu.Unlock()
	if found {
		_ = oldest.socket.Close()
	}
	return found
}

// startWaiting makes a connection evictable. It returns false when the server is closing.
func (c *connections) startWaiting(w *waiter, now time.Time) bool {
	c.mu.Lock()
	open, crowded := !c.draining, false
	if open {
		w.previous, w.next, w.since = c.waiters.previous, &c.waiters, now
		w.previous.next, w.next.previous = w, w
		crowded = int(c.waiting.Add(1)) > c.waitingMax
	}
	c.mu.Unlock()
	if crowded {
		c.evict()
	}
	return open
}

// stopWaiting returns false after an eviction.
func (c *connections) stopWaiting(w *waiter) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.unlink(w)
}

func (c *connections) unlink(w *waiter) (wasLinked bool) {
	if w.next == nil {
		return false
	}
	w.previous.next, w.next.previous = w.next, w.previous
	w.previous, w.next = nil, nil
	c.waiting.Add(-1)
	return true
}

// drain closes the waiting connections and waits for the others to be answered.
func (c *connections) drain() {
	c.mu.Lock()
	c.draining = true
	c.mu.Unlock()
	for c.evict() {
	}
	c.all.Wait()
}
