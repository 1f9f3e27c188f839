package port

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/netip"
	"testing"
)

// throughBalancer returns what a TCP balancer passes on of a client at a loopback address. One that is silent adds no PROXY line.
func throughBalancer(t *testing.T, silent bool, from, request string) []byte {
	t.Helper()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	balancer, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	defer balancer.Close()
	client, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}).Dial("tcp", balancer.Addr().String())
	must(err)
	_, err = io.WriteString(client, request)
	must(err)
	must(client.Close())
	accepted, err := balancer.Accept()
	must(err)
	defer accepted.Close()
	var passed bytes.Buffer
	if !silent {
		passed.WriteString(proxyLine(accepted.RemoteAddr().(*net.TCPAddr).IP.String()))
	}
	_, err = passed.ReadFrom(accepted)
	must(err)
	return passed.Bytes()
}

// proxyLine has fixed ports, since a client can guess the one and choose the other.
func proxyLine(from string) string {
	return fmt.Sprintf("PROXY TCP4 %s 127.0.0.1 50000 2710\r\n", from)
}

// In one history a sound balancer names its first client. In the other the balancer adds nothing, and its first client
// writes that line itself. To refuse the second would refuse the first, and so every site's first member after each restart.
func TestTheFirstForgerBehindASilentBalancerSendsWhatASoundBalancerDoes(t *testing.T) {
	const request, named = "GET /a HTTP/1.0\r\n\r\n", "127.0.0.8"
	honest := throughBalancer(t, false, named, request)
	forged := throughBalancer(t, true, "127.0.0.9", proxyLine(named)+request)
	if !bytes.Equal(honest, forged) {
		t.Errorf("the node gets %q or %q", honest, forged)
	}
	node := listen(t, Config{ProxyHeader: ProxyProtocol, TrustedProxies: []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}}, echo)
	dial(t, node, string(honest)).expect(t, 200, named+" /a")
}
