package port

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternhold/lanternhold/internal/frontend/socket"
	"github.com/lanternhold/lanternhold/internal/yield"
)

const (
	// eventsMax bounds the sockets that one turn reads.
	eventsMax = 256
	// freeMax bounds the exchanges that a loop keeps for itself.
	freeMax = 2 * eventsMax
	// parkMax is how often an idle loop looks for connections that have been idle too long.
	parkMax = time.Second
)

// loop is what the loops of both kinds of port have in common. Waking a thread costs more than serving
// a request, so a busy loop works in turns and naps between them, and nothing wakes it meanwhile.
// It naps in Go's poller, so replication goes first when processors are short.
//
// A port's loops form a ring. The first watches the listener, and one that has too much to do rings the next.
type loop struct {
	server   *Server
	listener int
	first    bool
	next     *loop
	poller   *socket.Poller
	timer    *yield.Timer
	replies  replies

	events      [eventsMax]unix.EpollEvent
	sent, free  []*Exchange
	out, sealed []byte // one buffer for all replies stays in the processor's cache
}

// worker is one kind of loop.
type worker interface {
	// turn does what there is to do, and waits until there may be more.
	turn()
	// stopAccepting ends all that has no request yet. Turns go on until every request is answered.
	stopAccepting()
}

// startLoops runs a ring of loops. They accept until accepting ends, and run until answering does.
func (s *Server) startLoops(accepting, answering context.Context, listener, count int, newWorker func(ring []*loop, own *loop) worker) error {
	var ring []*loop
	for i := range count {
		l := &loop{server: s, listener: listener, first: i == 0}
		ring = append(ring, l)
		if err := l.open(); err != nil {
			for _, opened := range ring {
				opened.close()
			}
			return err
		}
	}
	for i, l := range ring {
		l.next = ring[(i+1)%count]
		w := newWorker(ring, l)
		s.acceptors.Add(1)
		s.loops.Go(func() {
			defer l.close()
			l.runUntil(accepting, w)
			_ = l.poller.Control(unix.EPOLL_CTL_DEL, listener, 0) // only the first has it
			w.stopAccepting()
			s.acceptors.Done()
			l.runUntil(answering, w)
		})
	}
	return nil
}

func (l *loop) open() (err error) {
	if l.poller, err = socket.NewPoller(); err != nil {
		return err
	}
	l.replies.wake = l.poller.Wake
	if l.timer, err = yield.NewTimer(); err != nil || !l.first {
		return err
	}
	return l.poller.Control(unix.EPOLL_CTL_ADD, l.listener, unix.EPOLLIN)
}

func (l *loop) close() {
	if l.poller != nil {
		l.poller.Close()
	}
	if l.timer != nil {
		l.timer.Close()
	}
}

func (l *loop) runUntil(ctx context.Context, w worker) {
	defer context.AfterFunc(ctx, l.ring)()
	for ctx.Err() == nil {
		w.turn()
	}
}

func (l *loop) ring() { l.replies.put(nil) }

func (l *loop) park() { l.poller.Park(time.Now().Add(parkMax), l.replies.mayPark) }

// finished returns the exchanges to send, and whether the loop was rung.
func (l *loop) finished() (_ []*Exchange, rung bool) {
	l.sent, rung = l.replies.take(l.sent)
	return l.sent, rung
}

// newExchange takes the one that was last used, which is likeliest to be in the processor's cache.
func (l *loop) newExchange(remote netip.Addr) (x *Exchange) {
	last := len(l.free) - 1
	if last < 0 {
		return l.server.newExchange(remote)
	}
	x, l.free[last], l.free = l.free[last], nil, l.free[:last]
	return l.server.reuse(x, remote)
}

func (l *loop) recycle(x *Exchange) {
	if len(l.free) < freeMax && cap(x.in)+cap(x.Body) <= 4*bufferBytes {
		l.free = append(l.free, x)
	} else {
		exchanges.Put(x)
	}
}

func (l *loop) release(fd int, x *Exchange) {
	socket.Close(fd)
	l.recycle(x)
	l.server.connections.remove()
}

// sendLast sends a reply with the FIN, and closes the connection.
func (l *loop) sendLast(x *Exchange) {
	l.out = x.appendResponse(l.out[:0])
	response := l.out
	if x.sealer != nil {
		l.sealed, x.sealer = x.sealer.seal(l.sealed[:0], response), nil
		response = l.sealed
	}
	n, errno := socket.SendLast(x.socket, response)
	unsent := n < len(response) && (errno == 0 || errno == unix.EAGAIN)
	if !unsent {
		socket.CloseWrite(x.socket)
	}
	if !unsent && !socket.HasUnread(x.socket) {
		l.release(x.socket, x)
		return
	}
	c, rest := l.server.adopt(x.socket, x), slices.Clone(response[n:])
	go func() {
		defer c.close()
		if !unsent || c.write(rest) {
			c.linger()
		}
	}()
}
