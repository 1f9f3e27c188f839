package audit

import (
	"fmt"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

var errLate = fmt.Errorf("%w: tasks took longer than a lease to reach their shard", fsm.ErrUnavailable)

// workingFleet keeps a slow round from giving a task to a machine that is shown as drained. That takes
// a lease, so a shard takes tasks for that long after the machines' modes were last read.
type workingFleet struct {
	caller   fsm.Caller
	policy   *model.Policy
	readAtMs int64
	// idle is empty until the modes are read a second time.
	idle []model.HostID
}

// assign leaves out the tasks of machines that have become idle, as if they had been lost on the way.
func (f *workingFleet) assign(shard fsm.Group, page torrent.Assignments) (torrent.AssignmentIDs, error) {
	if !f.policy.Follows(model.TimelyTasks) {
		return torrent.Assign.Call(f.caller, shard, &page)
	}
	for range 2 {
		wanted := slices.DeleteFunc(slices.Clone(page), func(a model.Assignment) bool { return slices.Contains(f.idle, a.Host) })
		taken, err := torrent.AssignInTime.Call(f.caller, shard, &torrent.Planned{Assignments: wanted, UntilMs: f.readAtMs + directory.LeaseMs(f.policy)})
		if err != nil || taken.LateAtMs == 0 {
			return taken.Held, err
		}
		if err := f.readAgain(taken.LateAtMs); err != nil {
			return nil, err
		}
	}
	return nil, errLate
}

// readAgain takes a time that has passed.
func (f *workingFleet) readAgain(pastMs int64) error {
	plan, err := directory.Planning.Call(f.caller, fsm.Directory, &codec.Empty{})
	if err != nil {
		return err
	}
	f.readAtMs, f.idle = pastMs, nil
	for i := range plan.Hosts {
		if m := &plan.Hosts[i]; !m.TakesWork() {
			f.idle = append(f.idle, m.ID)
		}
	}
	return nil
}
