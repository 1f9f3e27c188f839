package port

import (
	"io"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/frontend/tlsserver"
)

// More may follow a connection's last request: the rest of a refused one, or a stray line. Closing on unread
// bytes would reset the connection and lose the reply, so they are read and dropped within these limits.
const (
	lingerTime     = time.Second
	lingerBytesMax = 4 << 20
)

// wire is a net.Conn, or an os.File around a socket.
type wire interface {
	io.ReadWriteCloser
	SetDeadline(time.Time) error
}

// stream is a connection with a goroutine of its own. A request costs it about twice what it costs a loop.
type stream struct {
	server   *Server
	wire     wire
	socket   io.Closer  // beneath any TLS, so that closing it never waits
	emptyAt  *time.Time // that of its tlsSocket, if it has one
	exchange *Exchange
	waiter   waiter
	out      []byte
	// keeper is the loop that takes the connection back with its next usual request. It is nil if no loop can serve it.
	keeper *replies
}

// serve answers requests in turn. The exchange may already hold some bytes.
func (c *stream) serve() {
	x := c.exchange
	x.finished, c.waiter.socket = x.own, c.socket
	for silence := HeadTimeout; ; silence = IdleTimeout {
		bad, ok := c.readRequest(silence)
		if !ok {
			break
		}
		if bad == nil && x.keepAlive && x.isAlone() && c.handBack() {
			c.server.handler(x)
			return
		}
		if !c.answer(bad) {
			break
		}
	}
	c.close()
}

// answer reports whether another request may follow.
func (c *stream) answer(bad *headError) (more bool) {
	x := c.exchange
	c.server.dispatch(x, bad)
	<-x.own
	keepAlive := c.server.keepsAlive(x)
	if c.out = x.appendResponse(c.out[:0]); !c.write(c.out) {
		return false
	}
	if !keepAlive {
		c.linger()
		return false
	}
	x.next()
	return true
}

// serveAfter is serve for a connection on which the rest of a reply is still to be sent.
func (c *stream) serveAfter(rest []byte) {
	if !c.write(rest) {
		c.close()
		return
	}
	c.exchange.next()
	c.serve()
}

// isAlone reports whether nothing has been read beyond a whole request.
func (x *Exchange) isAlone() bool { return x.headBytes == len(x.in) }

// next drops an answered request. A pipelined one keeps the arrival time and the delay of the one before it.
func (x *Exchange) next() {
	x.in, x.Body, x.Location = x.in[:copy(x.in, x.in[x.headBytes:])], x.Body[:0], x.Location[:0]
	x.Surplus = false
}

// readRequest waits up to silence for a first byte, and HeadTimeout for the rest.
func (c *stream) readRequest(silence time.Duration) (bad *headError, ok bool) {
	if !c.server.connections.startWaiting(&c.waiter, time.Now()) {
		return nil, false
	}
	defer c.server.connections.stopWaiting(&c.waiter)
	x := c.exchange
	for inParts := false; ; {
		if complete, bad := c.server.parse(x); complete {
			if inParts { // the client's own slowness is no wait of the node's
				sending := time.Since(x.Arrived)
				x.Arrived, x.Delay = x.Arrived.Add(sending), x.Delay+sending
			}
			return bad, true
		}
		first := len(x.in) == 0
		inParts = !first
		deadline := x.Arrived.Add(HeadTimeout)
		if first {
			deadline = time.Now().Add(silence)
		}
		_ = c.wire.SetDeadline(deadline) // on a closed connection the read fails too
		if len(x.in) == cap(x.in) {
			x.in = slices.Grow(x.in, HeadBytesMax-len(x.in))
		}
		n, _ := c.wire.Read(x.in[len(x.in):min(cap(x.in), HeadBytesMax)])
		if n == 0 {
			return nil, false
		}
		x.in = x.in[:len(x.in)+n]
		if first {
			x.Arrived = time.Now()
			x.Delay = c.unreadFor()
		}
	}
}

func (c *stream) write(data []byte) bool {
	_ = c.wire.SetDeadline(time.Now().Add(HeadTimeout))
	_, err := c.wire.Write(data)
	return err == nil
}

func (c *stream) linger() {
	if encrypted, ok := c.wire.(tlsserver.Conn); ok {
		_ = encrypted.CloseWrite() // the read fails too
	}
	c.closeWrite()
	_ = c.wire.SetDeadline(time.Now().Add(lingerTime))
	_, _ = io.CopyN(io.Discard, c.wire, lingerBytesMax)
}

func (c *stream) close() {
	_ = c.wire.Close()
	exchanges.Put(c.exchange)
	c.server.connections.remove()
}
