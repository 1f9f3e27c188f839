package port

import (
	"net/netip"
	"sync"
	"time"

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
)

// accepted is a connection on which no cryptography has been spent.
type accepted struct {
	fd     int
	remote netip.Addr
	at     time.Time
	serial uint64 // counts the port's connections in the order of their arrival
}

// handshakeQueue holds the connections that wait for a handshake. Those that are not late are served
// in order, and then the late ones, newest first, which is a form of adaptive LIFO (Maurer, "Fail at
// Scale", 2015). A burst waits whole. Under overload the oldest are reset.
type handshakeQueue struct {
	lengthMax int
	refuse    func(accepted)

	mu sync.Mutex
	// Both are oldest first.
	late, timely []accepted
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
	q.timely = append(q.timely, c)
	q.mu.Unlock()
	q.trim(c.at)
}

// trim refuses the connections that have waited too long, and those for which there is no room.
func (q *handshakeQueue) trim(now time.Time) {
	for {
		q.mu.Lock()
		q.age(now)
		oldest := &q.late
		if len(q.late) == 0 {
			oldest = &q.timely
		}
		if len(*oldest) == 0 || len(q.late)+len(q.timely) <= q.lengthMax && now.Sub((*oldest)[0].at) < queueWaitMax {
			q.mu.Unlock()
			return
		}
		refused := (*oldest)[0]
		*oldest = (*oldest)[1:]
		q.mu.Unlock()
		q.refuse(refused)
	}
}

func (q *handshakeQueue) pop(now time.Time) (c accepted, found bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.age(now)
	switch last := len(q.late) - 1; {
	case len(q.timely) > 0:
		c, q.timely = q.timely[0], q.timely[1:]
	case last >= 0:
		c, q.late = q.late[last], q.late[:last]
	default:
		return c, false
	}
	return c, true
}

func (q *handshakeQueue) age(now time.Time) {
	for len(q.timely) > 0 && now.Sub(q.timely[0].at) >= newestFirstAfter {
		q.late, q.timely = append(q.late, q.timely[0]), q.timely[1:]
	}
}
