package port

import (
	"net/netip"
	"testing"
)

func TestAnAddressThatAProxyMadeUpIsAFault(t *testing.T) {
	s := &Server{config: Config{TrustedProxies: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}}}
	for address, want := range map[string]ProxyFault{"251.17.203.64": ProxyInvents, "64:ff9b::1": ProxyInvents, "2001:db8::7": NoProxyFault} {
		x := s.newExchange(netip.MustParseAddr("10.0.0.1"))
		x.in = []byte("GET / HTTP/1.0\r\nX-Forwarded-For: " + address + "\r\n\r\n")
		if _, bad := s.parse(x); bad != nil || x.ProxyFault != want {
			t.Errorf("%s has the fault %q", address, x.ProxyFault)
		}
	}
}
