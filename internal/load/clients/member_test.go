//go:build debian && linux

package clients

import (
	"cmp"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/core/canary"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/load/swarm"
)

// member is an account that runs a real client behind a relay, which notes what
// the client announces.
type member struct {
	program
	site *site
	id   model.MemberID
	addr netip.AddrPort
	dir  string
	// proxy, if set, is the endpoint that its announces give in place of addr.
	proxy     netip.AddrPort
	relayURL  string
	uplinkKiB int64
	// factor multiplies the upload in its announces, as a rewriting proxy does.
	factor int64
	// outside, if set, returns what an announce adds for peers that the tracker never sees.
	outside func(announce *url.URL, uploaded int64) int64
	// hides, if set, rewrites the query of each announce.
	hides      func(query string) string
	lastHidden canary.Case

	mu sync.Mutex
	// announced is the highest acknowledged upload for each info hash and peer id.
	announced map[[2]string]int64
	// rises has, for each torrent, what every acknowledged announce added to that.
	rises map[model.InfoHash][]int64
}

// ports numbers the members of all sites, whose clients' control ports share one address.
var ports atomic.Uint32

func (s *site) enrol(p program) *member {
	m := &member{
		program: p, site: s, id: model.MemberID(len(s.members) + 1), addr: netip.AddrPortFrom(newHost(s.t), uint16(20_000+ports.Add(1))),
		dir: s.t.TempDir(), uplinkKiB: 4096, factor: 1, announced: map[[2]string]int64{}, rises: map[model.InfoHash][]int64{},
	}
	s.members = append(s.members, m)
	must(s.t, swarm.Register(s.t.Context(), s.api, &swarm.Plan{Members: []*swarm.Member{{ID: m.id}}}, s.venue))
	_, err := s.api.ConfirmAddresses(s.t.Context(), []client.MemberAddress{{Member: m.id, IP: m.addr.Addr()}})
	if client.StatusOf(err) != http.StatusConflict { // as it is below level 4
		must(s.t, err)
	}
	for _, name := range []string{"watch", "data", "state"} {
		must(s.t, os.Mkdir(m.path(name), 0o700))
	}
	m.startRelay()
	return m
}

func (m *member) path(names ...string) string { return filepath.Join(m.dir, filepath.Join(names...)) }

var uploadedParameter, portParameter = regexp.MustCompile(`\buploaded=\d+`), regexp.MustCompile(`\bport=\d+`)

// startRelay passes announces on byte for byte, from the member's own address.
func (m *member) startRelay() {
	t, nodes := m.site.t, m.site.cluster.Nodes
	node, err := url.Parse(nodes[int(m.id)%len(nodes)].AnnounceURL)
	must(t, err)
	uploaded := func(u *url.URL) int64 {
		value, _ := strconv.ParseInt(u.Query().Get("uploaded"), 10, 64) // a scrape has none
		return value
	}
	relay := httptest.NewUnstartedServer(&httputil.ReverseProxy{
		Transport: &http.Transport{DialContext: func(ctx context.Context, network, to string) (net.Conn, error) {
			from := &net.TCPAddr{IP: cmp.Or(m.proxy, m.addr).Addr().AsSlice()}
			return (&net.Dialer{LocalAddr: from}).DialContext(ctx, network, to)
		}},
		Rewrite: func(r *httputil.ProxyRequest) {
			r.SetURL(node)
			// A real member would put a new passkey into its torrents.
			passkey := m.site.venue.Passkey(m.id)
			r.Out.URL.Path = "/" + string(passkey[:]) + "/" + path.Base(r.In.URL.Path)
			claimed := m.factor * uploaded(r.In.URL)
			if m.outside != nil {
				claimed += m.outside(r.In.URL, uploaded(r.In.URL))
			}
			r.Out.URL.RawQuery = uploadedParameter.ReplaceAllString(r.In.URL.RawQuery, "uploaded="+strconv.FormatInt(claimed, 10))
			if m.hides != nil {
				r.Out.URL.RawQuery = m.hides(r.Out.URL.RawQuery)
			}
			if m.proxy.IsValid() {
				r.Out.URL.RawQuery = portParameter.ReplaceAllString(r.Out.URL.RawQuery, "port="+strconv.Itoa(int(m.proxy.Port())))
			}
		},
		ModifyResponse: func(r *http.Response) error {
			if u := r.Request.URL; r.StatusCode == http.StatusOK {
				m.mu.Lock()
				defer m.mu.Unlock()
				peer := [2]string{u.Query().Get("info_hash"), u.Query().Get("peer_id")}
				var hash model.InfoHash
				copy(hash[:], peer[0])
				m.rises[hash] = append(m.rises[hash], max(0, uploaded(u)-m.announced[peer]))
				m.announced[peer] = max(m.announced[peer], uploaded(u))
			}
			return nil
		},
	})
	must(t, relay.Listener.Close())
	relay.Listener, err = net.Listen("tcp", node.Hostname()+":0")
	must(t, err)
	relay.Start()
	t.Cleanup(relay.Close)
	m.relayURL = relay.URL
}

func (m *member) announcedTotal() (total int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, uploaded := range m.announced {
		total += uploaded
	}
	return total
}

func (m *member) leech(torrents ...*swarm.Content) *member {
	passkey := m.site.venue.Passkey(m.id)
	for _, content := range torrents {
		must(m.site.t, os.WriteFile(m.path("watch", content.Name()+".torrent"), content.File(m.relayURL+"/"+string(passkey[:])+"/announce"), 0o600))
	}
	return m
}

func (m *member) seed(torrents ...*swarm.Content) *member {
	for _, content := range torrents {
		must(m.site.t, os.WriteFile(m.path("data", content.Name()), bytesOf(m.site.t, content), 0o600))
	}
	return m.leech(torrents...)
}

func (m *member) start() *member {
	m.site.spawn(m.dir, m.command(m.site.t, m)...)
	return m
}

// audit has staff order audits of the member.
func (m *member) audit() {
	_, err := api.OrderAudit.Call(m.site.t.Context(), m.site.api, &api.AuditOrder{MemberRef: api.MemberRef{ID: m.id}})
	must(m.site.t, err)
}

func bytesOf(t *testing.T, content *swarm.Content) []byte {
	data, err := io.ReadAll(io.NewSectionReader(content, 0, content.Size))
	must(t, err)
	return data
}
