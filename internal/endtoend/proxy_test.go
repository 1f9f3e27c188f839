package endtoend_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
)

func TestAListedProxyThatNamesNoClientIsRefused(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	localtest.Start(t, local.Options{Dir: dir, Cluster: quick, Nodes: 1}).Stop()
	file := filepath.Join(dir, "node-1", "node.toml")
	text, err := os.ReadFile(file)
	must(t, err)
	must(t, os.WriteFile(file, []byte(strings.Replace(string(text), "trusted_proxies = []", "trusted_proxies = ['127.0.0.1']", 1)), 0o600))
	s := newSite(t, &localtest.Start(t, local.Options{Dir: dir}).Description)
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
