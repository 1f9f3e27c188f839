package endtoend_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
)

// behindAProxy starts nodes that take the test for their proxy.
func behindAProxy(t *testing.T, nodes int) *site {
	dir := t.TempDir()
	localtest.Start(t, local.Options{Dir: dir, Cluster: quick, Nodes: nodes}).Stop()
	for i := range nodes {
		file := filepath.Join(dir, fmt.Sprint("node-", i+1), "node.toml")
		text, err := os.ReadFile(file)
		must(t, err)
		must(t, os.WriteFile(file, []byte(strings.Replace(string(text), "trusted_proxies = []", "trusted_proxies = ['127.0.0.1']", 1)), 0o600))
	}
	return newSite(t, &localtest.Start(t, local.Options{Dir: dir}).Description)
}

// announceBehindProxy fails unless a node answers with the given status. The header names the client, unless it is Accept.
func (s *site) announceBehindProxy(node int, p peer, header string, want int) error {
	response, body, err := s.ask(http.MethodGet, s.Nodes[node].AnnounceURL+p.target(), "", http.Header{header: {"192.0.2.1"}})
	if response.StatusCode == 0 {
		return err
	}
	if response.StatusCode != want {
		return fmt.Errorf("member %d got %d %q, and not %d", p.member, response.StatusCode, body, want)
	}
	return nil
}

func TestOneNamelessMemberAtOneNodeStopsAForgerAtAll(t *testing.T) {
	t.Parallel()
	s := behindAProxy(t, 3)
	s.register(2, id20(1))
	honest, forger := peer{member: 1, hash: id20(1)}, peer{member: 2, hash: id20(1)}
	for node := range s.Nodes {
		eventually(t, func() error { return s.announceBehindProxy(node, honest, "X-Forwarded-For", http.StatusOK) })
	}
	must(t, s.announceBehindProxy(0, honest, "Accept", http.StatusBadRequest))
	for node := range s.Nodes {
		must(t, s.announceBehindProxy(node, forger, "X-Forwarded-For", http.StatusServiceUnavailable))
	}
	for node := range s.Nodes { // the proxy is mended
		eventually(t, func() error { return s.announceBehindProxy(node, honest, "X-Forwarded-For", http.StatusOK) })
		eventually(t, func() error { return s.announceBehindProxy(node, forger, "X-Forwarded-For", http.StatusOK) })
	}
}

func TestAClientOfASilentProxyCannotChooseItsAddress(t *testing.T) {
	t.Parallel()
	s := behindAProxy(t, 1)
	s.register(3, id20(1))
	expect := func(p peer, header string, want int) error { return s.announceBehindProxy(0, p, header, want) }
	forger := peer{member: 3, hash: id20(1)}
	eventually(t, func() error { return expect(forger, "X-Forwarded-For", http.StatusOK) })
	must(t, expect(peer{member: 1, hash: id20(1)}, "Accept", http.StatusBadRequest))
	must(t, expect(peer{member: 2, hash: id20(1)}, "Accept", http.StatusBadRequest))
	for range 5 {
		must(t, expect(forger, "X-Forwarded-For", http.StatusServiceUnavailable))
	}
	eventually(t, func() error { return expect(peer{member: 1, hash: id20(1)}, "X-Forwarded-For", http.StatusOK) })
}

func TestAListedProxyThatNamesNoClientIsRefused(t *testing.T) {
	t.Parallel()
	s := behindAProxy(t, 1)
	s.register(1, id20(1))
	for header, want := range map[string]int{"X-Real-IP": http.StatusBadRequest, "Accept": http.StatusBadRequest, "X-Forwarded-For": http.StatusOK} {
		eventually(t, func() error {
			response, body, err := s.ask(http.MethodGet, s.Nodes[0].AnnounceURL+peer{member: 1, hash: id20(1)}.target(), "", http.Header{header: {"192.0.2.1"}})
			if err == nil && response.StatusCode != want {
				t.Errorf("with %s, got %d %q", header, response.StatusCode, body)
			}
			return err
		})
	}
}
