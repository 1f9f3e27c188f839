package port

import (
	"container/heap"
	"iter"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternhold/lanternhold/internal/frontend/socket"
)

const (
	// sliceTime is how long a loop starts handshakes before the rest of the process has a turn, and
	// how long it lets work gather when it has too little.
	sliceTime = time.Millisecond
	// idleNap follows a turn that found nothing, while clients are in the middle of their handshakes.
	idleNap = 2 * time.Millisecond
	// delayedAfter is the wait in the queue that shows the loops to be short of processor time. It is chosen.
	delayedAfter = 4 * time.Millisecond
	// acceptsMax bounds one turn's accepting, so that a flood leaves time for handshakes.
	acceptsMax = 512
	// sparesMax bounds the coroutines that a loop keeps for their grown stacks.
	sparesMax = 128
)

// handshakeLoop takes connections from the queue through the TLS handshake, up to their
// first request. Each handshake is a coroutine that returns to the loop instead of blocking,
// so no thread is woken for it, and at most one thread for each core ever competes with
// replication. Each turn finishes what was begun before it begins more, so under overload no
// cryptography is spent on a connection that is then refused.
//
// There is a loop for each core. One that was rung stays awake while it finds work.
//
// A full port closes a connection only in favour of ones that arrived after it, in whatever order they began.
type handshakeLoop struct {
	*loop
	queue    *handshakeQueue
	flooding *handshakeQueue // of addresses in floods; served when queue is empty
	arrivals *arrivals
	share    int // how many handshakes it may hold while the port is full

	backlogged, stopped bool

	suspended map[int32]*handshake // by descriptor
	byAge     byArrival
	spares    []*handshake
	// quietAt is a time at which no suspended handshake that is still waiting had anything to read.
	quietAt time.Time
}

// handshake is a coroutine, and the connection that it serves now.
type handshake struct {
	accepted
	began     time.Time
	abandoned bool
	place     int // in byAge
	resume    func() (finished, ok bool)
	stop      func()
}

// handshakeLoops returns the constructor of a port's loops.
func (s *Server) handshakeLoops() func(ring []*loop, own *loop) worker {
	queue, flooding, arrivals := s.newHandshakeQueue(), s.newHandshakeQueue(), new(arrivals)
	queue.patience = s.patience
	flooding.overflows = true // so that a flood cannot close the listener
	return func(ring []*loop, own *loop) worker {
		return &handshakeLoop{
			loop: own, queue: queue, flooding: flooding, arrivals: arrivals, suspended: map[int32]*handshake{},
			share: max(1, min(queue.lengthMax, s.connections.waitingMax)/len(ring)),
		}
	}
}

func (l *handshakeLoop) turn() {
	turnStart := time.Now()
	finished, rung := l.finished()
	for _, x := range finished {
		l.sendLast(x)
	}
	// A loop that was woken only for replies leaves new connections to those that are awake.
	if l.stopped || !l.first && !rung && len(l.suspended) == 0 && !l.backlogged {
		l.park()
		return
	}
	ready, all := l.poller.Ready(l.events[:])
	for _, event := range ready {
		if h := l.suspended[event.Fd]; h != nil {
			l.advance(h)
		}
	}
	if all {
		l.quietAt = turnStart
	}
	now := time.Now()
	l.abandon(now.Add(-HeadTimeout))
	stuck, begun := l.accept(now), len(l.suspended)
	l.backlogged = l.begin()
	l.followQueue()
	switch {
	case l.backlogged:
		l.next.ring()
		l.timer.Sleep(0)
	case len(l.suspended) == 0 && !stuck:
		l.park()
	case len(finished)+len(ready) == 0 && len(l.suspended) == begun:
		l.timer.Sleep(idleNap)
	default:
		l.timer.Sleep(time.Until(turnStart.Add(sliceTime)))
	}
}

// accept empties the kernel's queue, which would make every connection late, since it serves the oldest first.
// It reports whether it has left connections there for lack of room.
func (l *handshakeLoop) accept(now time.Time) (stuck bool) {
	l.queue.sweep(now)
	l.flooding.sweep(now)
	l.arrivals.Lock()
	defer l.arrivals.Unlock()
	for range acceptsMax {
		fd, remote, errno := l.server.take(l.listener)
		switch {
		case errno == unix.EAGAIN:
			l.arrivals.mayIgnore, l.arrivals.emptyAt = l.arrivals.queueFull, now
			return false
		case errno == unix.ECONNABORTED:
		case errno != 0:
			return true
		default:
			if l.arrivals.mayIgnore {
				socket.IgnorePackets(fd, false)
			}
			l.arrivals.count++
			l.server.handshakes.Queued.Add(1)
			queue := l.queue
			if l.server.floods.has(remote, now) {
				queue = l.flooding
			}
			queue.push(accepted{fd: fd, remote: remote, at: now, emptyAt: l.arrivals.emptyAt, serial: l.arrivals.count})
		}
	}
	return false
}

// followQueue has the listener ignore SYNs while the queue is full. Clients' kernels send them again.
func (l *handshakeLoop) followQueue() {
	l.arrivals.Lock()
	defer l.arrivals.Unlock()
	full, wait := l.queue.state()
	l.server.backlogged.Store(full || wait >= shortestPatience)
	if a := l.arrivals; full != a.queueFull {
		a.queueFull, a.mayIgnore = full, true
		l.server.intake.setQueueFull(full)
	}
}

// begin starts handshakes for one slice, and reports whether that was too short.
func (l *handshakeLoop) begin() (backlogged bool) {
	start := time.Now()
	for now := start; now.Sub(start) < sliceTime; now = time.Now() {
		next, found := l.queue.pop(now)
		if !found {
			next, found = l.flooding.pop(now)
		}
		if !found {
			return false
		}
		if now.Sub(next.at) >= newestFirstAfter && socket.SilenceOf(next.fd).HungUp {
			l.queue.refuse(next)
			continue
		}
		l.server.handshakes.Queued.Add(-1)
		if now.Sub(next.at) >= delayedAfter {
			l.server.handshakes.Delayed.Add(1)
		}
		h := l.spare()
		h.accepted, h.began, h.abandoned = next, now, false
		l.suspended[int32(next.fd)] = h
		heap.Push(&l.byAge, h)
		l.server.begun.Add(1)
		l.advance(h)
	}
	return true
}

func (l *handshakeLoop) spare() (h *handshake) {
	if last := len(l.spares) - 1; last >= 0 {
		h, l.spares = l.spares[last], l.spares[:last]
		return h
	}
	h = new(handshake)
	h.resume, h.stop = iter.Pull(func(suspend func(finished bool) bool) {
		for more := true; more; more = suspend(true) {
			l.serve(h, suspend)
		}
	})
	return h
}

// advance runs a handshake until it must wait or is over.
func (l *handshakeLoop) advance(h *handshake) {
	finished, _ := h.resume()
	if !finished {
		return
	}
	delete(l.suspended, int32(h.fd))
	heap.Remove(&l.byAge, h.place)
	l.server.begun.Add(-1)
	if len(l.spares) < sparesMax {
		l.spares = append(l.spares, h)
	} else {
		h.stop()
	}
}

// serve runs in the coroutine. As on a plain port, anything but a one-shot request becomes a stream.
func (l *handshakeLoop) serve(h *handshake, suspend func(finished bool) bool) {
	s, change := l.server, unix.EPOLL_CTL_ADD
	c := &tlsSocket{server: s, fd: h.fd, emptyAt: h.emptyAt}
	c.await = func(events uint32) bool {
		if h.abandoned {
			return false
		}
		err := l.poller.Control(change, h.fd, events|unix.EPOLLONESHOT)
		change = unix.EPOLL_CTL_MOD
		// Only a turn that began after this one has looked at this connection.
		suspendedAt := time.Now()
		resumed := err == nil && suspend(false) && !h.abandoned
		if events == unix.EPOLLIN && l.quietAt.After(suspendedAt) {
			c.emptyAt = l.quietAt
		}
		return resumed
	}
	x := l.newExchange(h.remote)
	helloAt := time.Now()
	if helloAt.Sub(h.emptyAt) >= shortestUnread {
		helloAt = helloAt.Add(-unreadFor(h.fd))
	}
	c.conn = s.config.TLS().Server(x.beneathTLS(c))
	if err := c.conn.Handshake(); err == nil {
		s.handshakes.Completed.Add(1)
		c.shaken = true
		shaken := time.Now()
		x.readOnce(func(p []byte) int {
			n, _ := c.conn.Read(p) // a stream meets any error again
			return n
		})
		// A client may connect ahead of its request, and that time does not count.
		x.Delay = max(shaken.Sub(helloAt), shaken.Sub(h.at)) + min(requestUnreadFor(h.fd, c.emptyAt), x.Arrived.Sub(shaken))
	} else {
		s.handshakes.Failed.Add(1)
	}
	c.await = nil
	switch {
	case len(x.in) == 0:
		_ = c.conn.Close() // to memory
		l.release(h.fd, x)
	case s.isLone(h.fd, x) && !x.keepAlive:
		x.socket, x.replies, x.sealer = h.fd, &l.replies, c
		s.handler(x)
	default:
		c.file = socketFile(h.fd)
		go (&stream{server: s, wire: c.conn, socket: c.file, emptyAt: &c.emptyAt, exchange: x}).serve()
	}
}

// abandon ends the oldest handshakes while they began before the cutoff. While the port is full it
// also ends the oldest of those beyond this loop's share, so stalled ones lock nobody out.
func (l *handshakeLoop) abandon(cutoff time.Time) {
	for l.byAge.Len() > 0 {
		h := l.byAge[0]
		full := l.server.connections.full() || l.server.begun.Load() > int64(l.server.connections.waitingMax)
		if h.began.After(cutoff) && (!full || l.byAge.Len() <= l.share) {
			return
		}
		h.abandoned = true
		l.advance(h)
	}
}

// stopAccepting refuses every connection whose request is unread.
func (l *handshakeLoop) stopAccepting() {
	l.stopped = true
	now := time.Now()
	for _, queue := range []*handshakeQueue{l.queue, l.flooding} {
		for c, found := queue.pop(now); found; c, found = queue.pop(now) {
			queue.refuse(c)
		}
	}
	l.abandon(now)
	for _, h := range l.spares {
		h.stop()
	}
}
