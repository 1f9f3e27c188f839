package objects

import (
	"context"
	"net"
	"net/http"
	"slices"
	"time"
)

// writeBytesMax makes a slow write show its progress.
const writeBytesMax = 32 << 10

// watchConns has a transport drop any connection on which nothing moves for so long. Its own timeouts cover neither body.
func watchConns(transport *http.Transport, silence time.Duration) {
	dial := transport.DialContext
	transport.ResponseHeaderTimeout, transport.IdleConnTimeout = 0, silence/2
	transport.DialContext = func(ctx context.Context, network, addr string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, silence)
		defer cancel()
		conn, err := dial(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		return watchedConn{conn, silence}, nil
	}
}

// watchedConn has one deadline for both directions, since the transport waits for the reply throughout an upload.
type watchedConn struct {
	net.Conn
	silence time.Duration
}

func (c watchedConn) extend() { _ = c.SetDeadline(time.Now().Add(c.silence)) } // the next call fails too

func (c watchedConn) Read(p []byte) (int, error) {
	c.extend()
	return c.Conn.Read(p)
}

func (c watchedConn) Write(p []byte) (written int, _ error) {
	defer c.extend()
	for piece := range slices.Chunk(p, writeBytesMax) {
		c.extend()
		n, err := c.Conn.Write(piece)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}
