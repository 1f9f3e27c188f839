package api_test

import (
	"fmt"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/trace"
)

// queryHook is a cluster whose queries pass a test first.
type queryHook struct {
	api.Cluster
	before func(fsm.Group) error
}

func (h queryHook) Query(group fsm.Group, query []byte) ([]byte, error) {
	if err := h.before(group); err != nil {
		return nil, err
	}
	return h.Cluster.Query(group, query)
}

// hooked returns the site as another node serves it.
func (s site) hooked(before func(fsm.Group) error) func(token, route, body string) (int, string) {
	config := s.Service.Config
	config.Cluster = queryHook{config.Cluster, before}
	handler := api.New(config).Server(config.Metrics).Handler
	return func(token, route, body string) (int, string) {
		method, path, _ := strings.Cut(route, " ")
		request, reply := httptest.NewRequest(method, path, strings.NewReader(body)), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+token)
		handler.ServeHTTP(reply, request)
		return reply.Code, reply.Body.String()
	}
}

func TestAShardThatIsAwayHoldsUpNoOthersTasks(t *testing.T) {
	s := start(t)
	token, body := s.addHost(), poll("203.0.113.1", model.HostStatus{Process: "a"})
	s.wantAs(token, "POST /v1/witness/tasks", body, 200, "")
	s.assignHost(7, model.AuditWatch, 0)
	away := fsm.NewGroup(fsm.KindTorrent, (s.Service.Layout.TorrentGroup(hash).Index()+1)%s.Service.Layout().TorrentShards)
	behaviour := make(chan func() error, 1)
	send := s.hooked(func(group fsm.Group) error {
		if group != away {
			return nil
		}
		return (<-behaviour)()
	})
	for i, step := range []struct {
		act     func() error
		leftOut bool
	}{
		{func() error { time.Sleep(1500 * time.Millisecond); return nil }, false},
		{func() error { return fsm.ErrUnavailable }, true},
		{func() error { <-t.Context().Done(); return fsm.ErrUnavailable }, true},
	} {
		behaviour <- step.act
		status, reply := send(token, tasksRoute, body)
		if status != 200 || !strings.Contains(reply, `"id":7`) || strings.Contains(reply, fmt.Sprintf(`"unanswered_shards":[%d]`, away.Index())) != step.leftOut {
			t.Errorf("poll %d: %d %s", i+1, status, reply)
		}
	}
	if status, _ := s.hooked(func(fsm.Group) error { return fsm.ErrUnavailable })(token, "POST /v1/witness/tasks", body); status != 503 {
		t.Errorf("with no shard: %d", status)
	}
}

func TestANodeReadsATorrentFileOnceForAllWitnesses(t *testing.T) {
	s := start(t)
	var reads atomic.Int32
	token, send := s.addHost(), s.hooked(func(fsm.Group) error {
		reads.Add(1)
		return nil
	})
	for range 10 {
		if status, reply := send(token, "GET /v1/witness/torrents/"+hash.String(), ""); status != 200 || reply != info {
			t.Fatalf("%d %s", status, reply)
		}
	}
	if reads.Load() != 1 {
		t.Errorf("the directory was asked %d times", reads.Load())
	}
}

func TestAReportWithTooManyEntriesIsRefused(t *testing.T) {
	s := start(t)
	token, entry := s.addHost(), fmt.Sprintf(`{"ip":"192.0.2.1","peer_id":"%040d","received":0}`, 1)
	for entries, status := range map[int]int{10_000: 200, 10_001: 400} {
		s.wantAs(token, "POST /v1/witness/events", fmt.Sprintf(`{"type":"witness_report","witness":"w","info_hash":"%s","seq":1,"from":%d,"to":%[2]d,"peers":[%s]}`,
			hash, s.Engine.NowMs(), strings.Repeat(entry+",", entries-1)+entry), status, "")
	}
}

func TestNoOutageRunsALeaseOut(t *testing.T) {
	s := start(t)
	token, leaseMs := s.addHost(), directory.LeaseMs(new(s.Engine.Directory().Policy()))
	holder, spare := poll("198.51.100.1", model.HostStatus{Process: "a"}), poll("198.51.100.2", model.HostStatus{Process: "b"})
	s.wantAs(token, tasksRoute, holder, 200, "")
	outage := model.Period{FromMs: s.Engine.NowMs(), ToMs: s.Engine.NowMs() + 10*leaseMs}
	if err := s.Engine.Feed(&trace.Line{Type: trace.TypeOutage, AtMs: outage.ToMs, Outage: outage}); err != nil {
		t.Fatal(err)
	}
	s.wantAs(token, tasksRoute, spare, 409, leaseIsNotYours)
	s.pass(leaseMs)
	s.wantAs(token, tasksRoute, spare, 409, leaseIsNotYours)
	s.pass(1)
	s.wantAs(token, tasksRoute, spare, 200, "")
}
