package apiport

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"
)

// net/http bounds a head's bytes and not its lines, each of which takes it a hundred bytes of memory.
const (
	headLinesMax = 128
	// headReadBytes bounds how far one read can take a head past that.
	headReadBytes = 1024
)

var errHeadLines = errors.New("the request has too many headers")

// Listener ends the connections whose requests have too many headers, before those are all read.
// It lies above any TLS, and its server must have a Limit.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &headCounter{Conn: conn}, nil
}

// UsesTLS reports whether a request came over TLS, which a Listener hides from net/http.
func UsesTLS(r *http.Request) bool {
	if c, limited := r.Context().Value(contextKey{}).(*connection); limited {
		if counted, ok := c.conn.(*headCounter); ok {
			return counted.Conn != c.socket()
		}
	}
	return r.TLS != nil
}

type headCounter struct {
	net.Conn
	lines    atomic.Int32
	pastHead atomic.Bool
}

// follow relies on a server's making a connection active once it has read a head.
func (c *headCounter) follow(state http.ConnState) {
	c.lines.Store(0)
	c.pastHead.Store(state == http.StateActive)
}

func (c *headCounter) Read(p []byte) (int, error) {
	if c.pastHead.Load() {
		return c.Conn.Read(p)
	}
	if c.lines.Load() > headLinesMax {
		return 0, errHeadLines
	}
	n, err := c.Conn.Read(p[:min(len(p), headReadBytes)])
	c.lines.Add(int32(bytes.Count(p[:n], []byte("\n"))))
	if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
		_, _ = io.WriteString(plain.Conn, "HTTP/1.0 400 Bad Request\r\n\r\nThis port takes only HTTPS.\n")
		_ = plain.Conn.Close()
	}
	return n, err
}

// SetReadDeadline also bounds the writes of a TLS handshake, which the first Read makes.
func (c *headCounter) SetReadDeadline(at time.Time) error {
	if !c.pastHead.Load() {
		return c.SetDeadline(at)
	}
	return c.Conn.SetReadDeadline(at)
}

// CloseWrite lets net/http deliver a refusal to a client that is still sending.
func (c *headCounter) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}
