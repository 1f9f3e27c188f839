package uplink

import (
	"fmt"
	"net/http"
	"net/netip"
	"testing"

	"github.com/lanternhold/lanternhold/internal/cluster/pki"
	"github.com/lanternhold/lanternhold/internal/frontend/port"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// The client's connection ends at the front-end node, so an honest one sends the same for a client at that address.
func TestKnownBugAFrontEndNodeCanMisstateAnAddress(t *testing.T) {
	authority, err := pki.NewAuthority()
	must(t, err)
	identity, err := authority.Issue(1)
	must(t, err)
	from := make(chan netip.Addr, 64)
	pool := startPool(t, identity, nil, startNode(t, identity, func(x *port.Exchange) (int, bool) {
		from <- x.From
		return http.StatusOK, false
	}))
	invented := netip.MustParseAddr("203.0.113.8")
	server, err := port.Listen(port.Config{Listen: "127.0.0.1:0"}, func(x *port.Exchange) {
		x.From = invented
		pool.Serve(x)
	})
	must(t, err)
	defer server.Close()
	reply, err := http.Get(fmt.Sprintf("http://%v/a", server.Addr()))
	must(t, err)
	if must(t, reply.Body.Close()); reply.StatusCode != http.StatusOK {
		t.Fatalf("got status %d", reply.StatusCode)
	}
	got := <-from
	knownbug.ExpectUnsized(t, got != invented, "the node takes the client to be at %v", got)
}
