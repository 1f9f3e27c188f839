package port

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// heldClient sends its hello, calls afterHello, and reads nothing until that has returned.
type heldClient struct {
	net.Conn
	afterHello func()
}

func (c heldClient) Read(p []byte) (int, error) {
	c.afterHello()
	return c.Conn.Read(p)
}

func awaitStatus(t *testing.T, s *Server, holds func(Status) bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(s.Status()); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the port stays at %+v", s.Status())
		}
	}
}

// Late connections begin newest first, so the newest has then been in its handshake longest.
func TestAFullPortEndsHandshakesInTheOrderOfTheirArrival(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const connectionsMax, queued = 40, 40 / queueShare
	var hellos atomic.Int64
	allHaveCome := make(chan struct{})
	p := listenTLS(t, Config{ConnectionsMax: connectionsMax}, echo, func() {
		switch hellos.Add(1) {
		case connectionsMax:
			<-allHaveCome
		case connectionsMax + 1:
			time.Sleep(newestFirstAfter)
		}
	})
	stall := func() { dial(t, p.Server, "\x16\x03\x01") }
	awaitHellos := func(count int) { awaitStatus(t, p.Server, func(Status) bool { return hellos.Load() >= int64(count) }) }
	for i := range connectionsMax {
		stall()
		awaitHellos(i + 1)
	}
	for range queued - 1 {
		stall()
	}
	conn := tls.Client(heldClient{dial(t, p.Server).Conn, sync.OnceFunc(func() {
		close(allHaveCome)
		// With these, the port has room for this connection and none that came before it.
		for i := range connectionsMax - 1 {
			awaitHellos(connectionsMax + queued + i)
			stall()
		}
		awaitStatus(t, p.Server, func(s Status) bool { return s.Failed >= connectionsMax+queued-1 })
	})}, &tls.Config{RootCAs: p.roots, ServerName: "example.com"})
	if _, err := io.WriteString(conn, "GET /a HTTP/1.0\r\n\r\n"); err != nil {
		t.Fatal(err)
	}
	client{conn, bufio.NewReader(conn)}.expect(t, http.StatusOK, "/a")
}

func TestAConnectionWaitsInTheKernelWhileNoneCanBeEvicted(t *testing.T) {
	config, answer := Config{ConnectionsMax: 1}, make(chan struct{})
	s := listen(t, config, func(x *Exchange) {
		go func() {
			<-answer
			echo(x)
		}()
	})
	var conns []client
	for range config.openMax() + 10 {
		conns = append(conns, dial(t, s, "GET /a HTTP/1.0\r\n\r\n"))
	}
	awaitStatus(t, s, func(s Status) bool { return s.Connections >= int64(config.openMax()) })
	time.Sleep(2 * acceptRetryAfter) // a port that closes the rest has the time to
	close(answer)
	for _, conn := range conns {
		conn.expect(t, http.StatusOK, "/a")
	}
}
