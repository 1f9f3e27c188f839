package port

import (
	"net/netip"
	"sync"
	"time"

	"github.com/lanternhold/lanternhold/internal/frontend/socket"
)

const (
	// queueWaitMax is under the 5 s that libtorrent gives a `stopped`, which it never resends.
	queueWaitMax = 3 * time.Second
	// newestFirstAfter is the wait of the oldest from which the newest is served first, so
	// that an overload makes some announces late and not all of them.
	newestFirstAfter = 100 * time.Millisecond
	// queueShare is the divisor of the port's connections that may wait in one queue. As
	// many may be in a handshake once the port is full.
	queueShare = 4
)

// accepted is a connection on which no cryptography has been spent.
type accepted struct {
	fd     int
	remote netip.Addr
	at     time.Time
}

// handshakeQueue is an adaptive LIFO queue (Maurer, "Fail at Scale", 2015) of connections
// that wait for a handshake. A burst waits whole. Under overload the oldest are reset.
type handshakeQueue struct {
	lengthMax int
	refuse    func(accepted)

	mu      sync.Mutex
	waiting []accepted // oldest first
}

func (s *Server) newHandshakeQueue() *handshakeQueue {
	return &handshakeQueue{lengthMax: max(1, s.config.ConnectionsMax/queueShare), refuse: func(c accepted) {
		s.handshakes.Queued.Add(-1)
		s.handshakes.Refused.Add(1)
		socket.Close(c.fd) // Its ClientHello is unread, so this sends a reset.
		s.connections.remove()
	}}
}

func (q *handshakeQueue) push(c accepted) {
	q.mu.Lock()
	q.waiting = append(q.waiting, c)
	q.mu.Unlock()
	q.trim(c.at)
}

// trim refuses the connections that have waited too long, and those for which there is no room.
func (q *handshakeQueue) trim(now time.Time) {
	for {
		q.mu.Lock()
		if len(q.waiting) == 0 || len(q.waiting) <= q.lengthMax && now.Sub(q.waiting[0].at) < queueWaitMax {
			q.mu.Unlock()
			return
		}
		oldest := q.waiting[0]
		q.waiting = q.waiting[1:]
		q.mu.Unlock()
		q.refuse(oldest)
	}
}

func (q *handshakeQueue) pop(now time.Time) (c accepted, found bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	switch last := len(q.waiting) - 1; {
	case last < 0:
		return c, false
	case now.Sub(q.waiting[0].at) < newestFirstAfter:
		c, q.waiting = q.waiting[0], q.waiting[1:]
	default:
		c, q.waiting = q.waiting[last], q.waiting[:last]
	}
	return c, true
}
