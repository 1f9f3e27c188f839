package port

import (
	"io"
	"net/netip"
	"strings"
	"testing"
)

func TestNoReplyMayBeCachedAndHEADGetsNoBody(t *testing.T) {
	s := listen(t, Config{}, echo)
	for method, wantBody := range map[string]bool{"GET": true, "POST": true, "HEAD": false} {
		reply, _ := io.ReadAll(dial(t, s, method+" /a HTTP/1.0\r\n\r\n"))
		head, body, _ := strings.Cut(string(reply), "\r\n\r\n")
		if !strings.Contains(head, "\r\nCache-Control: no-store\r\n") || (body != "") != wantBody {
			t.Errorf("%s: got %q", method, reply)
		}
	}
}

func TestAProxysAddressIsNeverTakenSilently(t *testing.T) {
	s := &Server{config: Config{TrustedProxies: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}}}
	for _, c := range []struct {
		remote, headers, from string
		fault                 ProxyFault
	}{
		{"192.0.2.1", "Accept: */*", "192.0.2.1", NoProxyFault},
		{"10.0.0.1", "X-Real-IP: 192.0.2.1", "192.0.2.1", NoProxyFault},
		{"10.0.0.1", "X-Forwarded-For: 192.0.2.1, 10.0.0.2\r\nX-Real-IP: 10.0.0.2\r\nCF-Connecting-IP: 192.0.2.1", "192.0.2.1", NoProxyFault},
		{"10.0.0.1", "Forwarded: for=192.0.2.1", "10.0.0.1", ProxySilent},
		{"198.51.100.1", "X-Real-IP: 192.0.2.1", "198.51.100.1", ProxyUntrusted},
		{"10.0.0.1", "X-Forwarded-For: 192.0.2.1, 198.51.100.1", "198.51.100.1", ProxyUntrusted},
		{"10.0.0.1", "X-Forwarded-For: 198.51.100.1\r\nCF-Connecting-IP: 192.0.2.1", "198.51.100.1", ProxyDisagrees},
		{"10.0.0.1", "X-Forwarded-For: 198.51.100.1\r\nX-Real-IP: 192.0.2.1", "198.51.100.1", ProxyDisagrees},
	} {
		x := &Exchange{in: []byte("GET / HTTP/1.0\r\n" + c.headers + "\r\n\r\n"), remote: netip.MustParseAddr(c.remote)}
		if _, bad := s.parse(x); bad != nil || x.From.String() != c.from || x.ProxyFault != c.fault {
			t.Errorf("%q from %s: got %v, %q, %v", c.headers, c.remote, x.From, x.ProxyFault, bad)
		}
	}
}
