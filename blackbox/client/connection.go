package client

import (
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"github.com/lanternhold/lanternhold/blackbox/record"
)

// handshakeWait is how long an overloaded HTTPS port keeps a new connection before it resets it.
const handshakeWait = 3 * time.Second

// connection is its own local address, since fasthttp tells a caller nothing else of the one that a request used.
type connection struct {
	*net.TCPConn
	net.Addr
	made  record.Time
	heard atomic.Bool
}

func dial(address string, timeout time.Duration) (net.Conn, error) {
	made := record.Now()
	conn, err := net.DialTimeout("tcp", address, timeout)
	if err != nil {
		return nil, err
	}
	return &connection{TCPConn: conn.(*net.TCPConn), Addr: conn.LocalAddr(), made: made}, nil
}

func (c *connection) LocalAddr() net.Addr { return c }

func (c *connection) Read(buffer []byte) (int, error) {
	n, err := c.TCPConn.Read(buffer)
	if n > 0 {
		c.heard.Store(true)
	}
	return n, err
}

// shed reports whether a broken connection to an HTTPS port is the refusal that promise 5 allows in place of a 503.
func (c *connection) shed() bool {
	return c != nil && !c.heard.Load() && record.Now().Sub(c.made) >= handshakeWait
}

// HangUp sends an announce on a connection of its own, and closes or resets that without waiting for the reply.
func (c *Client) HangUp(node int, a Announce) {
	attempt := record.Attempt{Span: record.Span{From: record.Now()}, Torrent: a.Torrent, Node: uint8(node), Outcome: record.HungUp}
	if shed, err := c.abandon(node, a); shed {
		attempt.Outcome = record.TryAgain
	} else if err != nil {
		attempt.Outcome = failure(err)
	}
	attempt.Connected, attempt.To = attempt.From, record.Now()
	c.Attempts.Add(attempt)
}

func (c *Client) abandon(node int, a Announce) (shed bool, err error) {
	port := c.announce[node]
	conn, err := dial(port.Addr, retryTimeout)
	if err != nil {
		return false, err
	}
	socket := conn.(*connection)
	defer socket.Close()
	if err := socket.SetDeadline(time.Now().Add(retryTimeout)); err != nil {
		return false, err
	}
	if port.IsTLS {
		config := port.TLSConfig.Clone()
		config.ServerName, _, _ = net.SplitHostPort(port.Addr) // it has been dialled
		conn = tls.Client(conn, config)
	}
	if _, err := fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: %s\r\n\r\n", a.URI(), port.Addr); err != nil {
		return port.IsTLS && failure(err) == record.Broken && socket.shed(), err
	}
	if rand.IntN(2) == 0 {
		err = socket.SetLinger(0)
	}
	return false, err
}
