package api_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/longtest"
	"github.com/lanternhold/lanternhold/internal/offline/backtest"
)

func handlerOf(node *api.Service) http.Handler { return node.Server(http.NotFoundHandler()).Handler }

// watched is a cluster that runs a hook after each query of a torrent shard.
type watched struct {
	api.Cluster
	after func()
}

func (c watched) Query(group fsm.Group, query []byte) ([]byte, error) {
	if group.Kind() == fsm.KindTorrent {
		defer c.after()
	}
	return c.Cluster.Query(group, query)
}

func (s site) watchedNode(after func()) http.Handler {
	config := s.Service.Config
	config.Cluster = watched{config.Cluster, after}
	return handlerOf(api.New(config))
}

const crowd = 2*torrent.PeersPageMax + 1000

var crowdsPeers = write{route: "GET /v1/torrents/" + hash.String() + "/peers"}

// startCrowded lists one peer each of the members from 1 to crowd.
func startCrowded(t *testing.T) site {
	s := start(t)
	var lines strings.Builder
	for id := 1; id <= crowd; id++ {
		fmt.Fprintf(&lines, `%s{"type":"peer","member":%d,"info_hash":"%s","peer_id":"%040[2]d","ip":"192.0.2.9","port":%[2]d,"uploaded":0,"downloaded":0,"left":0}`+"\n", memberLine(id), id, hash)
	}
	s.want("POST /v1/import", lines.String(), 200, "")
	return s
}

func TestAPeerListHasEachSteadyPeerOnce(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	s, gone := startCrowded(t), model.MemberID(0)
	// Between two pages 600 peers leave from the start of the swarm, and the rest move up.
	got := crowdsPeers.sendTo(s.watchedNode(func() {
		for range 600 {
			gone++
			if _, err := torrent.EraseMember.Call(s.Engine.Caller(), backtest.Layout.TorrentGroup(hash), &gone); err != nil {
				t.Error(err)
			}
		}
	}))
	var list api.PeerList
	if err := json.Unmarshal([]byte(got.body), &list); err != nil {
		t.Fatal(err)
	}
	times := map[model.MemberID]int{}
	for _, peer := range list.Peers {
		times[peer.Member]++
	}
	for id := gone + 1; id <= crowd; id++ {
		if times[id] != 1 {
			t.Fatalf("member %d is listed %d times", id, times[id])
		}
	}
}

func TestFewLargeListsAreMadeAtOnce(t *testing.T) {
	s := startCrowded(t)
	synctest.Test(t, func(t *testing.T) {
		node, statuses := s.watchedNode(func() { time.Sleep(5 * time.Second) }), make(chan int)
		const requests = 40
		for range requests {
			go func() { statuses <- crowdsPeers.sendTo(node).status }()
		}
		synctest.Wait()
		if got := (write{route: "GET /v1/feed"}).sendTo(node); got.status != http.StatusOK {
			t.Errorf("the feed is crowded out: %+v", got)
		}
		counts := map[int]int{}
		for range requests {
			counts[<-statuses]++
		}
		if counts[http.StatusOK] != 2 || counts[http.StatusServiceUnavailable] != requests-2 || crowdsPeers.sendTo(node).status != http.StatusOK {
			t.Errorf("got %v", counts)
		}
	})
}

func TestAReadStopsWhenItsClientLeavesAndNotWhenItHalfCloses(t *testing.T) {
	s := startCrowded(t)
	for closesAfter, want := range map[time.Duration]int32{time.Second: 1, time.Millisecond: 3} {
		synctest.Test(t, func(t *testing.T) {
			ctx, closed := context.WithTimeout(t.Context(), closesAfter)
			defer closed()
			var pages atomic.Int32
			node := s.watchedNode(func() { pages.Add(1); time.Sleep(2 * time.Second) })
			request := httptest.NewRequestWithContext(ctx, http.MethodGet, strings.TrimPrefix(crowdsPeers.route, "GET "), nil)
			request.Header.Set("Authorization", "Bearer "+apitest.Token)
			node.ServeHTTP(httptest.NewRecorder(), request)
			if pages.Load() != want {
				t.Errorf("with a close after %v, %d pages were read", closesAfter, pages.Load())
			}
		})
	}
}
