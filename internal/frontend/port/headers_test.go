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
		{"10.0.0.1", "X-Real-IP: 192.0.2.1", "10.0.0.1", ProxySilent},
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

func TestOnlyTheConfiguredSourceNamesTheClient(t *testing.T) {
	const list, realIP = "X-Forwarded-For: 192.0.2.1\r\n", "X-Real-IP: 192.0.2.2\r\n"
	const client, cdn, nobody = "PROXY TCP4 192.0.2.3 10.0.0.9 1 2\r\n", "PROXY TCP4 10.0.0.4 10.0.0.9 1 2\r\n", "PROXY UNKNOWN\r\n"
	type bySource = map[AddressSource]string // the others refuse
	for _, c := range []struct {
		preface, headers string
		from             bySource
	}{
		{"", "", nil},
		{"", list, bySource{ForwardedFor: "192.0.2.1"}},
		{"", realIP, bySource{RealIP: "192.0.2.2"}},
		{"", list + realIP, bySource{ForwardedFor: "192.0.2.1", RealIP: "192.0.2.2"}},
		{nobody, list + realIP, nil},
		{client, list + realIP, bySource{ProxyProtocol: "192.0.2.3", ProxyProtocolThenForwardedFor: "192.0.2.3"}},
		{cdn, list + realIP, bySource{ProxyProtocol: "10.0.0.4", ProxyProtocolThenForwardedFor: "192.0.2.1"}},
		{cdn, realIP, bySource{ProxyProtocol: "10.0.0.4"}},
	} {
		for i, name := range sourceNames {
			s := &Server{config: Config{TrustedProxies: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}, ProxyHeader: AddressSource{i}}}
			x := s.newExchange(netip.MustParseAddr("10.0.0.1"))
			x.in = []byte(c.preface + "GET / HTTP/1.0\r\n" + c.headers + "\r\n")
			want, served := c.from[AddressSource{i}]
			if _, bad := s.parse(x); bad != nil || served == (x.ProxyFault == ProxySilent) || served && x.From.String() != want {
				t.Errorf("%s, %q: got %v, %q, %v", name, c.preface+c.headers, x.From, x.ProxyFault, bad)
			}
		}
	}
}
