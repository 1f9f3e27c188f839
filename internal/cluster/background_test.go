package cluster

import (
	"testing"
	"time"
)

func TestBackgroundCommandsTakeTurnsUntilTheyAreDue(t *testing.T) {
	const ms, spacing, never = time.Millisecond, 10 * time.Millisecond, time.Hour
	var s share
	began := time.Unix(0, 0)
	for _, c := range []struct {
		name           string
		at, due, waits time.Duration
	}{
		{"the first", 0, never, 0},
		{"the second", 0, never, 10 * ms},
		{"the third", 4 * ms, never, 16 * ms},
		{"one that is due sooner", 5 * ms, 12 * ms, 7 * ms},
		{"one that is late", 5 * ms, 0, 0},
		{"one that gets the turn which those left", 5 * ms, never, 25 * ms},
		{"a late one after a lull", time.Second, 0, 0},
		{"the next, for which the lull has saved nothing up", time.Second, never, 10 * ms},
	} {
		if waits := s.take(began.Add(c.at), began.Add(c.due), spacing); waits != c.waits {
			t.Errorf("%s waits %v, want %v", c.name, waits, c.waits)
		}
	}
}

func TestTheBackgroundShareFollowsTheIdleTime(t *testing.T) {
	for _, c := range []struct {
		busyPercent, cores int
		want               time.Duration
	}{
		{0, 4, 0},
		{50, 4, halfBusySpacing},
		{75, 4, 3 * halfBusySpacing},
		{100, 4, 9 * halfBusySpacing},
		{50, 1, halfBusySpacing},
		{50, 16, halfBusySpacing / 4},
	} {
		if got := backgroundSpacing(c.busyPercent, c.cores); got != c.want {
			t.Errorf("%+v: commands are %v apart", c, got)
		}
	}
}
