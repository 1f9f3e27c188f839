package backup

import (
	"reflect"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// laterPolicy is one that a directory has missed, with machine 2 revoked.
func laterPolicy() model.Policy {
	policy := model.DefaultPolicy(60_000, 60_000)
	policy.Revision, policy.Enforcement, policy.RevokedHosts = 9, model.EnforceObserve, []model.HostID{2}
	return policy
}

func checkCaughtUp(t *testing.T, d *directory.Directory) {
	t.Helper()
	if got := d.Policy(); !reflect.DeepEqual(got, laterPolicy()) {
		t.Errorf("the directory has %+v, and a shard %+v", got, laterPolicy())
	}
	if hosts := d.Hosts(); len(hosts) != 2 || hosts[0].Revoked || !hosts[1].Revoked {
		t.Errorf("the machines are %+v", hosts)
	}
}

func TestSalvageGivesAnOldDirectoryTheShardsPolicyAndNamesIt(t *testing.T) {
	s, _, _ := unevenDisk(t, 1, between(0, 0), between(10, 10))
	shard := s.copies[layout.MemberGroups()[1]]
	shard.stateMachine.Apply(shard.log.Snapshot, ledger.SetPolicy.Encode(new(laterPolicy())), false)
	mayLack, err := s.replay()
	must(t, err)
	checkCaughtUp(t, s.copies[fsm.Directory].stateMachine.(*directory.Directory))
	if !strings.Contains(strings.Join(mayLack, " "), "copy of directory ends") {
		t.Errorf("it says %q", mayLack)
	}
}

func TestRestoreGivesAnOldDirectoryTheShardsPolicy(t *testing.T) {
	b := newBusy(t, 1)
	_, err := ledger.SetPolicy.Call(b, layout.MemberGroups()[1], new(laterPolicy()))
	must(t, err)
	file, err := open(t, b.take())
	must(t, err)
	checkCaughtUp(t, restoredMachines(t, file)[fsm.Directory].(*directory.Directory))
}
