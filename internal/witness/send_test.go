package witness_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/load/swarm"
)

// behindProxy returns the URL of a proxy before the cluster. It passes on what intercept does not answer.
func behindProxy(t *testing.T, c *cluster, intercept func(http.ResponseWriter, *http.Request) bool) string {
	target, err := url.Parse(c.url)
	if err != nil {
		t.Fatal(err)
	}
	forward := httputil.NewSingleHostReverseProxy(target)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !intercept(w, r) {
			forward.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(proxy.Close)
	return proxy.URL
}

func TestOnlyTheClustersRefusalOfAnEventDropsIt(t *testing.T) {
	t.Parallel()
	for name, answer := range map[string]struct {
		status int
		body   string
	}{
		"a port that serves TLS":    {http.StatusBadRequest, "Client sent an HTTP request to an HTTPS server.\n"},
		"a body that was cut short": {http.StatusBadRequest, `{"error":"body: was cut short"}`},
		"a proxy's conflict":        {http.StatusConflict, "<html>"},
		"a proxy's limit":           {http.StatusRequestEntityTooLarge, "<html>"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, content := newCluster(t), &swarm.Content{Seed: 40, Size: mebibyte}
			var answered atomic.Int32
			config := c.config()
			config.APIURLs = []string{behindProxy(t, c, func(w http.ResponseWriter, r *http.Request) bool {
				if r.URL.Path != "/v1/witness/events" || answered.Add(1) > 3 {
					return false
				}
				w.WriteHeader(answer.status)
				_, _ = io.WriteString(w, answer.body)
				return true
			})}
			start(t, config)
			task := c.assign(model.AuditWatch, content, 1, 4*time.Second)
			if session := c.finished(task); session.joins != 1 {
				t.Errorf("the cluster has %+v", session)
			}
		})
	}
}

func TestAProxysRefusalEndsNeitherTheProcessNorItsTasks(t *testing.T) {
	t.Parallel()
	c, content := newCluster(t), &swarm.Content{Seed: 41, Size: mebibyte}
	config := c.config()
	for _, status := range []int{http.StatusBadRequest, http.StatusUnauthorized, http.StatusForbidden, http.StatusConflict} {
		config.APIURLs = append(config.APIURLs, behindProxy(t, c, func(w http.ResponseWriter, _ *http.Request) bool {
			w.WriteHeader(status)
			return true
		}))
	}
	start(t, config)
	task := c.assign(model.AuditServing, content, content.Size, time.Minute, seed(t, content, content).addr)
	if session := c.finished(task); session.joins != 1 || session.peers[task.Dial[0]].Received != content.Size {
		t.Errorf("the cluster has %+v", session)
	}
}
