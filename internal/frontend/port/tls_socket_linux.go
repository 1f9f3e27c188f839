package port

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternhold/lanternhold/internal/frontend/socket"
	"github.com/lanternhold/lanternhold/internal/frontend/tlsserver"
)

// handshakeBytesMax bounds what a client may send in a handshake, where crypto/tls would hold 64 KiB. Real ones send under 5 KiB.
const handshakeBytesMax = 16 << 10

// tlsSocket is the net.Conn beneath TLS. While await is set it belongs to a
// handshake loop. After that it either seals one reply, or reads and writes a stream's file.
type tlsSocket struct {
	server *Server
	fd     int
	conn   tlsserver.Conn

	// await suspends the handshake until one of the epoll events. False means give up.
	await func(events uint32) bool
	// wrote is whether the last call was a write, after which a read would find nothing yet.
	wrote  bool
	file   *os.File
	sealed []byte

	received int // while await is set
	shaken   bool

	// emptyAt is a time before which no unread byte came.
	emptyAt      time.Time
	readDeadline time.Time // the stream's
}

// seal appends to out the encrypted reply and close_notify, so that they share a packet with the FIN.
func (c *tlsSocket) seal(out, reply []byte) []byte {
	c.sealed = out
	_, _ = c.conn.Write(reply) // to memory
	_ = c.conn.Close()
	return c.sealed
}

func (c *tlsSocket) Read(p []byte) (int, error) {
	if c.file != nil {
		return c.readFile(p)
	}
	for empty := c.wrote; !empty || c.await(unix.EPOLLIN); empty = true {
		c.wrote = false
		n, errno := socket.Read(c.fd, p)
		if n > 0 {
			if c.received += n; c.received > handshakeBytesMax && !c.shaken {
				break
			}
			return n, nil
		}
		if errno != unix.EAGAIN {
			break
		}
		socket.AcknowledgeNow(c.fd)
	}
	return 0, io.EOF
}

// readFile waits for data, and renews emptyAt meanwhile.
func (c *tlsSocket) readFile(p []byte) (int, error) {
	for {
		wakeAt := time.Now().Add(cmp.Or(time.Duration(c.server.idleCheckEvery.Load()), IdleTimeout))
		last := !wakeAt.Before(c.readDeadline)
		if last {
			wakeAt = c.readDeadline
		}
		_ = c.file.SetReadDeadline(wakeAt) // on a closed connection the read fails too
		n, err := c.file.Read(p)
		if last || !errors.Is(err, os.ErrDeadlineExceeded) {
			return n, err
		}
		// A time-out does not show that nothing has come, since the process may have been paused.
		now := time.Now()
		control(c.file, func(fd int) {
			if !socket.HasUnread(fd) {
				c.emptyAt = now
			}
		})
	}
}

func (c *tlsSocket) Write(p []byte) (sent int, err error) {
	switch {
	case c.file != nil:
		return c.file.Write(p)
	case c.await == nil:
		c.sealed = append(c.sealed, p...)
		return len(p), nil
	}
	for c.wrote = true; sent < len(p); {
		n, errno := socket.Send(c.fd, p[sent:])
		sent += n
		if errno == 0 {
			continue
		}
		if errno != unix.EAGAIN || !c.await(unix.EPOLLOUT) {
			return sent, io.ErrClosedPipe
		}
	}
	return sent, nil
}

func (c *tlsSocket) SetWriteDeadline(t time.Time) error {
	if c.file == nil {
		return nil
	}
	return c.file.SetWriteDeadline(t)
}

// Close leaves a one-shot's descriptor to the server.
func (c *tlsSocket) Close() error {
	if c.file == nil {
		return nil
	}
	return c.file.Close()
}

// Only a stream calls the rest.

func (c *tlsSocket) SetDeadline(t time.Time) error {
	c.readDeadline = t
	return c.file.SetWriteDeadline(t)
}

func (c *tlsSocket) SetReadDeadline(t time.Time) error {
	c.readDeadline = t
	return nil
}

func (c *tlsSocket) LocalAddr() net.Addr  { return &net.TCPAddr{} }
func (c *tlsSocket) RemoteAddr() net.Addr { return &net.TCPAddr{} }
