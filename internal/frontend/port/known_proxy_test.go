package port

import (
	"net/netip"
	"testing"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// The balancer at 10.0.0.1 adds nothing, so the PROXY line is its client's own. A sound balancer sends the same bytes, so only
// other members' requests tell the two apart, and here there have been none.
func TestKnownBugTheFirstClientOfASilentBalancerChoosesItsAddress(t *testing.T) {
	s := &Server{config: Config{TrustedProxies: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}, ProxyHeader: ProxyProtocol}}
	x := s.newExchange(netip.MustParseAddr("10.0.0.1"))
	x.in = []byte("PROXY TCP4 192.0.2.3 10.0.0.9 1 2\r\nGET / HTTP/1.0\r\n\r\n")
	_, bad := s.parse(x)
	refused := bad != nil || x.ProxyFault == ProxySilent
	knownbug.ExpectUnsized(t, refused || x.From.String() != "192.0.2.3", "the request is taken to come from %v", x.From)
}
