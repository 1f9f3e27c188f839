package replica

import "testing"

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
