package port

import (
	"bufio"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/frontend/socket"
)

const (
	// unread is how long a request is left waiting. The tests allow half of it for the kernel's ticks.
	unread      = 400 * time.Millisecond
	keptRequest = "GET /kept HTTP/1.1\r\nHost: a\r\n\r\n"
	lastRequest = "GET /last HTTP/1.0\r\n\r\n"
)

// delayPort reports the delay of lastRequest, and calls onOther for any other.
type delayPort struct {
	tlsPort
	t      *testing.T
	delays chan time.Duration
}

func forPlainAndTLS(t *testing.T, test func(t *testing.T, listen func(onOther func()) delayPort)) {
	for _, scheme := range []string{"http", "https"} {
		t.Run(scheme, func(t *testing.T) {
			test(t, func(onOther func()) delayPort {
				p := delayPort{t: t, delays: make(chan time.Duration, 1)}
				handler := func(x *Exchange) {
					if string(x.Target) == "/last" {
						p.delays <- x.Delay
					} else {
						onOther()
					}
					echo(x)
				}
				if scheme == "http" {
					p.Server = listen(t, Config{}, handler)
				} else {
					p.tlsPort = listenTLS(t, Config{}, handler, func() {})
				}
				return p
			})
		})
	}
}

func (p delayPort) wrap(conn net.Conn) net.Conn {
	if p.roots == nil {
		return conn
	}
	return tls.Client(conn, &tls.Config{RootCAs: p.roots, ServerName: "example.com"})
}

func (p delayPort) write(conn net.Conn, request string) {
	if _, err := io.WriteString(conn, request); err != nil {
		p.t.Error(err)
	}
}

func (p delayPort) delay() time.Duration {
	select {
	case delay := <-p.delays:
		return delay
	case <-time.After(time.Minute):
		p.t.Fatal("the request never reached the handler")
		return 0
	}
}

// tellingConn calls wrote after each write.
type tellingConn struct {
	net.Conn
	wrote func()
}

func (c tellingConn) Write(p []byte) (int, error) {
	defer c.wrote()
	return c.Conn.Write(p)
}

// Counting needs to know how long ago a client may have read its counters. The held handler stands in for a pause or starved cores.
func TestAConnectionThatWaitsToBeAcceptedIsDelayed(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // for a single acceptor
	forPlainAndTLS(t, func(t *testing.T, listen func(func()) delayPort) {
		held, released := make(chan struct{}), make(chan struct{})
		p := listen(func() { close(held); <-released })
		p.write(p.wrap(dial(t, p.Server).Conn), "GET /first HTTP/1.0\r\n\r\n")
		<-held
		release := sync.OnceFunc(func() { time.AfterFunc(unread, func() { close(released) }) })
		p.write(p.wrap(tellingConn{dial(t, p.Server).Conn, release}), lastRequest)
		if delay := p.delay(); delay < unread/2 {
			t.Errorf("after %v in the kernel its delay is %v", unread, delay)
		}
	})
}

func TestARequestThatWaitsOnAKeptConnectionIsDelayed(t *testing.T) {
	forPlainAndTLS(t, func(t *testing.T, listen func(func()) delayPort) {
		held, released := make(chan struct{}), make(chan struct{})
		p := listen(func() { close(held); <-released })
		conn := p.wrap(dial(t, p.Server).Conn)
		p.write(conn, keptRequest)
		<-held
		p.write(conn, lastRequest)
		time.Sleep(unread)
		close(released)
		if delay := p.delay(); delay < unread/2 {
			t.Errorf("after %v in the kernel its delay is %v", unread, delay)
		}
	})
}

func TestTheIdleTimeOfAConnectionIsNoDelay(t *testing.T) {
	forPlainAndTLS(t, func(t *testing.T, listen func(func()) delayPort) {
		p := listen(func() {})
		conn := p.wrap(dial(t, p.Server).Conn)
		p.write(conn, keptRequest)
		client{conn, bufio.NewReader(conn)}.expect(t, http.StatusOK, "/kept")
		time.Sleep(unread)
		sent := time.Now()
		p.write(conn, lastRequest)
		if delay := p.delay(); delay > time.Since(sent)+unread/2 {
			t.Errorf("a request that was sent %v ago has a delay of %v", time.Since(sent), delay)
		}
	})
}

// waitAfterHangUp is the wait of a TLS connection whose client sends first, is silent for a while, sends last and hangs up.
func waitAfterHangUp(t *testing.T, first, last string) time.Duration {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn := dial(t, &Server{addr: listener.Addr()}, first)
	accepted, err := listener.AcceptTCP()
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
	time.Sleep(unread)
	_, writeErr := io.WriteString(conn, last)
	closeErr := conn.Close()
	_, readErr := io.ReadAll(accepted)
	file, err := accepted.File()
	if err := errors.Join(writeErr, closeErr, readErr, err); err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	return requestUnreadFor(int(file.Fd()), time.Time{})
}

func TestTheAlertOfAClientThatHangsUpDoesNotMakeItsRequestNew(t *testing.T) {
	if wait := waitAfterHangUp(t, "a request", "an alert"); wait < unread/2 {
		t.Errorf("after %v in the kernel its wait is %v", unread, wait)
	}
}

// hangUpConn sends what is written after hold in one packet with the FIN, so that the port finds the client gone.
type hangUpConn struct {
	net.Conn
	held []byte
	hold bool
}

func (c *hangUpConn) Write(p []byte) (int, error) {
	if !c.hold {
		return c.Conn.Write(p)
	}
	c.held = append(c.held, p...)
	return len(p), nil
}

func (c *hangUpConn) Close() error {
	raw, err := c.Conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		return err
	}
	return errors.Join(raw.Control(func(fd uintptr) { socket.SendLast(int(fd), c.held) }), c.Conn.Close())
}

// On one processor the port gets a turn whenever the test sleeps, and what stalls the one stalls the other.
func TestAnIdleTLSClientThatHangsUpIsNotLate(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const checkEvery = unread / 8
	for _, idle := range []string{"after its handshake", "after a reply"} {
		t.Run(idle, func(t *testing.T) {
			p := delayPort{t: t, delays: make(chan time.Duration, 1)}
			p.tlsPort = listenTLS(t, Config{}, func(x *Exchange) {
				if string(x.Target) == "/last" {
					p.delays <- x.Delay
				}
				echo(x)
			}, func() {})
			p.CheckIdleEvery(checkEvery)
			beneath := &hangUpConn{Conn: dial(t, p.Server).Conn}
			conn := p.wrap(beneath).(*tls.Conn)
			began := time.Now()
			if err := conn.Handshake(); err != nil {
				t.Fatal(err)
			}
			handshake := time.Since(began)
			if idle == "after a reply" {
				p.write(conn, keptRequest)
				client{conn, bufio.NewReader(conn)}.expect(t, http.StatusOK, "/kept")
			}
			time.Sleep(2 * unread)
			awake := time.Now()
			for range 2 {
				time.Sleep(checkEvery)
			}
			beneath.hold = true
			p.write(conn, lastRequest)
			_ = conn.Close()
			if delay := p.delay(); delay > handshake+time.Since(awake)-2*checkEvery+unread/2 {
				t.Errorf("a request that was sent within the last %v has a delay of %v", time.Since(awake), delay)
			}
		})
	}
}

// The held handler stands in for a pause, during which the loop must not take the connection for empty.
func TestATLSClientThatHangsUpDuringAPauseIsLate(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // for a single loop
	held, released := make(chan struct{}), make(chan struct{})
	p := delayPort{t: t, delays: make(chan time.Duration, 1)}
	p.tlsPort = listenTLS(t, Config{}, func(x *Exchange) {
		if string(x.Target) == "/last" {
			p.delays <- x.Delay
		} else {
			close(held)
			<-released
		}
		echo(x)
	}, func() {})
	p.CheckIdleEvery(unread / 8)
	conn := p.connect(t, tls.VersionTLS12)
	if err := conn.Handshake(); err != nil {
		t.Fatal(err)
	}
	p.send(t, tls.VersionTLS13, "GET /first HTTP/1.0\r\n\r\n")
	<-held
	p.write(conn, lastRequest)
	time.Sleep(unread)
	_ = conn.Close()
	close(released)
	if delay := p.delay(); delay < unread/2 {
		t.Errorf("after %v in the kernel its delay is %v", unread, delay)
	}
}

func TestBytesAfterALastRequestDoNotCostTheReply(t *testing.T) {
	for _, scheme := range []string{"http", "https"} {
		for name, parts := range map[string][]string{"at once": {lastRequest}, "in two parts": {lastRequest[:5], lastRequest[5:]}} {
			t.Run(scheme+" "+name, func(t *testing.T) {
				read, strayed := make(chan struct{}), make(chan struct{})
				handler := func(x *Exchange) {
					close(read)
					go func() { <-strayed; echo(x) }()
				}
				p := delayPort{t: t}
				if scheme == "http" {
					p.Server = listen(t, Config{}, handler)
				} else {
					p.tlsPort = listenTLS(t, Config{}, handler, func() {})
				}
				conn := p.wrap(dial(t, p.Server).Conn)
				for i, part := range parts {
					time.Sleep(time.Duration(i) * 20 * time.Millisecond)
					p.write(conn, part)
				}
				<-read
				p.write(conn, "\r\n")
				close(strayed)
				if reply, err := io.ReadAll(conn); err != nil || !strings.HasSuffix(string(reply), "/last") {
					t.Errorf("got %q and %v", reply, err)
				}
			})
		}
	}
}
