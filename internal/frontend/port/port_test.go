package port

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"strings"
	"testing"
	"time"
)

// echo answers from another goroutine with what it was told.
func echo(x *Exchange) {
	go func() {
		x.Body = fmt.Appendf(x.Body, "%s %s", x.From, x.Target)
		x.Finish(http.StatusOK)
	}()
}

func listen(t *testing.T, config Config, handler Handler) *Server {
	t.Helper()
	if config.Listen == "" {
		config.Listen = "127.0.0.1:0"
	}
	s, err := Listen(config, handler)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	return s
}

type client struct {
	net.Conn
	replies *bufio.Reader
}

// dial sends the parts with a pause between them.
func dial(t *testing.T, s *Server, parts ...string) client {
	t.Helper()
	conn, err := net.Dial("tcp", s.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(30 * time.Second))
	for i, part := range parts {
		time.Sleep(time.Duration(min(i, 1)) * 20 * time.Millisecond)
		if _, err := io.WriteString(conn, part); err != nil {
			t.Fatal(err)
		}
	}
	return client{conn, bufio.NewReader(conn)}
}

func (c client) expect(t *testing.T, status int, body string) {
	t.Helper()
	response, err := http.ReadResponse(c.replies, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	got, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != status || !strings.Contains(string(got), body) {
		t.Fatalf("got %d %.100q, %v; want %d %.100q", response.StatusCode, got, err, status, body)
	}
}

func (c client) expectClosed(t *testing.T) {
	t.Helper()
	if _, err := c.replies.ReadByte(); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the connection is still open: %v", err)
	}
}

func TestRequestsThatEndTheConnection(t *testing.T) {
	s := listen(t, Config{}, echo)
	long := "/" + strings.Repeat("x", 8000)
	for name, c := range map[string]struct {
		parts  []string
		status int
		body   string
	}{
		"whole":         {[]string{"GET /a?b+c HTTP/1.1\r\nHost: h\r\nconnection: TE, Close\r\n\r\n"}, 200, "127.0.0.1 /a?b+c"},
		"in pieces":     {[]string{"", "GE", "T /a HTTP/1.1\r\nHost: h\r\nConnection: close\r", "\n\r", "\n"}, 200, " /a"},
		"old and bare":  {[]string{"\r\nGET /a HTTP/1.0\n\n"}, 200, " /a"},
		"absolute form": {[]string{"GET http://host:1/a?b HTTP/1.0\r\nContent-Length: 0\r\n\r\n"}, 200, " /a?b"},
		"long":          {[]string{"GET " + long + " HTTP/1.0\r\n\r\n"}, 200, long},
		"too long":      {[]string{"GET /" + strings.Repeat("x", 1<<20) + " HTTP/1.1\r\nHost: h\r\n\r\n"}, 414, "failure reason"},
		"post":          {[]string{"POST /a HTTP/1.1\r\nHost: h\r\nContent-Length: 1\r\n\r\nx"}, 405, "method"},
		"body":          {[]string{"GET /a HTTP/1.1\r\nHost: h\r\nContent-Length: 18\r\n\r\nGET /b HTTP/1.0\n\n"}, 400, "no body"},
		"chunked":       {[]string{"GET /a HTTP/1.1\r\nHost: h\r\ntransfer-encoding: chunked\r\n\r\n0\r\n\r\n"}, 400, "no body"},
		"padded name":   {[]string{"GET /a HTTP/1.1\r\nHost: h\r\nContent-Length : 1\r\n\r\nx"}, 400, "not HTTP"},
		"no host":       {[]string{"GET /a HTTP/1.1\r\n\r\n"}, 400, "Host"},
		"two hosts":     {[]string{"GET /a HTTP/1.1\r\nHost: a\r\nhost: b\r\n\r\n"}, 400, "Host"},
		"not HTTP":      {[]string{"\x13BitTorrent protocol\n"}, 400, "not HTTP"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			conn := dial(t, s, c.parts...)
			conn.expect(t, c.status, c.body)
			conn.expectClosed(t)
		})
	}
}

func TestKeepAliveAnswersInOrder(t *testing.T) {
	s := listen(t, Config{}, echo)
	conn := dial(t, s, "GET /1 HTTP/1.1\r\nHost: h\r\n\r\nGET /2 HTTP/1.0\r\nConnection: keep-alive\r\n\r\nGET /3 HT", "TP/1.1\r\nHost: h\r\n\r\n", "GET /4 HTTP/1.0\r\n\r\n")
	for _, path := range []string{"/1", "/2", "/3", "/4"} {
		conn.expect(t, 200, path)
	}
	conn.expectClosed(t)
}

func TestIPv6AndDualStack(t *testing.T) {
	probe, err := net.Listen("tcp", "[::1]:0")
	if err != nil {
		t.Skip("this machine has no IPv6")
	}
	_ = probe.Close()
	s := listen(t, Config{Listen: ":0"}, echo)
	_, port, _ := net.SplitHostPort(s.Addr().String())
	for _, host := range []string{"::1", "127.0.0.1"} {
		conn, err := net.Dial("tcp", net.JoinHostPort(host, port))
		if err != nil {
			t.Fatal(err)
		}
		_, _ = io.WriteString(conn, "GET / HTTP/1.0\r\n\r\n")
		got, _ := io.ReadAll(conn)
		_ = conn.Close()
		if !strings.HasSuffix(string(got), "\n"+host+" /") {
			t.Errorf("from %s: got %q", host, got)
		}
	}
}

func TestReplyLargerThanTheSocketBuffer(t *testing.T) {
	body := strings.Repeat("0123456789abcdef", 1<<20)
	s := listen(t, Config{}, func(x *Exchange) {
		x.Body = append(x.Body, body...)
		x.Finish(http.StatusOK)
	})
	dial(t, s, "GET / HTTP/1.0\r\n\r\n", "").expect(t, 200, body)
}

func TestOnlyTrustedProxiesNameTheClient(t *testing.T) {
	direct := listen(t, Config{TrustedProxies: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}}, echo)
	dial(t, direct, "GET / HTTP/1.0\r\nX-Forwarded-For: 192.0.2.1\r\n\r\n").expect(t, 200, "127.0.0.1 /")

	proxied := listen(t, Config{TrustedProxies: []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32"), netip.MustParsePrefix("10.0.0.0/8")}}, echo)
	for headers, want := range map[string]string{
		"X-Real-IP: 192.0.2.1":                                     "127.0.0.1 /",
		"x-forwarded-for: 192.0.2.1":                               "192.0.2.1 /",
		"X-Forwarded-For: forged, 192.0.2.9, 192.0.2.1, 10.0.0.2":  "192.0.2.1 /",
		"X-Forwarded-For: 192.0.2.9\r\nX-Forwarded-For: 192.0.2.1": "192.0.2.1 /",
		"X-Forwarded-For: [2001:db8::1]:4711":                      "2001:db8::1 /",
		"X-Forwarded-For: 192.0.2.1, ::ffff:192.0.2.2":             "192.0.2.2 /",
		"X-Forwarded-For: 10.0.0.7":                                "10.0.0.7 /",
	} {
		dial(t, proxied, "GET / HTTP/1.0\r\n"+headers+"\r\n\r\n").expect(t, 200, want)
	}
	dial(t, proxied, "GET / HTTP/1.0\r\nX-Forwarded-For: 192.0.2.1, unknown\r\n\r\n").expect(t, 200, "127.0.0.1")
	dial(t, proxied, "GET / HTTP/1.0\r\nX-Forwarded-For: 192.0.2.1, unix:\r\n\r\n").expect(t, 200, "192.0.2.1")

	// A proxy sends many clients' requests down one connection.
	conn := dial(t, proxied, "GET /1 HTTP/1.1\r\nHost: h\r\nX-Forwarded-For: 192.0.2.1\r\n\r\nGET /2 HTTP/1.1\r\nHost: h\r\n\r\n")
	conn.expect(t, 200, "192.0.2.1 /1")
	conn.expect(t, 200, "127.0.0.1 /2")
}

func TestSlowClientsCannotLockOthersOut(t *testing.T) {
	s := listen(t, Config{ConnectionsMax: 4}, echo)
	oldest := dial(t, s, "GET /slow", "")
	for range 10 {
		dial(t, s, "GET /slow", "")
	}
	dial(t, s, "GET /quick HTTP/1.0\r\n\r\n").expect(t, 200, "/quick")
	oldest.expectClosed(t)
}

func TestSlowClientIsCutOff(t *testing.T) {
	t.Parallel()
	s := listen(t, Config{}, echo)
	conn := dial(t, s, "GET /slow HTTP/1.1\r\nHost: h\r\n")
	go func() { // a trickle must not put the limit off
		for _, err := conn.Write([]byte("a")); err == nil; _, err = conn.Write([]byte("a")) {
			time.Sleep(100 * time.Millisecond)
		}
	}()
	conn.expectClosed(t)
}

func TestCloseAnswersWhatItHasRead(t *testing.T) {
	held := make(chan *Exchange)
	s, err := Listen(Config{Listen: "127.0.0.1:0"}, func(x *Exchange) { go func() { held <- x }() })
	if err != nil {
		t.Fatal(err)
	}
	idle := dial(t, s, "GET", "")
	conns := []client{dial(t, s, "GET / HTTP/1.0\r\n\r\n"), dial(t, s, "GET / HTTP/1.1\r\nHost: h\r\n\r\n")}
	pending := []*Exchange{<-held, <-held}
	closed := make(chan struct{})
	go func() { s.Close(); close(closed) }()
	idle.expectClosed(t)
	for _, x := range pending {
		x.Finish(http.StatusServiceUnavailable)
	}
	for _, conn := range conns {
		conn.expect(t, 503, "")
	}
	<-closed
	if open := s.Connections(); open != 0 {
		t.Fatalf("%d connections are left", open)
	}
}

// FuzzParse checks that a request ends where net/http thinks it does.
func FuzzParse(f *testing.F) {
	f.Add("GET /a?b HTTP/1.1\r\nHost: h\r\nX-Forwarded-For: 10.0.0.1\r\nConnection: close\r\n\r\nGET")
	f.Add("GET http://h HTTP/1.0\nContent-Length: 0\n\n")
	s := &Server{config: Config{TrustedProxies: []netip.Prefix{netip.MustParsePrefix("::1/128")}}}
	f.Fuzz(func(t *testing.T, raw string) {
		x := &Exchange{in: []byte(raw), remote: netip.IPv6Loopback()}
		if complete, bad := s.parse(x); !complete || bad != nil {
			return
		}
		reader := bufio.NewReader(strings.NewReader(raw))
		twin, err := http.ReadRequest(reader)
		if err != nil {
			return // it is stricter about what we ignore
		}
		rest, _ := io.ReadAll(reader)
		if twin.ContentLength != 0 || len(rest) != len(raw)-x.headBytes || !x.From.IsValid() {
			t.Fatalf("read %d bytes from %v; net/http read %d and a body of %d", x.headBytes, x.From, len(raw)-len(rest), twin.ContentLength)
		}
	})
}

func TestARequestThatIsSentSlowlyArrivesOnceItIsWhole(t *testing.T) {
	arrived := make(chan time.Time, 1)
	s := listen(t, Config{}, func(x *Exchange) {
		arrived <- x.Arrived
		x.Finish(http.StatusOK)
	})
	c := dial(t, s, "GET /a HTTP/1.1\r\n", "Host: t\r\n")
	wholeFrom := time.Now()
	if _, err := io.WriteString(c, "\r\n"); err != nil {
		t.Fatal(err)
	}
	if at := <-arrived; at.Before(wholeFrom) {
		t.Errorf("it has arrived %s before its last line was sent", wholeFrom.Sub(at))
	}
}
