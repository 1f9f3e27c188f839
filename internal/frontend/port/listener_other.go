//go:build !linux

package port

import (
	"errors"
	"net"
	"net/netip"
	"time"

	"github.com/lanternhold/lanternhold/internal/frontend/admit"
)

// serve gives every connection a goroutine.
func (s *Server) serve(listener net.Listener) error {
	s.stopAccepting, s.stopLoops = func() { _ = listener.Close() }, func() {}
	s.acceptors.Go(func() {
		for {
			conn, err := listener.Accept()
			switch {
			case errors.Is(err, net.ErrClosed):
				return
			case err != nil:
				time.Sleep(acceptRetryAfter)
			default:
				for !s.connections.reserve() {
					time.Sleep(acceptRetryAfter)
				}
				s.connections.admit()
				go s.serveConn(conn)
			}
		}
	})
	return nil
}

func (s *Server) serveConn(conn net.Conn) {
	var remote netip.Addr
	if addr, ok := conn.RemoteAddr().(*net.TCPAddr); ok {
		remote = addr.AddrPort().Addr()
	}
	c := &stream{server: s, wire: conn, socket: conn, exchange: s.newExchange(remote)}
	if s.config.TLS != nil {
		c.wire = s.config.TLS().Server(c.exchange.beneathTLS(conn))
	}
	c.serve()
}

func (c *stream) closeWrite() {
	if conn, ok := c.socket.(*net.TCPConn); ok {
		_ = conn.CloseWrite() // the read fails too
	}
}

// handBack has no loop to give the connection to.
func (*stream) handBack() bool { return false }

// unreadFor is known only on Linux.
func (*stream) unreadFor() time.Duration { return 0 }

// descriptorLimit is a guess that suits the usual hard limits of other systems.
func descriptorLimit() int { return 10240 }

// intake takes every connection.
type intake struct{ throttling }

func (*intake) adapt(admit.Pressure) {}
