package api_test

import (
	"encoding/base64"
	"maps"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/backup/continuous"
	"github.com/lanternhold/lanternhold/internal/cluster"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// emptyLogs is a node whose shards have their leaders.
type emptyLogs struct {
	api.Followed
	leaseEnded atomic.Bool
	heardEpoch atomic.Uint64
}

func (e *emptyLogs) HearBackup(request *cluster.LogRequest) { e.heardEpoch.Store(request.Epoch) }

func (*emptyLogs) Logs(*cluster.LogRequest) (*cluster.Logs, error) { return new(cluster.Logs), nil }
func (e *emptyLogs) TrustsDirectoryForLogs() bool                  { return !e.leaseEnded.Load() }

func logsRoute(storedMs int64) string {
	return "GET /v1/backup/log?after=" + base64.RawURLEncoding.EncodeToString(codec.Encode(&cluster.LogRequest{StoredMs: storedMs}))
}

func TestAFollowerIsServedWithoutTheDirectoryOnlyUntilTheLeaseEnds(t *testing.T) {
	s, node := start(t), new(emptyLogs)
	s.Service.Followers = api.NewFollowers(node)
	s.CutOff.Store(true)
	s.want(logsRoute(0), "", http.StatusOK, "")
	s.wantAs("unknown", logsRoute(0), "", http.StatusServiceUnavailable, "")
	node.leaseEnded.Store(true)
	s.want(logsRoute(0), "", http.StatusServiceUnavailable, "")
	s.CutOff.Store(false)
	s.want(logsRoute(0), "", http.StatusOK, "")
}

func TestAKnownFollowersPositionsAreHeardWithoutAQuorum(t *testing.T) {
	s, node := start(t), new(emptyLogs)
	s.Service.Followers = api.NewFollowers(node)
	s.CutOff.Store(true)
	node.leaseEnded.Store(true)
	s.want(logsRoute(0)+"&epoch=a1", "", http.StatusServiceUnavailable, "")
	s.wantAs("unknown", logsRoute(0)+"&epoch=b2", "", http.StatusServiceUnavailable, "")
	if got := node.heardEpoch.Load(); got != 0xa1 {
		t.Errorf("the last epoch that was heard is %x", got)
	}
}

func TestEachPlaceOfABackupHasItsOwnLag(t *testing.T) {
	s := start(t)
	followers, nowMs := api.NewFollowers(new(emptyLogs)), s.Engine.NowMs()
	s.Service.Followers = followers
	for _, route := range []string{logsRoute(5) + "&place=a", logsRoute(7) + "&place=b", logsRoute(0) + "&place=a", logsRoute(0) + "&place=new", logsRoute(9)} {
		s.want(route, "", http.StatusOK, "")
	}
	if got := followers.BehindSinceMs(nowMs); !maps.Equal(got, map[string]int64{"a": 5, "b": 7, "new": nowMs}) {
		t.Errorf("the alert gets %v", got)
	}
	if got := followers.StoredMs(nowMs); !maps.Equal(got, map[string]int64{"a": 5, "b": 7, "new": 0}) || len(followers.StoredMs(nowMs+2*model.DayMs)) > 0 {
		t.Errorf("got %v", got)
	}
}

// farLogs is a node whose entries take long to come from other nodes.
type farLogs struct{ emptyLogs }

func (*farLogs) Logs(request *cluster.LogRequest) (*cluster.Logs, error) {
	for range 100 {
		if time.Sleep(200 * time.Millisecond); request.Arriving != nil {
			if err := request.Arriving(); err != nil {
				return nil, err
			}
		}
	}
	return &cluster.Logs{ClosedMs: 7}, nil
}

// flushTimes notes the longest time between two flushes.
type flushTimes struct {
	http.ResponseWriter
	last    time.Time
	silence time.Duration
}

func (f *flushTimes) Flush() { f.silence, f.last = max(f.silence, time.Since(f.last)), time.Now() }

func TestAFollowerHearsFromItsNodeWhileEntriesArriveThere(t *testing.T) {
	s := start(t)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		reply := httptest.NewRecorder()
		synctest.Test(t, func(t *testing.T) {
			s.Service.Followers = api.NewFollowers(new(farLogs))
			timed := &flushTimes{ResponseWriter: reply, last: time.Now()}
			if s.Service.Server(http.NotFoundHandler()).Handler.ServeHTTP(timed, r.WithContext(t.Context())); timed.silence > 2*time.Second {
				t.Errorf("the node was silent for %v", timed.silence)
			}
		})
		_, _ = reply.Body.WriteTo(w)
	}))
	defer server.Close()
	node, err := client.New([]string{server.URL}, apitest.Token)
	if err != nil {
		t.Fatal(err)
	}
	defer node.Close()
	if logs, err := (&continuous.API{Client: node}).Logs(t.Context(), &cluster.LogRequest{Padded: true}); err != nil || logs.ClosedMs != 7 {
		t.Errorf("the follower gets %+v: %v", logs, err)
	}
}
