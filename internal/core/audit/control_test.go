package audit_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/directory"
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
