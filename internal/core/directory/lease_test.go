package directory

import (
	"net/netip"
	"reflect"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestAHostSurvivesASnapshotAndReachesThePlanner(t *testing.T) {
	f := start(t)
	f.must(AddHost.Do(f.Twins, f.act(), &Credential{Name: "rack", Hash: HashSecret("a")}))
	f.must(RotateToken.Do(f.Twins, f.act(), &Credential{Host: 1, Hash: HashSecret("b")}))
	f.must(ControlHost.Do(f.Twins, f.act(), &HostChange{Host: 1, Mode: new(HostDrain), BytesPerSec: new(int64(1e6)), MonthBytesMax: new(int64(5))}))
	v4, v6 := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("2001:db8::1")
	for _, process := range []string{"holder", "rival"} {
		_, err := RenewLease.Call(f.Twins, fsm.Directory, &LeaseRequest{Beat{Host: 1}, model.HostStatus{
			Process: process, Level: model.Level2, Addrs: []netip.Addr{v6}, Work: model.Work{{Kind: model.AuditTrial, Tasks: 3}},
		}})
		f.must(err)
	}
	restored := newDirectory(nil).(*Directory)
	f.must(restored.Restore(f.Follower.Snapshot(nil)))
	plan, err := Planning.Call(f.Twins, fsm.Directory, &codec.Empty{})
	f.must(err)
	m := plan.Hosts[0]
	if want := f.Hosts(); !reflect.DeepEqual(restored.Hosts(), want) || !reflect.DeepEqual(m, want[0]) {
		t.Errorf("%+v is restored as %+v, and planned with as %+v", want, restored.Hosts(), m)
	}
	if m.Host.Status.Process != "holder" || m.Host.FirstToken != HashSecret("a") || m.Host.Total[0].Tasks != 3 ||
		!m.Runs(model.AuditTrial) || !m.Reaches(v6) || m.Reaches(v4) {
		t.Errorf("got %+v", m)
	}
}

func TestOnlyARestartWithTheSameSpoolKeepsOlderTasks(t *testing.T) {
	restarted, replaced := Host{LeasedAtMs: 100}, Host{LeasedAtMs: 100, SpoolSinceMs: 100}
	for _, test := range []struct {
		host   Host
		kind   model.AuditKind
		fromMs int64
		want   bool
	}{
		{restarted, model.AuditServing, 99, false}, {restarted, model.AuditTrial, 99, true}, {restarted, model.AuditTrial, 100, false},
		{replaced, model.AuditServing, 99, true}, {replaced, model.AuditServing, 100, false},
	} {
		if got := test.host.MayHaveBegun(&model.Assignment{Kind: test.kind, Period: model.Period{FromMs: test.fromMs}}); got != test.want {
			t.Errorf("%+v: got %t", test, got)
		}
	}
}
