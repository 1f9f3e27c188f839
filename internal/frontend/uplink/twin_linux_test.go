package uplink

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/cluster/pki"
	"github.com/lanternhold/lanternhold/internal/frontend/port"
)

// In one history the client is where the front-end node says. In the other it is elsewhere, and that node lies.
func TestAFrontEndNodeThatMisstatesAnAddressSendsWhatAnHonestOneDoes(t *testing.T) {
	authority, err := pki.NewAuthority()
	must(t, err)
	identity, err := authority.Issue(1)
	must(t, err)
	requests := make(chan string, 64)
	pool := startPool(t, identity, nil, startNode(t, identity, func(x *port.Exchange) (int, bool) {
		requests <- fmt.Sprintf("%v %q %q %v %v %v %v", x.From, x.Target, x.UserAgent, x.Host, x.Mirrored, x.ProxyFault, x.Via)
		return http.StatusOK, false
	}))
	named := netip.MustParseAddr("127.0.0.8")
	play := func(client netip.Addr, serve func(*port.Exchange)) string {
		server, err := port.Listen(port.Config{Listen: "127.0.0.1:0"}, serve)
		must(t, err)
		defer server.Close()
		conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: client.AsSlice()}}).Dial("tcp", server.Addr().String())
		must(t, err)
		defer conn.Close()
		_, err = io.WriteString(conn, "GET /passkey/announce?port=6881 HTTP/1.0\r\nHost: tracker\r\nUser-Agent: client\r\n\r\n")
		must(t, err)
		_, err = io.Copy(io.Discard, conn)
		must(t, err)
		if len(requests) == 0 {
			t.Fatal("the node got no request")
		}
		return <-requests
	}
	honest := play(named, pool.Serve)
	misstated := play(named.Next(), func(x *port.Exchange) {
		x.From = named
		pool.Serve(x)
	})
	if honest != misstated || !strings.HasPrefix(honest, named.String()) {
		t.Errorf("the node gets %s or %s", honest, misstated)
	}
}
