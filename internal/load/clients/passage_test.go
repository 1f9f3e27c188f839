//go:build debian && linux

package clients

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"github.com/lanternhold/lanternhold/internal/local/freeport"
)

// passage is what lies between the taps and the nodes, when clients get the nodes' own replies.
type passage struct {
	// proxies, unless it is nil, has nginx's URL for each node.
	proxies []string
	// scanner, if it is valid, is the address of a program that replays requests and follows redirects.
	scanner netip.Addr
}

// proxiedPrefix begins the paths that nginx takes, and is cut off by it.
const proxiedPrefix = "/tracker"

// startNginx puts nginx before the first two nodes. It may drop the clients' tracker ids.
func (s *site) startNginx(dropsIDs bool) (urls []string) {
	addrs, err := freeport.Addrs(newHost(s.t).String(), 2)
	must(s.t, err)
	text, dropping := "daemon off; master_process off; pid nginx.pid; events { worker_connections 2000; } http { access_log off;\n", ""
	if dropsIDs {
		dropping = `if ($args ~ "^(.*)&trackerid=[^&]*(.*)$") { set $args $1$2; }`
	}
	for i, addr := range addrs {
		text += fmt.Sprintf(`server { listen %s; location %s/ { %s rewrite ^%[2]s(.*)$ $1 break; proxy_bind %[4]s; proxy_set_header Host $http_host;
			proxy_set_header X-Forwarded-For $proxy_add_x_forwarded_for; proxy_pass %s; } }`, addr, proxiedPrefix, dropping, proxyHost, s.cluster.Nodes[i].AnnounceURL)
		urls = append(urls, fmt.Sprint("http://", addr))
	}
	home := s.t.TempDir()
	must(s.t, os.WriteFile(filepath.Join(home, "nginx.conf"), []byte(text+"}"), 0o600))
	s.spawn(home, "nginx", "-p", home, "-c", "nginx.conf", "-e", "stderr")
	s.await(func() []string {
		conn, err := net.Dial("tcp", fmt.Sprint(addrs[1]))
		if err != nil {
			return []string{"nginx"}
		}
		must(s.t, conn.Close())
		return nil
	})
	return urls
}

var intervals = regexp.MustCompile(`intervali\d+e`)

// relay takes a request on from the client's address, and brings its reply back. It changes only the
// intervals, so that a script takes a minute whatever the cluster's are.
func (t tap) relay(request *http.Request) (fate, location string, body []byte) {
	from, target, q := netip.MustParseAddrPort(request.RemoteAddr).Addr(), t.node+request.RequestURI, request.URL.Query()
	if t.behindNAT {
		from = t.member.addr.Addr()
	}
	t.mu.Lock()
	fate = t.drawFate(cmp.Or(q.Get("event"), "-"))
	t.mu.Unlock()
	if fate == held {
		t.hold(request)
		fate = answered
	}
	status, body := 0, []byte(tryAgain)
	if fate != lost && fate != shed {
		status, location, body = t.get(&http.Client{
			Transport: transportFrom(from), CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		}, cmp.Or(t.host, request.Host), target)
	}
	t.note(t.url, from, q.Get("peer_id")[16:], q.Get("event"), q.Get("uploaded"), q.Get("downloaded"), q.Get("left"),
		"id:", q.Has("trackerid"), "ticket:", q.Has("ticket"), fate, status, fmt.Sprintf("%.24q", body))
	t.mu.Lock()
	var replayed []string
	if status != 0 {
		t.sent = append(t.sent, target)
		replayed = []string{target, t.sent[rand.IntN(len(t.sent))]}
	}
	switch {
	case status == http.StatusFound:
		t.redirects++
	case status == http.StatusOK && fate == answered:
		t.requests, t.heard = t.requests+1, t.heard+1
	case status == http.StatusServiceUnavailable:
		t.requests, fate = t.requests+1, shed
	case status == http.StatusOK, status == 0:
		t.requests++
	default:
		t.t.Errorf("the node answered %d: %q", status, body)
	}
	t.mu.Unlock()
	t.scan(replayed...)
	return fate, location, intervals.ReplaceAll(body, fmt.Appendf(nil, "intervali%de", recordedInterval/time.Second))
}

// scan has any scanner replay some requests.
func (r *recording) scan(targets ...string) {
	for i := 0; i < len(targets) && r.passage.scanner.IsValid(); i++ {
		r.get(&http.Client{Transport: transportFrom(r.passage.scanner)}, "", targets[i])
	}
}

func (r *recording) get(client *http.Client, host, target string) (status int, location string, body []byte) {
	request, err := http.NewRequestWithContext(r.member.site.t.Context(), http.MethodGet, target, nil)
	if err != nil {
		return http.StatusBadRequest, "", nil
	}
	request.Host = host
	response, err := client.Do(request)
	if err != nil {
		return http.StatusBadGateway, "", nil
	}
	defer response.Body.Close()
	body, _ = io.ReadAll(response.Body) // the client gets what there is
	return response.StatusCode, response.Header.Get("Location"), body
}
