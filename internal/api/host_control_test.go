package api_test

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

const controlRoute = "PATCH /v1/witness-machines/1"

func (s site) wantHostState(want string) {
	s.Helper()
	if got := s.host().State; got != want {
		s.Errorf("the machine is %s, not %s", got, want)
	}
}

func TestAMachineThatGetsNoNewTasksKeepsThoseThatItHas(t *testing.T) {
	for state, change := range map[string]string{"paused": `{"mode":"pause"}`, "draining": `{"mode":"drain"}`, "capped": `{"month_bytes_max":500}`} {
		s := start(t)
		token, body := s.addHost(), poll("198.51.100.1", model.HostStatus{Process: "a", MonthBytes: 500, MonthBytesMax: 900})
		s.wantAs(token, tasksRoute, body, 200, `"canaries":true`)
		s.assignHost(8, model.AuditWatch, 0)
		s.want(controlRoute, change, 200, "")
		s.want(controlRoute, `{"bytes_per_sec":125000}`, 200, change[1:len(change)-1])
		s.wantHostState(state)
		s.wantAs(token, tasksRoute, body, 200, `"id":8`)
		s.wantAs(token, tasksRoute, body, 200, fmt.Sprintf(`"torrent_shards":%d,"bytes_per_sec":125000}`, len(s.Service.Layout.TorrentGroups()))) // and no canaries
		s.want(controlRoute, `{"mode":"run","month_bytes_max":0}`, 200, "")
		if m := s.host(); m.State != api.HostLive || m.MonthBytesMax != 900 || m.BytesPerSec != 9 {
			t.Errorf("after %s, the list shows %+v", change, m)
		}
	}
}

func TestAMachineIsDrainedOnlyOnceItOwesNothing(t *testing.T) {
	s := start(t)
	token, policy := s.addHost(), s.Engine.Directory().Policy()
	s.want(controlRoute, `{"mode":"drain"}`, 200, "")
	s.pass(directory.LeaseMs(&policy) - 1000)
	s.wantHostState(api.HostDraining)
	fromMs := s.Engine.NowMs()
	s.assignHost(7, model.AuditWatch, 0) // by a round that began before the drain
	s.wantAs(token, "POST /v1/witness/events",
		fmt.Sprintf(`{"type":"witness_join","witness":"w7","assignment":7,"info_hash":"%s","peer_id":"%040d","ip":"198.51.100.1","port":1}`, hash, 7), 200, "")
	s.pass(2000)
	s.wantHostState(api.HostDraining)
	s.wantAs(token, "POST /v1/witness/events",
		fmt.Sprintf(`{"type":"witness_report","witness":"w7","info_hash":"%s","seq":1,"from":%d,"to":%d,"final":true,"peers":[]}`, hash, fromMs, s.Engine.NowMs()), 200, "")
	s.wantHostState(api.HostDrained)
}

func TestBadControlsAreRefused(t *testing.T) {
	s := start(t)
	s.want(controlRoute, `{"mode":"pause"}`, 404, "unknown")
	s.addHost()
	for body, cause := range map[string]string{
		`{}`: "give a mode", `{"mode":""}`: "mode", `{"mode":"pause","bytes_per_sec":100}`: "bytes_per_sec", `{"month_bytes_max":-1}`: "month_bytes_max",
	} {
		s.want(controlRoute, body, 400, cause)
	}
	if got := s.host().Control; got != (api.HostControl{Mode: directory.HostRun}) {
		t.Errorf("refused changes have set %+v", got)
	}
	call(s, api.RetireHost, api.HostRef{ID: 1})
	s.want(controlRoute, `{"mode":"run"}`, 409, "retired")
}

func TestMachinesThatShareAnAddressAreNoticed(t *testing.T) {
	s := start(t)
	first, second, body := s.addHost(), s.addHost(), poll("198.51.100.1", model.HostStatus{Process: "a"})
	s.wantAs(first, tasksRoute, body, 200, "")
	s.wantAs(second, tasksRoute, poll("198.51.100.2", model.HostStatus{Process: "a"}), 200, "")
	s.wantProblems()
	s.wantAs(second, tasksRoute, body, 200, "")
	s.wantProblems("shared_address")
	call(s, api.RetireHost, api.HostRef{ID: 2})
	s.wantProblems()
}

func TestAMachineThatMembersSeemToBlockIsNoticed(t *testing.T) {
	work := func(kind model.AuditKind, tasks, reached int64) model.Work {
		return model.Work{{Kind: kind, Tasks: tasks, Reached: reached}}
	}
	usual := work(model.AuditTrial, 1000, 800).Plus(work(model.AuditStorage, 1000, 200)...)
	for name, c := range map[string]struct {
		own, others model.Work
		want        []string
	}{
		"blocked":             {work(model.AuditTrial, 200, 79), usual, []string{"seems_blocked"}},
		"half as good":        {work(model.AuditTrial, 200, 80), usual, nil},
		"too few tasks":       {work(model.AuditTrial, 100, 1), usual, nil},
		"harder tasks":        {work(model.AuditStorage, 1000, 190), usual, nil},
		"too little to go by": {work(model.AuditTrial, 200, 20), work(model.AuditTrial, 5, 5), nil},
	} {
		t.Run(name, func(t *testing.T) {
			s := start(t)
			s.wantAs(s.addHost(), tasksRoute, poll("198.51.100.1", model.HostStatus{Process: "a", Work: c.own}), 200, "")
			s.wantAs(s.addHost(), tasksRoute, poll("198.51.100.2", model.HostStatus{Process: "b", Work: c.others}), 200, "")
			s.wantProblems(c.want...)
		})
	}
}

func TestAMachineIsNotDrainedWhileATaskHasYetToBegin(t *testing.T) {
	for _, kind := range []model.AuditKind{model.AuditServing, model.AuditTrial} {
		t.Run(string(kind), func(t *testing.T) {
			s := start(t)
			s.want("POST /v1/import", memberLine(1), 200, "")
			s.addHost()
			s.want(controlRoute, `{"mode":"drain"}`, 200, "")
			s.pass(2 * apitest.IntervalMs)
			s.wantHostState(api.HostDrained)
			seeds := model.Announce{Member: 1, InfoHash: hash, Addr: netip.MustParseAddrPort("192.0.2.1:1")}
			if _, err := s.Engine.Caller().Propose(s.Service.Layout.TorrentGroup(hash), torrent.AppendAnnounce(nil, &seeds)); err != nil {
				t.Fatal(err)
			}
			nowMs := s.Engine.NowMs()
			task := torrent.Assignments{{
				ID: 7, Kind: kind, InfoHash: hash, Member: 1, Host: 1, Witness: "w", Shown: true, ShownPercent: 100, Number: 1,
				Period: model.Period{FromMs: nowMs, ToMs: nowMs + apitest.IntervalMs}, TakeBytes: model.TrialBytesMin,
			}}
			if held, err := torrent.Assign.Call(s.Engine.Caller(), s.Service.Layout.TorrentGroup(hash), &task); err != nil || len(held) != 1 {
				t.Fatalf("the shard holds %v, error %v", held, err)
			}
			s.wantHostState(api.HostDraining)
		})
	}
}

func TestControlsWaitForFeatureLevel4(t *testing.T) {
	s := site{apitest.StartUnder(t, func(windowMs, intervalMs int64) model.Policy {
		policy := model.DefaultPolicy(windowMs, intervalMs)
		policy.Level = model.Level3
		return policy
	}), t}
	s.addHost()
	s.want(controlRoute, `{"mode":"pause"}`, 409, "feature level 4")
}
