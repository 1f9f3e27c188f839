package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
)

func TestNoDeadlineRunsWhileTheDirectoryIsAway(t *testing.T) {
	w := newWitnessed(t)
	w.must(w.join(1, 0))
	joinedMs := w.nowMs
	w.wait(5)
	atMs := w.claim()
	for range 600 {
		w.nowMs += 1000
		if work, err := pipeline.Tick(w.rig, func(fsm.Group) error { return fsm.ErrUnavailable }, group, false); err == nil || work.Due {
			t.Fatalf("a tick gave %+v, %v", work, err)
		}
	}
	_, err := pipeline.Tick(w.rig, func(fsm.Group) error { return nil }, group, false)
	w.must(err)
	w.wait(1)
	w.report(1, joinedMs, atMs, true)
	if w.wait(300); w.lacksReports(atMs) {
		t.Error("the window did not wait for a report that no node could take")
	}
}
