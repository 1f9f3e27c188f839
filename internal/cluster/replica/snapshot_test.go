package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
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

func TestTheLogsTailServesSlowAndRestartingFollowers(t *testing.T) {
	const snapshot, unit = 1000, 32 * entryOverheadBytes
	log := memoryLog{base: position{Index: 100}, entries: make([]*raftpb.Entry, snapshot)}
	for _, c := range []struct{ needed, absentAt, want uint64 }{
		{snapshot, snapshot, 998},
		{900, snapshot, 900},
		{200, snapshot, 744},
		{snapshot, 936, 936},
		{snapshot, 935, 998},
		{900, 950, 900},
	} {
		if got := log.tailFrom(snapshot, c.needed, c.absentAt, unit); got != c.want {
			t.Errorf("%+v: the tail begins after %d", c, got)
		}
	}
}
