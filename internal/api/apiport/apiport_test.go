package apiport

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestAFloodDisplacesOnlyItself(t *testing.T) {
	const limit = 8
	working, finish := make(chan struct{}), make(chan struct{})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/work" {
			Authenticated(r, "a token")
			close(working)
			<-finish
		}
	}))
	Limit(server.Config, limit)
	server.Start()
	t.Cleanup(server.Close)
	send := func(conn net.Conn, from, text string) net.Conn {
		var err error
		if conn == nil {
			dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}
			if conn, err = dialer.Dial("tcp", server.Listener.Addr().String()); err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { _ = conn.Close() })
		}
		_ = conn.SetDeadline(time.Now().Add(30 * time.Second))
		_, _ = io.WriteString(conn, text) // a failure shows in the reply
		return conn
	}
	answered := func(conn net.Conn) bool {
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		return err == nil && response.Body.Close() == nil
	}
	const flooder, request = "127.0.0.2", "GET / HTTP/1.1\r\nHost: h\r\n\r\n"
	idle, busy := send(nil, "127.0.0.1", ""), send(nil, flooder, "GET /work HTTP/1.1\r\nHost: h\r\n\r\n")
	<-working
	oldest := send(nil, flooder, "")
	for range limit {
		for _, text := range []string{"", "GET / HT", request, "GET / HTTP/1.1\r\nHost: h\r\nContent-Length: 9\r\n\r\n"} {
			send(nil, flooder, text)
		}
	}
	fresh := answered(send(nil, flooder, request))
	close(finish)
	if !fresh || !answered(busy) || !answered(send(idle, "", request)) || answered(send(oldest, "", request)) {
		t.Error("the wrong connections were closed")
	}
}

func TestOneTokenCannotCloseThePort(t *testing.T) {
	const limit = 8
	working, finish := make(chan struct{}), make(chan struct{})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if Authenticated(r, r.URL.Path); r.URL.Path != "/other" {
			working <- struct{}{}
			<-finish
		}
	}))
	Limit(server.Config, limit)
	server.Start()
	t.Cleanup(server.Close)
	defer close(finish)
	for range 3 * limit {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		_, _ = io.WriteString(conn, "GET /stalled HTTP/1.1\r\nHost: h\r\n\r\n") // a failure shows below
		select {
		case <-working:
		case <-time.After(30 * time.Second):
			t.Fatal("the port is closed")
		}
	}
	response, err := server.Client().Get(server.URL + "/other")
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
}
