//go:build debian

package endtoend_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/freeport"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
	"github.com/lanternhold/lanternhold/internal/offline/backtest"
)

// edit copies a file, replacing each old text with the new one after it.
func edit(t *testing.T, from, to string, oldAndNew ...string) {
	t.Helper()
	text, err := os.ReadFile(from)
	if err == nil {
		err = os.WriteFile(to, []byte(strings.NewReplacer(oldAndNew...).Replace(string(text))), 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
}

// startNginx runs the shipped mirror configuration in front of oldTracker.
func startNginx(t *testing.T, dir string, oldTracker *httptest.Server, s *site) (url string) {
	t.Helper()
	free, err := freeport.Addrs("127.0.0.1", 1)
	if err != nil {
		t.Fatal(err)
	}
	listen := free[0]
	addresses := []string{"127.0.0.1:34000", oldTracker.Listener.Addr().String(), "listen 2710", "listen " + listen}
	for i, node := range s.Nodes {
		addresses = append(addresses, fmt.Sprintf("10.0.0.%d:7001", i+1), strings.TrimPrefix(node.AnnounceURL, "http://"))
	}
	edit(t, "../../deploy/nginx-mirror.conf", filepath.Join(dir, "mirror.conf"), addresses...)
	text := "daemon off; master_process off; pid nginx.pid; events {} http { access_log access.log; include mirror.conf; }"
	if err := os.WriteFile(filepath.Join(dir, "nginx.conf"), []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	background(t, "/usr/sbin/nginx", "-p", dir, "-e", "stderr", "-c", "nginx.conf")
	return "http://" + listen
}

func TestTrialBehindNginx(t *testing.T) {
	t.Parallel()
	const total = 5 << 20
	cluster := localtest.Start(t, local.Options{Cluster: quick})
	for i, node := range cluster.Nodes {
		file := node.Command[len(node.Command)-1]
		edit(t, file, file, "trusted_proxies = []", `trusted_proxies = ["127.0.0.1/32"]`)
		cluster.KillNode(i)
		if err := cluster.StartNode(i); err != nil {
			t.Fatal(err)
		}
	}
	if err := cluster.AwaitReplicated(t.Context()); err != nil {
		t.Fatal(err)
	}
	s := newSite(t, &cluster.Description)
	s.register(2, id20(1))
	oldTracker := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, "d8:intervali1800e5:peers0:e")
	}))
	defer oldTracker.Close()
	dir := t.TempDir()
	members := &site{t: t, Description: &local.Description{Nodes: []local.Node{{AnnounceURL: startNginx(t, dir, oldTracker, s)}}}}
	members.trade(0, "started")
	members.trade(total, "")

	s.awaitMember(1, func(m api.Member) bool { return m.Claimed == total && m.Credited == total })
	t.Run("access log", func(t *testing.T) {
		declarations, trace := filepath.Join(dir, "site.jsonl"), filepath.Join(dir, "trace.jsonl.gz")
		if err := os.WriteFile(declarations, declare(2, id20(1)), 0o600); err != nil {
			t.Fatal(err)
		}
		run(t, "access-log", "--site", declarations, "--out", trace, filepath.Join(dir, "access.log"))
		var seeder backtest.Result
		if err := json.NewDecoder(strings.NewReader(run(t, "backtest", trace, "--json"))).Decode(&seeder); err != nil {
			t.Fatal(err)
		}
		if seeder.Claimed != total || seeder.Credited != total {
			t.Errorf("the seeder ends with %+v", seeder)
		}
	})
}

func TestTheMirrorOutlastsRefusals(t *testing.T) {
	t.Parallel()
	const requests, refuseEvery = 200, 20
	var arrived atomic.Int64
	standIn := func(counts bool) *httptest.Server {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case counts && r.URL.Path == "/refused":
				w.WriteHeader(http.StatusServiceUnavailable)
			case counts && r.Header.Get("X-Forwarded-For") == "192.0.2.1, 127.0.0.1":
				arrived.Add(1)
			}
		}))
		t.Cleanup(server.Close)
		return server
	}
	nodes := new(local.Description)
	for range 3 {
		nodes.Nodes = append(nodes.Nodes, local.Node{AnnounceURL: standIn(true).URL})
	}
	url := startNginx(t, t.TempDir(), standIn(false), &site{Description: nodes})
	for i := range requests {
		path := "/announce"
		if i%refuseEvery == 0 {
			path = "/refused"
		}
		eventually(t, func() error {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, url+path, nil)
			request.Header.Set("X-Forwarded-For", "192.0.2.1") // as a CDN does
			response, err := http.DefaultClient.Do(request)
			if err != nil {
				return err
			}
			return response.Body.Close()
		})
	}
	eventually(t, func() error {
		if got := arrived.Load(); got != requests-requests/refuseEvery {
			return fmt.Errorf("%d announces arrived", got)
		}
		return nil
	})
}
