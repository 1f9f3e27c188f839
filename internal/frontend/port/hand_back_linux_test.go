package port

import (
	"bytes"
	"net/http"
	"net/netip"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// tellPath answers with the client, the target, and whether a loop or a stream has read the request.
func tellPath(x *Exchange) {
	stack, path := make([]byte, 4096), " by a stream"
	if bytes.Contains(stack[:runtime.Stack(stack, false)], []byte("(*plainLoop).turn")) {
		path = " by a loop"
	}
	if string(x.Target) == "/large" {
		x.Body = append(x.Body, strings.Repeat("0123456789abcdef", 1<<20)...)
	}
	x.Body = append(append(x.From.AppendTo(x.Body), x.Target...), path...)
	x.Finish(http.StatusOK)
}

// awaitStream returns once a stream has the port's only connection, and waits for more of a request.
func awaitStream(t *testing.T, s *Server) {
	t.Helper()
	awaitStatus(t, s, func(Status) bool {
		s.connections.mu.Lock()
		defer s.connections.mu.Unlock()
		oldest := s.connections.waiters.next
		_, inLoop := oldest.socket.(*keptConnection)
		return oldest != &s.connections.waiters && !inLoop
	})
}

func TestAKeptConnectionReturnsToALoop(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // so that the client cannot read a large reply as fast as it is sent
	const header, proxied = "PROXY TCP4 192.0.2.3 127.0.0.1 1 2\r\n", "192.0.2.3"
	for name, depart := range map[string]func(*testing.T, *Server) client{
		"accepted ahead of its request": func(t *testing.T, s *Server) client {
			// The kernel also does so after a second, and for a connection that took a SYN cookie.
			if err := unix.SetsockoptInt(s.intake.listener, unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, 0); err != nil {
				t.Fatal(err)
			}
			conn := dial(t, s)
			awaitStream(t, s)
			return conn.send(t, header)
		},
		"a header of its own": func(t *testing.T, s *Server) client {
			conn := dial(t, s, header)
			awaitStream(t, s)
			return conn
		},
		"a request in pieces": func(t *testing.T, s *Server) client {
			conn := dial(t, s, header+keptRequest)
			conn.expect(t, http.StatusOK, "by a loop")
			conn.send(t, keptRequest[:9])
			awaitStream(t, s)
			conn.send(t, keptRequest[9:]).expect(t, http.StatusOK, "by a stream")
			return conn
		},
		"two requests at once": func(t *testing.T, s *Server) client {
			conn := dial(t, s, header+"GET /first HTTP/1.1\r\nHost: a\r\n\r\n"+keptRequest)
			conn.expect(t, http.StatusOK, "/first by a stream")
			conn.expect(t, http.StatusOK, "/kept by a stream")
			return conn
		},
		"a reply that does not fit": func(t *testing.T, s *Server) client {
			conn := dial(t, s, header+"GET /large HTTP/1.1\r\nHost: a\r\n\r\n")
			conn.expect(t, http.StatusOK, "/large by a loop")
			awaitStream(t, s)
			return conn
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := listen(t, Config{TrustedProxies: []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}, ProxyHeader: ProxyProtocol}, tellPath)
			conn := depart(t, s)
			conn.send(t, keptRequest).expect(t, http.StatusOK, proxied+"/kept")
			for range 3 {
				conn.send(t, keptRequest).expect(t, http.StatusOK, proxied+"/kept by a loop")
			}
			_ = conn.send(t, lastRequest).Close()
			awaitStatus(t, s, func(s Status) bool { return s.Connections == 0 })
		})
	}
}

func TestAConnectionThatHasReturnedCanBeEvicted(t *testing.T) {
	s := listen(t, Config{ConnectionsMax: 1}, tellPath)
	conn := dial(t, s, keptRequest[:9])
	awaitStream(t, s)
	conn.send(t, keptRequest[9:]).expect(t, http.StatusOK, "by a stream")
	awaitStatus(t, s, func(Status) bool { return s.connections.active() == 0 })
	keep(t, s)
	conn.expectClosed(t)
}
