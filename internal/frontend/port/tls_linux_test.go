package port

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/frontend/tlsserver"
)

// tlsPort is a port under test. Its clients trust its certificate.
type tlsPort struct {
	*Server
	roots *x509.CertPool
}

// listenTLS calls onHello before each handshake's cryptography.
func listenTLS(t *testing.T, config Config, handler Handler, onHello func()) tlsPort {
	t.Helper()
	donor := httptest.NewTLSServer(nil)
	donor.Close()
	roots := x509.NewCertPool()
	roots.AddCert(donor.Certificate())
	identity, err := tlsserver.NewIdentity(donor.TLS.Certificates[0], tlsserver.TicketKeys{})
	if err != nil {
		t.Fatal(err)
	}
	config.TLS = func() *tlsserver.Identity {
		onHello()
		return identity
	}
	return tlsPort{listen(t, config, handler), roots}
}

func (p tlsPort) connect(t *testing.T, version uint16) *tls.Conn {
	t.Helper()
	return tls.Client(dial(t, p.Server).Conn, &tls.Config{RootCAs: p.roots, ServerName: "example.com", MaxVersion: version})
}

// send writes each part as a record of its own.
func (p tlsPort) send(t *testing.T, version uint16, parts ...string) client {
	t.Helper()
	conn := p.connect(t, version)
	for _, part := range parts {
		if _, err := io.WriteString(conn, part); err != nil {
			t.Fatal(err)
		}
	}
	return client{conn, bufio.NewReader(conn)}
}

func TestEveryKindOfRequestIsAnsweredOverTLS(t *testing.T) {
	large := strings.Repeat("x", 8<<20)
	p := listenTLS(t, Config{}, func(x *Exchange) {
		if string(x.Target) == "/large" {
			x.Body = append(x.Body, large...)
		}
		echo(x)
	}, func() {})
	long := "/" + strings.Repeat("y", 4*bufferBytes)
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		p.send(t, version, "GET /a HTTP/1.0\r\n\r\n").expect(t, http.StatusOK, "127.0.0.1 /a")
		p.send(t, version, "GET "+long+" HTTP/1.0\r\n\r\n").expect(t, http.StatusOK, long)
		p.send(t, version, "GET /large HTTP/1.0\r\n\r\n").expect(t, http.StatusOK, large)
		p.send(t, version, "POST /a HTTP/1.0\r\n\r\n").expect(t, http.StatusMethodNotAllowed, "method")
		kept := p.send(t, version, "GET /1 HT", "TP/1.1\r\nHost: a\r\n\r\nGET /2 HTTP/1.0\r\n\r\n")
		kept.expect(t, http.StatusOK, "/1")
		kept.expect(t, http.StatusOK, "/2")
		kept.expectClosed(t)
	}
	dial(t, p.Server, "GET /plain HTTP/1.0\r\n\r\n").expectClosed(t)
	if h := p.Status(); h.Completed != 10 || h.Failed != 1 || h.Refused != 0 || h.Queued != 0 {
		t.Errorf("completed %d, failed %d, refused %d, queued %d", h.Completed, h.Failed, h.Refused, h.Queued)
	}
}

func TestStalledHandshakesLockNobodyOut(t *testing.T) {
	p := listenTLS(t, Config{ConnectionsMax: 40}, echo, func() {})
	for range 2 * evictionsMax {
		dial(t, p.Server, "\x16\x03\x01")
	}
	p.send(t, tls.VersionTLS13, "GET /a HTTP/1.0\r\n\r\n").expect(t, http.StatusOK, "/a")
}

func TestALimitedAddressWaitsBehindOthers(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const flood = 20
	var hellos atomic.Int64
	p := listenTLS(t, Config{}, func(x *Exchange) {
		if string(x.Target) == "/limited" {
			x.Limited()
		}
		echo(x)
	}, func() {
		hellos.Add(1)
		time.Sleep(10 * time.Millisecond)
	})
	p.send(t, tls.VersionTLS13, "GET /limited HTTP/1.0\r\n\r\n").expect(t, http.StatusOK, "/limited")
	other := netip.MustParseAddr("127.0.0.2")
	if p.floods.has(other, time.Now()) {
		t.Skip("the two addresses share a cell, as one run in 4,096 has it")
	}
	// The other client is in the middle, where neither end of one queue would serve it early.
	served := make(chan int64, 1)
	for i := range flood + 1 {
		dialer := net.Dialer{}
		if i == flood/2 {
			dialer.LocalAddr = &net.TCPAddr{IP: other.AsSlice()}
		}
		conn, err := dialer.Dial("tcp", p.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		go func() {
			before := hellos.Load()
			_ = tls.Client(conn, &tls.Config{RootCAs: p.roots, ServerName: "example.com"}).Handshake() // the count tells
			if i == flood/2 {
				served <- hellos.Load() - before
			}
		}()
	}
	if ahead := <-served; ahead > flood/4 || ahead == 0 {
		t.Errorf("it was handshake %d after its arrival", ahead)
	}
}

func TestALateConnectionGoesBehindThoseThatAreNot(t *testing.T) {
	q, start := &handshakeQueue{lengthMax: 5}, time.Now()
	for fd, after := range []time.Duration{0, 0, newestFirstAfter, newestFirstAfter} {
		q.push(accepted{fd: fd, at: start.Add(after)})
	}
	var served []int
	for range 4 {
		c, _ := q.pop(start.Add(newestFirstAfter))
		served = append(served, c.fd)
	}
	if !slices.Equal(served, []int{2, 3, 1, 0}) {
		t.Errorf("served %v", served)
	}
}

func TestARelayCarriesALimitBackToThePort(t *testing.T) {
	config := Config{Listen: "127.0.0.1:0"}
	forwarder, err := NewForwarder(config)
	if err != nil {
		t.Fatal(err)
	}
	relay := NewRelay(config, func(x *Exchange) {
		x.Limited()
		echo(x)
	})
	near, far := net.Pipe()
	defer near.Close()
	go func() { _ = relay.Run(far) }()
	go func() {
		dial(t, forwarder.server, "GET /a HTTP/1.0\r\n\r\n").expect(t, http.StatusOK, "127.0.0.1 /a")
		relay.ClosePort()
	}()
	if err := forwarder.Run(near); err != nil || !forwarder.server.floods.has(netip.MustParseAddr("127.0.0.1"), time.Now()) {
		t.Errorf("the address is not remembered, or error %v", err)
	}
}
