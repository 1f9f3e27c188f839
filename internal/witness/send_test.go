package witness_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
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

func TestAShardThatIsAwayHoldsUpNoOthersEventsAndEndsNoTrial(t *testing.T) {
	t.Parallel()
	c, layout := newCluster(t), fsm.Layout{TorrentShards: 12}
	away, sound := &swarm.Content{Seed: 42, Size: mebibyte}, &swarm.Content{Seed: 43, Size: mebibyte}
	awayShard := layout.TorrentGroup(away.Torrent().InfoHash)
	if awayShard == layout.TorrentGroup(sound.Torrent().InfoHash) {
		t.Fatal("the torrents share a shard")
	}
	refused := false
	c.shards, c.answer = layout.TorrentShards, func(batch []model.WitnessEvent) int {
		if slices.ContainsFunc(batch, func(e model.WitnessEvent) bool { return layout.TorrentGroup(e.InfoHash) == awayShard }) {
			refused = true
			return http.StatusServiceUnavailable
		}
		return http.StatusOK
	}
	start(t, c.config())
	listener, addr := listen(t, swarm.Loopback(1))
	trial, watch := c.assign(model.AuditTrial, away, 64, time.Hour, addr), c.assign(model.AuditWatch, away, 1, 3*time.Second)
	member := answer(t, listener, away)
	c.await("an event for that shard", func() bool { return refused })
	c.with(func() { c.tasks, c.unanswered = []model.Task{{}, {}}, []int{awayShard.Index()} })

	c.finished(c.assign(model.AuditWatch, sound, 1, 3*time.Second))
	member.takeRequest()
	c.with(func() { c.answer = nil })
	if session, reports := c.finished(watch), c.awaitTrial(trial, true); session.joins != 1 || !reports[0].Requested {
		t.Errorf("once the shard is back it has %+v and %+v", session, reports)
	}
}
