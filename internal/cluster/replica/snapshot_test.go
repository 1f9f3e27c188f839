package replica

import (
	"iter"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

func TestBusyGroupsDoNotStarveAQuietOnesSnapshot(t *testing.T) {
	const awake, due = 2 * snapshotAgeMax, 8 << 20
	inOrder := []snapshotSchedule{
		{loggedBytes: 1, dueBytes: due, takenAt: awake, wanted: true},
		{loggedBytes: 1, dueBytes: due},
		{loggedBytes: 100 * due, dueBytes: due, takenAt: awake},
		{loggedBytes: due + 1, dueBytes: due, takenAt: awake - snapshotHaste},
	}
	for i := range inOrder {
		if urgency := inOrder[i].urgency(awake); urgency <= 0 || i > 0 && urgency >= inOrder[i-1].urgency(awake) {
			t.Errorf("schedule %d has urgency %d", i, urgency)
		}
	}
	if hasty := (snapshotSchedule{loggedBytes: due + 1, dueBytes: due, takenAt: awake}); hasty.urgency(awake) > 0 {
		t.Error("a snapshot is due at once after the last")
	}
}

// lazyTally counts its snapshots that are neither read nor closed.
type lazyTally struct {
	tally
	open int
}

func (m *lazyTally) LazySnapshot() iter.Seq[[]byte] {
	pieces := fsm.Whole(m.Snapshot(nil))
	m.open++
	return func(yield func([]byte) bool) {
		pieces(yield)
		m.open--
	}
}

func TestASnapshotThatASplitOvertakesIsClosed(t *testing.T) {
	c := newTestCluster(t, 1)
	leader, _ := c.roles()
	r, m := leader.replica(), new(lazyTally)
	r.worker.stateMachine = m
	r.takeSnapshot()
	r.children = []*group{{starting: true}} // as a split does that was queued before it
	if c.run(tickInterval, tickInterval); m.open != 0 || leader.counters[snapshotsTaken] > 0 {
		t.Errorf("%d snapshots are open, and %d were saved", m.open, leader.counters[snapshotsTaken])
	}
}
