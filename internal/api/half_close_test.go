package api_test

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
)

// throughAStalledRelay has a client send a write and end its connection in some way. The relay then waits for
// meanwhile, and passes on all that it has read and the end. It returns that, and the node's status line.
func (s site) throughAStalledRelay(end func(*net.TCPConn) error, meanwhile func()) (passedOn, status string) {
	check := func(err error) {
		if err != nil {
			s.Fatal(err)
		}
	}
	dial := func(addr string) *net.TCPConn {
		conn, err := net.Dial("tcp", addr)
		check(err)
		s.Cleanup(func() { _ = conn.Close() })
		return conn.(*net.TCPConn)
	}
	relay, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	defer relay.Close()
	const body = `{"disabled":true}`
	client := dial(relay.Addr().String())
	fmt.Fprintf(client, "PATCH /v1/members/1 HTTP/1.0\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", apitest.Token, len(body), body)
	check(end(client))
	accepted, err := relay.Accept()
	check(err)
	defer accepted.Close()
	request, err := io.ReadAll(accepted)
	check(err)
	meanwhile()

	node, resume := dial(strings.TrimPrefix(s.URL, "http://")), make(chan struct{})
	s.Lag.Store(new(func() { <-resume }))
	_, err = node.Write(request)
	check(err)
	check(node.CloseWrite())
	close(resume)
	reply, err := io.ReadAll(node)
	check(err)
	status, _, _ = strings.Cut(string(reply), "\r\n")
	return string(request), status
}

// One client shuts its sending side and waits, while a colleague edits the member. The other gives up, and makes that
// edit itself as a correction. The first write should be made, and the second must not be.
func TestAHalfClosedWriteReachesANodeLikeAnAbandonedOne(t *testing.T) {
	var inputs []string
	for _, end := range []func(*net.TCPConn) error{(*net.TCPConn).CloseWrite, (*net.TCPConn).Close} {
		s := start(t)
		input, status := s.throughAStalledRelay(end, func() { s.want("PATCH /v1/members/1", `{"disabled":false}`, 200, "") })
		if !strings.Contains(status, " 503 ") || call(s, api.GetMember, api.MemberRef{ID: 1}).Disabled {
			t.Errorf("the write got %q, or was made", status)
		}
		inputs = append(inputs, input)
	}
	if inputs[0] != inputs[1] {
		t.Errorf("the node was sent %q", inputs)
	}
}
