package port

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"net/netip"
	"strings"
	"testing"
)

const forgedRequest = "GET /a HTTP/1.1\r\nHost: h\r\nX-Forwarded-For: 198.51.100.9\r\n\r\n"

var behindProxy = Config{
	ProxyHeader:    ProxyProtocolThenForwardedFor,
	TrustedProxies: []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32"), netip.MustParsePrefix("10.0.0.0/8")},
}

func binaryHeader(command, family byte, rest string) string {
	return binarySignature + string([]byte{command, family, byte(len(rest) >> 8), byte(len(rest))}) + rest
}

const ipv4Addresses = "\xc0\x00\x02\x01\x7f\x00\x00\x01\x00\x01\x00\x02"

// proxyHeaders has whom forgedRequest is from, after each header.
var proxyHeaders = map[string]string{
	"PROXY TCP4 192.0.2.1 127.0.0.1 1 2\r\n":  "192.0.2.1",
	"PROXY TCP6 2001:db8::1 ::1 1 2\r\n":      "2001:db8::1",
	"PROXY TCP6 ::ffff:192.0.2.1 ::1 1 2\r\n": "192.0.2.1",
	"PROXY TCP4 10.0.0.7 127.0.0.1 1 2\r\n":   "198.51.100.9",
	"PROXY UNKNOWN\r\n":                       "127.0.0.1",
	"":                                        "127.0.0.1",
	binaryHeader(0x20, 0x11, ipv4Addresses):   "127.0.0.1",
	binaryHeader(0x21, 0x11, ipv4Addresses):   "192.0.2.1",
	binaryHeader(0x21, 0x11, ipv4Addresses+strings.Repeat("\x04\x00\x00", 1000)): "192.0.2.1",
	binaryHeader(0x21, 0x21, "\x20\x01\x0d\xb8"+strings.Repeat("\x00", 32)):      "2001:db8::",
}

var badProxyHeaders = []string{
	"PROXY \r\n", "PROXY TCP4 192.0.2.1\r\n", "PROXY TCP4 ::1 ::1 1 2\r\n", "PROXY UDP4 192.0.2.1 127.0.0.1 1 2\r\n", "PROXY " + strings.Repeat("x", 200),
	binaryHeader(0x31, 0x11, ipv4Addresses), binaryHeader(0x21, 0x21, ipv4Addresses), binarySignature + "\x21\x11\xff\xff",
	strings.Repeat("PROXY TCP4 10.0.0.7 127.0.0.1 1 2\r\n", 2),
}

// prefixed sends more before its first write, in the same packet.
type prefixed struct {
	net.Conn
	prefix string
}

func (c *prefixed) Write(p []byte) (int, error) {
	_, err := io.WriteString(c.Conn, c.prefix+string(p))
	c.prefix = ""
	return len(p), err
}

func (p tlsPort) afterHeader(t *testing.T, early, withHello string) (client, error) {
	t.Helper()
	conn := tls.Client(&prefixed{dial(t, p.Server, early, "").Conn, withHello}, &tls.Config{RootCAs: p.roots, ServerName: "example.com"})
	_, err := io.WriteString(conn, forgedRequest+forgedRequest)
	return client{conn, bufio.NewReader(conn)}, err
}

func TestAProxyHeaderNamesTheClientOfTheWholeConnection(t *testing.T) {
	plain, secure := listen(t, behindProxy, echo), listenTLS(t, behindProxy, echo, func() {})
	for header, from := range proxyHeaders {
		dial(t, plain, header+strings.Replace(forgedRequest, "1.1", "1.0", 1)).expect(t, 200, from+" /a")
		for _, cut := range []int{0, len(header) / 2, len(header)} {
			encrypted, err := secure.afterHeader(t, header[:cut], header[cut:])
			if err != nil {
				t.Fatalf("%.60q: %v", header, err)
			}
			for _, conn := range []client{encrypted, dial(t, plain, header[:cut], header[cut:]+forgedRequest+forgedRequest)} {
				conn.expect(t, 200, from+" /a")
				conn.expect(t, 200, from+" /a")
			}
		}
	}
}

func TestAProxyKeepsItsTLSConnectionForLaterRequests(t *testing.T) {
	secure := listenTLS(t, behindProxy, echo, func() {})
	conn, err := secure.afterHeader(t, "", "PROXY TCP4 192.0.2.1 127.0.0.1 1 2\r\n")
	if err != nil {
		t.Fatal(err)
	}
	conn.expect(t, 200, "192.0.2.1 /a")
	conn.expect(t, 200, "192.0.2.1 /a")
	if _, err := io.WriteString(conn, forgedRequest); err != nil {
		t.Fatal(err)
	}
	conn.expect(t, 200, "192.0.2.1 /a")
}

func TestABadOrUntrustedProxyHeaderIsRefused(t *testing.T) {
	for config, headers := range map[*Config][]string{
		&behindProxy: badProxyHeaders,
		{}:           {"PROXY TCP4 192.0.2.1 127.0.0.1 1 2\r\n", binaryHeader(0x21, 0x11, ipv4Addresses)},
	} {
		plain, secure := listen(t, *config, echo), listenTLS(t, *config, echo, func() {})
		for _, header := range headers {
			conn := dial(t, plain, header+forgedRequest)
			conn.expect(t, 400, "failure reason")
			conn.expectClosed(t)
			if _, err := secure.afterHeader(t, "", header); err == nil {
				t.Errorf("a handshake succeeded after %q", header)
			}
		}
	}
}

// FuzzProxyHeader checks that how the bytes are cut into packets changes nothing.
func FuzzProxyHeader(f *testing.F) {
	for header := range proxyHeaders {
		f.Add([]byte(header + forgedRequest))
	}
	for _, header := range badProxyHeaders {
		f.Add([]byte(header + forgedRequest))
	}
	f.Fuzz(func(t *testing.T, in []byte) {
		whole, wholeErr := parseProxyHeader(in)
		for cut := range in {
			if early, err := parseProxyHeader(in[:cut]); !early.partial && (early != whole || (err == nil) != (wholeErr == nil)) {
				t.Fatalf("%d bytes gave %+v, %v, and all gave %+v, %v", cut, early, err, whole, wholeErr)
			}
		}
	})
}
