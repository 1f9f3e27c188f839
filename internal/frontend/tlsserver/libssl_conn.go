//go:build libssl

package tlsserver

// #cgo nocallback connection_step
// #cgo noescape connection_step
// #include "libssl.h"
import "C"

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"
	"unsafe"
)

const (
	// inputBytes holds a usual hello or request.
	inputBytes = 2048
	// recordBytesMax is the protocol's.
	recordBytesMax = 16 << 10
	// heldBytesMax is ample for a session ticket.
	heldBytesMax = 1024
	// closeWaitMax is how long the closing alert may take to send, as in crypto/tls.
	closeWaitMax = 5 * time.Second
)

// libsslConn carries bytes between a connection and libssl, which never sees the socket. So all
// waiting, deadlines and limits are the connection's own, as they are beneath crypto/tls.
type libsslConn struct {
	net.Conn
	identity *Identity
	ssl      *C.SSL
	// broken is final, and libssl takes no step once it is set. It is set whenever ssl is nil.
	broken                   error
	established, closedWrite bool

	*buffers // nil after Close
}

// buffers hold only what is on the wire. They are reused, since new memory is not in the processor's cache.
type buffers struct {
	unsent []byte
	input  [inputBytes]byte
}

var spareBuffers = sync.Pool{New: func() any { return new(buffers) }}

// Server puts TLS on a connection.
func (i *Identity) Server(beneath net.Conn) Conn {
	c := &libsslConn{Conn: beneath, identity: i, ssl: C.connection_new(i.server)}
	c.buffers, _ = spareBuffers.Get().(*buffers)
	if c.ssl == nil {
		c.broken = errors.New("libssl: out of memory")
	}
	return c
}

func (c *libsslConn) NetConn() net.Conn { return c.Conn }

func (c *libsslConn) Handshake() error {
	if c.established {
		return nil
	}
	_, err := c.run(C.STEP_HANDSHAKE, nil)
	return err
}

func (c *libsslConn) Read(p []byte) (int, error) {
	if err := c.Handshake(); err != nil || len(p) == 0 {
		return 0, err
	}
	return c.run(C.STEP_READ, p[:min(len(p), recordBytesMax)])
}

func (c *libsslConn) Write(p []byte) (written int, err error) {
	if err := c.Handshake(); err != nil {
		return 0, err
	}
	for record := range slices.Chunk(p, recordBytesMax) {
		if _, err := c.run(C.STEP_WRITE, record); err != nil {
			return written, err
		}
		written += len(record)
	}
	return written, nil
}

func (c *libsslConn) CloseWrite() error {
	if !c.established || c.closedWrite {
		return nil
	}
	c.closedWrite = true
	_ = c.SetWriteDeadline(time.Now().Add(closeWaitMax)) // on a closed connection the write fails too
	_, err := c.run(C.STEP_SHUTDOWN, nil)
	return err
}

func (c *libsslConn) Close() error {
	err := c.CloseWrite()
	C.SSL_free(c.ssl)
	if c.buffers != nil {
		c.unsent = c.unsent[:0]
		spareBuffers.Put(c.buffers)
	}
	c.ssl, c.identity, c.buffers, c.broken = nil, nil, nil, net.ErrClosed
	return errors.Join(err, c.Conn.Close())
}

// run repeats a step until libssl has had all the input that it needs. A failed read may be tried again.
func (c *libsslConn) run(kind C.step_kind, data []byte) (int, error) {
	for received := 0; c.broken == nil; {
		result := C.connection_step(c.ssl, kind, first(c.input[:]), C.int(received), first(data), C.int(len(data)))
		c.established = c.established || result.status == C.SSL_ERROR_NONE
		if c.broken = c.send(kind, &result); c.broken != nil {
			break
		}
		switch result.status {
		case C.SSL_ERROR_NONE:
			return int(result.bytes), nil
		case C.SSL_ERROR_ZERO_RETURN:
			return 0, io.EOF
		case C.SSL_ERROR_WANT_READ:
			var err error
			if received, err = c.Conn.Read(c.input[:]); received == 0 && err != nil {
				return 0, err
			}
		default:
			c.broken = fmt.Errorf("libssl: error %08X", uint32(result.error))
		}
	}
	return 0, c.broken
}

// send passes a step's output on. A TLS 1.3 client waits for nothing between its handshake and the
// reply, so the session ticket is held back for that. It saves a packet, and the port may take it that a
// request came after the last bytes that it sent.
func (c *libsslConn) send(kind C.step_kind, result *C.step_result) error {
	c.unsent = append(c.unsent, unsafe.Slice((*byte)(unsafe.Pointer(result.output)), result.output_bytes)...)
	reading := kind == C.STEP_HANDSHAKE || kind == C.STEP_READ
	unawaited := c.established && result.version >= tls.VersionTLS13 && result.error == 0
	held := reading && unawaited && len(c.unsent) <= heldBytesMax
	if held || len(c.unsent) == 0 {
		return nil
	}
	_, err := c.Conn.Write(c.unsent)
	c.unsent = c.unsent[:0]
	return err
}
