//go:build debian

package endtoend_test

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/frontend/socket"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/freeport"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
)

// startHAProxy runs the shipped configuration in front of one announce port.
func startHAProxy(t *testing.T, version, announceAddr, apiURL string) (addr string) {
	t.Helper()
	free, err := freeport.Addrs("127.0.0.1", 1)
	must(t, err)
	file := filepath.Join(t.TempDir(), "haproxy.cfg")
	edit(t, "../../deploy/haproxy.cfg", file, ":2710", free[0], "send-proxy-v2", version, "server node2", "#", "server node3", "#",
		"10.0.0.1:7001 port 7002", announceAddr+" port "+apiURL[strings.LastIndex(apiURL, ":")+1:])
	background(t, "/usr/sbin/haproxy", "-db", "-n", "100", "-f", file)
	return free[0]
}

// forging claims another address in each request.
type forging struct{ http.RoundTripper }

func (f forging) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set("X-Forwarded-For", "192.0.2.66")
	return f.RoundTripper.RoundTrip(r)
}

func TestHAProxyNamesTheClientWithAndWithoutTLS(t *testing.T) {
	t.Parallel()
	dir, donor := t.TempDir(), httptest.NewTLSServer(nil)
	donor.Close()
	first := localtest.Start(t, local.Options{Dir: dir, Cluster: quick, Nodes: 1})
	first.Stop()
	free, err := freeport.Addrs("127.0.0.1", 1)
	must(t, err)
	ports := map[string]string{"https": strings.TrimPrefix(first.Nodes[0].AnnounceURL, "http://"), "http": free[0]}
	file, _ := serveTLS(t, dir, "announce", donor, fmt.Sprintf("plain_listen = '%s'\n", free[0]))
	edit(t, file, file, "trusted_proxies = []", "trusted_proxies = ['127.0.0.1']\nproxy_header = 'PROXY'")
	s := newSite(t, &localtest.Start(t, local.Options{Dir: dir}).Description)
	s.register(4, id20(1))

	member := 0
	for scheme, addr := range ports {
		for _, version := range []string{"send-proxy", "send-proxy-v2"} {
			member++
			from := net.IPv4(127, 0, 0, byte(10+member))
			transport, _ := donor.Client().Transport.(*http.Transport)
			transport = transport.Clone()
			transport.DialContext = (&net.Dialer{LocalAddr: &net.TCPAddr{IP: from}}).DialContext
			transport.DisableKeepAlives = version == "send-proxy"
			base := scheme + "://" + startHAProxy(t, version, addr, s.Nodes[0].APIURL)
			for uploaded := range int64(3) {
				eventually(t, func() error {
					target := peer{member: member, hash: id20(1), uploaded: uploaded}.target()
					if status, body := getWith(t.Context(), &http.Client{Transport: forging{transport}}, base+target); !acknowledged(status, body) {
						return fmt.Errorf("%s with %s: %d %q", scheme, version, status, body)
					}
					return nil
				})
			}
			peers, err := api.MemberPeers.Fetch(t.Context(), s.api, &api.MemberPeerListing{MemberRef: api.MemberRef{ID: model.MemberID(member)}})
			if err != nil || !strings.Contains(string(peers), from.String()) {
				t.Errorf("%s with %s: the client at %s is listed as %s (%v)", scheme, version, from, peers, err)
			}
			transport.CloseIdleConnections()
		}
	}
}

// A port whose queue is full ignores SYNs. By its own defaults, HAProxy would give up after 8 s.
func TestHAProxyWaitsForAFullQueue(t *testing.T) {
	t.Parallel()
	ok := http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})
	announces, health := httptest.NewServer(ok), httptest.NewServer(ok)
	t.Cleanup(announces.Close)
	t.Cleanup(health.Close)
	url := "http://" + startHAProxy(t, "no-send-proxy-v2", announces.Listener.Addr().String(), health.URL)
	get := func() error {
		if status, body := getWith(t.Context(), &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}, url); status != http.StatusOK {
			return fmt.Errorf("got %d %q", status, body)
		}
		return nil
	}
	eventually(t, get)
	listener, _ := announces.Listener.(*net.TCPListener)
	raw, err := listener.SyscallConn()
	must(t, err)
	setFull := func(full bool) error { return raw.Control(func(fd uintptr) { socket.IgnorePackets(int(fd), full) }) }
	must(t, setFull(true))
	defer time.AfterFunc(10*time.Second, func() { _ = setFull(false) }).Stop()
	must(t, get())
}
