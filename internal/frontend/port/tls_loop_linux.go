package port

import (
	"container/heap"
	"context"
	"fmt"
	"iter"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternhold/lanternhold/internal/frontend/socket"
	"github.com/lanternhold/lanternhold/internal/yield"
)

const (
	// sliceTime is how long a loop starts handshakes before the rest of the process has a turn, and
	// how long it lets work gather when it has too little.
	sliceTime = 2 * time.Millisecond
	// delayedAfter is the wait in the queue that shows the loops to be short of processor time. It is chosen.
	delayedAfter = 2 * sliceTime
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
// There is a loop for each core. The first watches the listener. The others sleep until
// some loop leaves a backlog, and stay awake while they find work.
//
// A full port closes a connection only in favour of ones that arrived after it, in whatever order they began.
type handshakeLoop struct {
	server   *Server
	queue    *handshakeQueue
	flooding *handshakeQueue // of addresses in floods; served when queue is empty
	backlog  chan struct{}   // wakes a sleeping loop
	arrivals *arrivals
	listener int
	watches  bool // this is the first loop
	share    int  // how many handshakes it may hold while the port is full
	epoll    int
	timer    *yield.Timer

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

// serveTLS runs the loops until ctx ends.
func (s *Server) serveTLS(ctx context.Context, listener int) error {
	queue, flooding, backlog := s.newHandshakeQueue(), s.newHandshakeQueue(), make(chan struct{})
	flooding.overflows = true // so that a flood cannot close the listener
	loops, arrivals := min(runtime.GOMAXPROCS(0), runtime.NumCPU()), new(arrivals)
	for i := range loops {
		timer, err := yield.NewTimer()
		if err != nil {
			return err
		}
		epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
		if err != nil {
			timer.Close()
			return fmt.Errorf("epoll: %w", err)
		}
		l := &handshakeLoop{
			server: s, queue: queue, flooding: flooding, backlog: backlog, listener: listener, watches: i == 0,
			share:    max(1, min(queue.lengthMax, s.connections.waitingMax)/loops),
			arrivals: arrivals, epoll: epoll, timer: timer, suspended: map[int32]*handshake{},
		}
		s.acceptors.Go(func() { l.run(ctx) })
	}
	return nil
}

func (l *handshakeLoop) run(ctx context.Context) {
	defer l.close()
	events := make([]unix.EpollEvent, 256)
	for ctx.Err() == nil {
		turnStart := time.Now()
		turnEnd := turnStart.Add(sliceTime)
		ready, errno := socket.Ready(l.epoll, events)
		for _, event := range events[:ready] {
			if h := l.suspended[event.Fd]; h != nil {
				l.advance(h)
			}
		}
		if errno == 0 && ready < len(events) {
			l.quietAt = turnStart
		}
		now := time.Now()
		l.abandon(now.Add(-HeadTimeout))
		l.accept(now)
		backlogged := l.begin()
		l.followQueue()
		switch {
		case backlogged:
			select {
			case l.backlog <- struct{}{}:
			default:
			}
			l.timer.Sleep(0)
		case len(l.suspended) > 0:
			l.timer.Sleep(time.Until(turnEnd))
		case l.watches:
			awaitConnection(l.listener)
		default:
			select {
			case <-l.backlog:
			case <-ctx.Done():
			}
		}
	}
}

// accept empties the kernel's queue, which would make every connection late, since it serves the oldest first.
func (l *handshakeLoop) accept(now time.Time) {
	l.queue.sweep(now)
	l.flooding.sweep(now)
	l.arrivals.Lock()
	defer l.arrivals.Unlock()
	for range acceptsMax {
		fd, remote, errno := l.server.take(l.listener)
		switch {
		case errno == unix.EAGAIN:
			l.arrivals.mayIgnore = l.arrivals.queueFull
			return
		case errno == unix.ECONNABORTED:
		case errno != 0:
			time.Sleep(acceptRetryAfter)
			return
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
			queue.push(accepted{fd: fd, remote: remote, at: now, serial: l.arrivals.count})
		}
	}
}

// followQueue has the listener ignore SYNs while the queue is full. Clients' kernels send them again.
func (l *handshakeLoop) followQueue() {
	l.arrivals.Lock()
	defer l.arrivals.Unlock()
	full, wait := l.queue.state()
	l.server.handshakes.Backlogged.Store(full || wait >= shortestPatience)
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
	c := &tlsSocket{server: s, fd: h.fd}
	c.await = func(events uint32) bool {
		if h.abandoned {
			return false
		}
		err := unix.EpollCtl(l.epoll, change, h.fd, &unix.EpollEvent{Events: events | unix.EPOLLONESHOT, Fd: int32(h.fd)})
		change = unix.EPOLL_CTL_MOD
		// Only a turn that began after this one has looked at this connection.
		suspendedAt := time.Now()
		resumed := err == nil && suspend(false) && !h.abandoned
		if events == unix.EPOLLIN && l.quietAt.After(suspendedAt) {
			c.emptyAt = l.quietAt
		}
		return resumed
	}
	x := s.newExchange(h.remote)
	helloAt := time.Now().Add(-unreadFor(h.fd))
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
		s.release(h.fd, x)
	case s.isOneShot(h.fd, x):
		x.socket, x.finished, x.sealer = h.fd, s.finished, c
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

// close refuses every connection whose request is unread.
func (l *handshakeLoop) close() {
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
	socket.Close(l.epoll)
	l.timer.Close()
}
