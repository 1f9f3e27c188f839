package api_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

const (
	tasksRoute      = "POST /v1/witness/tasks"
	leaseIsNotYours = "holds the lease"
)

// poll returns the body with which a process at an address asks for tasks.
func poll(addr string, status model.HostStatus) string {
	status.Level, status.Version, status.Addrs = cmp.Or(status.Level, model.LevelMax), "v2", []netip.Addr{netip.MustParseAddr(addr)}
	text, _ := json.Marshal(status)
	return fmt.Sprintf(`{"witnesses":[{"name":"w","addr":"%s:1"}],"bytes_per_sec":9,"want_time":true,"status":%s}`, addr, text)
}

func (s site) addHost() string { return call(s, api.AddHost, api.NewHost{Name: "rack"}).Token }

func (s site) host() api.Host { return call(s, api.ListHosts, api.None{}).Hosts[0] }

func (s site) wantProblems(kinds ...string) {
	s.Helper()
	var got []string
	for _, problem := range s.host().Problems {
		got = append(got, problem.Kind)
	}
	if !slices.Equal(got, kinds) {
		s.Errorf("the problems are %q, not %q", got, kinds)
	}
}

func (s site) pass(ms int64) {
	if err := s.Engine.Advance(s.Engine.NowMs() + ms); err != nil {
		s.Fatal(err)
	}
}

// assignHost gives the first host a task that begins now.
func (s site) assignHost(id uint64, kind model.AuditKind, member model.MemberID) {
	s.Helper()
	nowMs := s.Engine.NowMs()
	task := torrent.Assignments{{
		ID: id, Kind: kind, InfoHash: hash, Member: member, Host: 1, Witness: fmt.Sprint("w", id), Shown: true, ShownPercent: 100,
		Period: model.Period{FromMs: nowMs, ToMs: nowMs + apitest.IntervalMs}, TakeBytes: 1,
	}}
	if held, err := torrent.Assign.Call(s.Engine.Caller(), s.Service.Layout.TorrentGroup(hash), &task); err != nil || len(held) != 1 {
		s.Fatalf("the shard holds %v, error %v", held, err)
	}
}

func TestOneProcessHoldsAHostsLease(t *testing.T) {
	s := start(t)
	token, policy := s.addHost(), s.Engine.Directory().Policy()
	first, twin := poll("198.51.100.1", model.HostStatus{Process: "a"}), poll("198.51.100.2", model.HostStatus{Process: "b"})
	s.wantAs(token, tasksRoute, first, 200, "")
	s.assignHost(7, model.AuditWatch, 0)
	s.wantAs(token, tasksRoute, twin, 409, "at [198.51.100.1], "+leaseIsNotYours)
	s.wantAs(token, tasksRoute, first, 200, `"id":7`)
	s.wantProblems("shared_token")

	s.pass(directory.LeaseMs(&policy) + 1)
	s.wantAs(token, tasksRoute, twin, 200, `"assignments":[]`) // the first may have begun task 7
	s.wantProblems()
	s.wantAs(token, tasksRoute, first, 409, leaseIsNotYours)
	s.wantAs(token, tasksRoute, poll("198.51.100.2", model.HostStatus{Process: "c", Replaces: "b"}), 200, "")
	s.wantAs(token, tasksRoute, twin, 409, leaseIsNotYours)
	if m := s.host(); m.Version != "v2" || fmt.Sprint(m.Addrs) != "[198.51.100.2]" {
		t.Errorf("the list shows %+v", m)
	}
}

func TestAnOldProcessGetsNoNewKindOfTaskAndYieldsToItsUpgrade(t *testing.T) {
	s := start(t)
	token, old := s.addHost(), poll("198.51.100.1", model.HostStatus{Process: "old", Level: model.Level1})
	s.wantAs(token, tasksRoute, old, 200, "")
	s.wantProblems("outdated")
	if m, _ := s.Engine.Directory().Host(1); m.Runs("any later kind") || !m.Runs(model.AuditServing) {
		t.Errorf("the planner would misjudge %+v", m)
	}
	s.assignHost(7, model.AuditProbe, 1)
	s.wantAs(token, tasksRoute, old, 200, `"assignments":[]`)
	s.wantAs(token, tasksRoute, poll("198.51.100.1", model.HostStatus{Process: "a"}), 200, `"kind":"probe"`)
	s.wantProblems()
}

func TestAProcessFromBeforeToursIsOutdatedAndYieldsOnlyToItsSuccessor(t *testing.T) {
	s := start(t)
	token := s.addHost()
	s.wantAs(token, tasksRoute, poll("198.51.100.1", model.HostStatus{Process: "a", Level: model.Level3}), 200, "")
	s.wantProblems("outdated")
	s.wantAs(token, tasksRoute, poll("198.51.100.2", model.HostStatus{Process: "b"}), 409, leaseIsNotYours)
	s.wantAs(token, tasksRoute, poll("198.51.100.1", model.HostStatus{Process: "c", Replaces: "a"}), 200, "")
	s.wantProblems("shared_token")
}

func TestWitnessesAreToldAShorterIntervalBeforeItsDeadlinesHold(t *testing.T) {
	s := start(t)
	token := s.addHost()
	s.want("PATCH /v1/settings", `{"announce_interval_ms":1000}`, 200, fmt.Sprintf(`"interval_ms":%d`, apitest.IntervalMs))
	s.wantAs(token, tasksRoute, poll("198.51.100.1", model.HostStatus{Process: "a"}), 200, `"interval_ms":1000,`)
}

func TestAHostThatReachesNobodyIsNoticed(t *testing.T) {
	s := start(t)
	token := s.addHost()
	s.wantAs(token, tasksRoute, poll("10.0.0.1", model.HostStatus{Process: "a", Failures: model.Failures{Tasks: 20, DialsV6: 50}}), 200, "")
	s.wantProblems("reaches_nobody", "no_ipv6_answers", "private_address")
	s.wantAs(token, tasksRoute, poll("198.51.100.1", model.HostStatus{Process: "a", Failures: model.Failures{Tasks: 3}}), 200, "")
	s.wantProblems()
}

func TestRotatingAndRetiringKeepTheEvidence(t *testing.T) {
	s := start(t)
	request, tokens := poll("198.51.100.1", model.HostStatus{Process: "a"}), []string{s.addHost()}
	for i := range 2 {
		tokens = append(tokens, call(s, api.RotateHostToken, api.HostRef{ID: 1}).Token)
		s.wantAs(tokens[i], tasksRoute, request, 401, "")
		s.wantAs(tokens[i+1], tasksRoute, request, 200, "")
		if !strings.HasSuffix(tokens[i+1], "."+model.SpoolName(directory.HashSecret(tokens[0]))) {
			t.Errorf("token %q does not name the first one's spool", tokens[i+1])
		}
	}
	call(s, api.RetireHost, api.HostRef{ID: 1})
	s.wantAs(tokens[2], tasksRoute, request, 401, "")
	s.want("POST /v1/witness-machines/1/token", "", 409, "retired")
	s.want("POST /v1/witness-machines/2/retirement", "", 404, "unknown")
	if state, revoked := s.host().State, s.Engine.Directory().Policy().RevokedHosts; state != "retired" || len(revoked) > 0 {
		t.Errorf("the machine is %s, and the evidence of %v is void", state, revoked)
	}
}

func TestSpendIsSummedByDayAndKind(t *testing.T) {
	s := start(t)
	token := s.addHost()
	report := func(status model.HostStatus, tasks, bytes int64) {
		status.Work = model.Work{{Kind: model.AuditServing, Tasks: tasks, Reached: tasks, Bytes: bytes}}
		s.wantAs(token, tasksRoute, poll("198.51.100.1", status), 200, "")
	}
	report(model.HostStatus{Process: "a"}, 2, 200)
	report(model.HostStatus{Process: "a"}, 1, 100) // a late copy of an older request
	report(model.HostStatus{Process: "a"}, 3, 300)
	s.pass(model.DayMs)
	report(model.HostStatus{Process: "a"}, 4, 350)
	report(model.HostStatus{Process: "b", Replaces: "a"}, 1, 7)
	spend := call(s, api.GetSpend, api.SpendRequest{})
	if len(spend.Days) != 2 || spend.Days[0].Bytes != 300 || spend.Days[1].Bytes != 57 || spend.Days[1].Tasks != 2 || spend.BudgetBytes == 0 {
		t.Errorf("got %+v", spend)
	}
	if today := call(s, api.GetSpend, api.SpendRequest{Days: 1, Host: 1}); len(today.Days) != 1 {
		t.Errorf("got %+v", today)
	}
	s.want("GET /v1/witness-spend?days=63", "", 400, "days")
}

func TestANodesWrongClockReachesNoWitness(t *testing.T) {
	for _, aheadMs := range []int64{3_600_000, -3_600_000, -2 * model.DayMs} {
		s := start(t)
		token := s.addHost()
		s.Service.NowMs = func() int64 { return s.Engine.NowMs() + aheadMs }
		for range 2 {
			s.pass(1000)
			s.wantAs(token, tasksRoute, poll("198.51.100.1", model.HostStatus{Process: "a"}), 200, fmt.Sprintf(`"now_ms":%d`, s.Engine.NowMs()))
		}
		report := func(toMs int64) string {
			return fmt.Sprintf(`{"type":"witness_report","witness":"w","seq":1,"info_hash":"%s","from":%d,"to":%d,"peers":[]}`, hash, toMs-1, toMs)
		}
		s.wantAs(token, "POST /v1/witness/events", report(s.Engine.NowMs()), 200, "")
		s.wantAs(token, "POST /v1/witness/events", report(s.Engine.NowMs()+2*model.DayMs), 400, "ahead")
	}
}
