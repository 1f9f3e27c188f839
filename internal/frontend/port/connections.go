package port

import (
	"container/list"
	"sync"
	"sync/atomic"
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
	waiting  list.List // the streams that wait for their client, longest first
	draining bool
}

func newConnections(limit int) *connections {
	return &connections{limit: int32(limit), waitingMax: limit + evictionsMax}
}

func (c *connections) count() int { return int(c.open.Load()) }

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

// evict closes the stream that has waited longest, and reports whether there was one.
func (c *connections) evict() bool {
	c.mu.Lock()
	oldest := c.waiting.Front()
	if oldest == nil {
		c.mu.Unlock()
		return false
	}
	victim, _ := c.waiting.Remove(oldest).(*stream)
	c.mu.Unlock()
	_ = victim.socket.Close()
	return true
}

// startWaiting makes a stream evictable. It returns false when the server is closing.
func (c *connections) startWaiting(s *stream) bool {
	c.mu.Lock()
	open := !c.draining
	if open {
		s.waiting = c.waiting.PushBack(s)
	}
	crowded := c.waiting.Len() > c.waitingMax
	c.mu.Unlock()
	if crowded {
		c.evict()
	}
	return open
}

func (c *connections) stopWaiting(s *stream) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.waiting.Remove(s.waiting) // does nothing after an eviction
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
