package audit_test

import (
	"maps"
	"slices"
	"sync"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A trial's number that no host is given would be a lost bet.
func TestPausedAndDrainedHostsGetNoTasksAndCostNoTrialItsNumber(t *testing.T) {
	const run, pause, drain = directory.HostRun, directory.HostPause, directory.HostDrain
	s := newSite(t, 1, 8)
	s.order(directory.Order{Member: 1})
	var numbers []uint64
	for _, modes := range [][]directory.HostMode{{run, run, run}, {pause, run, drain}, {pause, pause, drain}, {run, drain, run}} {
		var want []model.HostID
		for i, mode := range modes {
			s.must(directory.ControlHost.Do(s, directory.Act{}, &directory.HostChange{Host: s.hosts[i], Mode: &mode}))
			if mode == run {
				want = append(want, s.hosts[i])
			}
		}
		used := map[model.HostID]bool{}
		for _, a := range s.rounds(40) {
			if used[a.Host] = true; a.Kind == model.AuditTrial {
				numbers = append(numbers, a.Number)
			}
		}
		if got := slices.Sorted(maps.Keys(used)); !slices.Equal(got, want) {
			t.Errorf("in the modes %v, tasks went to %v", modes, got)
		}
	}
	if len(numbers) == 0 || slices.Max(numbers) != uint64(len(numbers)) {
		t.Errorf("the trials are numbered %v", numbers)
	}
}

// stalling runs stall before the first command to a torrent shard.
type stalling struct {
	*site
	stall func()
}

func (s stalling) Propose(group fsm.Group, command []byte) ([]byte, error) {
	if group.Kind() == fsm.KindTorrent {
		s.stall()
	}
	return s.site.Propose(group, command)
}

func TestAStalledPlannerGivesTasksOnlyToMachinesThatStillWork(t *testing.T) {
	s := newSite(t, 12, 5)
	s.rounds(2)
	for id := range s.members {
		s.order(directory.Order{Member: model.MemberID(id + 1)})
	}
	s.planner.Caller = stalling{s, sync.OnceFunc(func() {
		s.must(directory.ControlHost.Do(s, directory.Act{}, &directory.HostChange{Host: 1, Mode: new(directory.HostDrain)}))
		s.nowMs += directory.LeaseMs(&s.policy) + 1
	})}
	sent, err := s.round()
	if err != nil || len(sent) == 0 || slices.ContainsFunc(sent, func(a model.Assignment) bool { return a.Host == 1 }) {
		t.Errorf("it sent %+v, with the error %v", sent, err)
	}
}
