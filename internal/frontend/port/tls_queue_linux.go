package port

import (
	"cmp"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternhold/lanternhold/internal/frontend/socket"
)

const (
	// newestFirstAfter is the wait after which a connection is late, and goes behind all that are not.
	// So a shortage of processor time makes some announces late and not all of them. It is
	// derived: the rest of an announce takes up to 30 ms, of the 50 that it should.
	newestFirstAfter = 20 * time.Millisecond
	// queueShare is the divisor of the port's connections that may wait in one queue. As
	// many may be in a handshake once the port is full.
	queueShare = 4
	// shortestPatience is how long libtorrent waits for the answer to a `stopped`.
	shortestPatience = 5 * time.Second
	// sweepEvery is chosen. A look at each connection of a full queue takes a few milliseconds.
	sweepEvery = 250 * time.Millisecond
)

// accepted is a connection on which no cryptography has been spent.
type accepted struct {
	fd      int
	remote  netip.Addr
	at      time.Time
	emptyAt time.Time // the listener's, when it was accepted
	serial  uint64    // counts the port's connections in the order of their arrival
}

// handshakeQueue holds the connections that wait for a handshake. Those that are not late are served
// in order, and then the late ones, newest first, which is a form of adaptive LIFO (Maurer, "Fail at
// Scale", 2015). That alone would let the oldest wait for as long as any overload lasts. So while all can still
// be saved, one that has used two fifths of its patience goes first. A connection keeps its place for as long as its client waits, because it may carry
// a `stopped`, which most clients never send again.
type handshakeQueue struct {
	lengthMax int
	// overflows says that the oldest are reset to keep to lengthMax. Otherwise the listener keeps to it.
	overflows bool
	refuse    func(accepted)
	// patience returns the wait from which an announce may be lost. It is nil if none is worth saving.
	patience func() time.Duration

	mu sync.Mutex
	// Both are oldest first.
	late, timely []accepted
	sweptAt      time.Time
}

func (s *Server) newHandshakeQueue() *handshakeQueue {
	return &handshakeQueue{lengthMax: max(1, s.config.ConnectionsMax/queueShare), refuse: func(c accepted) {
		s.handshakes.Queued.Add(-1)
		s.handshakes.Refused.Add(1)
		socket.Close(c.fd) // Its ClientHello is unread, so this sends a reset.
		s.connections.remove()
	}}
}

// patience is the client's, or else the grace, after which the node refuses a request.
func (s *Server) patience() time.Duration {
	return min(shortestPatience, IdleChecksPerGrace*cmp.Or(time.Duration(s.idleCheckEvery.Load()), IdleTimeout))
}

func (q *handshakeQueue) push(c accepted) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.timely = append(q.timely, c)
	if q.overflows && len(q.late)+len(q.timely) > q.lengthMax {
		oldest := &q.late
		if len(q.late) == 0 {
			oldest = &q.timely
		}
		q.refuse((*oldest)[0])
		*oldest = (*oldest)[1:]
	}
}

// state says whether the queue is full, and how long its oldest late connection has waited.
func (q *handshakeQueue) state() (full bool, wait time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.late) > 0 {
		wait = time.Since(q.late[0].at)
	}
	return len(q.late)+len(q.timely) >= q.lengthMax, wait
}

// sweep frees the places of clients that have hung up, or have waited longer than any does.
func (q *handshakeQueue) sweep(now time.Time) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.age(now); len(q.late) == 0 || now.Sub(q.sweptAt) < sweepEvery {
		return
	}
	q.sweptAt = now
	hangUps := make([]unix.PollFd, len(q.late))
	for i, c := range q.late {
		hangUps[i] = unix.PollFd{Fd: int32(c.fd), Events: unix.POLLRDHUP}
	}
	_, _ = unix.Poll(hangUps, 0) // the next sweep finds what this one misses
	waiting := q.late[:0]
	for i, c := range q.late {
		if hangUps[i].Revents != 0 || now.Sub(c.at) >= IdleTimeout {
			q.refuse(c)
		} else {
			waiting = append(waiting, c)
		}
	}
	q.late = waiting
}

func (q *handshakeQueue) pop(now time.Time) (c accepted, found bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.age(now)
	switch last := len(q.late) - 1; {
	case last >= 0 && q.isUrgent(q.late[0], now):
		c, q.late = q.late[0], q.late[1:]
	case len(q.timely) > 0:
		c, q.timely = q.timely[0], q.timely[1:]
	case last >= 0:
		c, q.late = q.late[last], q.late[:last]
	default:
		return c, false
	}
	return c, true
}

// isUrgent leaves the last fifth of the patience for the handshake and the announce.
func (q *handshakeQueue) isUrgent(c accepted, now time.Time) bool {
	if q.patience == nil {
		return false
	}
	waited, fifth := now.Sub(c.at), q.patience()/5
	return 2*fifth <= waited && waited < 4*fifth
}

func (q *handshakeQueue) age(now time.Time) {
	for len(q.timely) > 0 && now.Sub(q.timely[0].at) >= newestFirstAfter {
		q.late, q.timely = append(q.late, q.timely[0]), q.timely[1:]
	}
}
