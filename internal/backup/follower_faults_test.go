package backup

import (
	"maps"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

func TestAFullStoreLosesOnlyWhatHasExpiredAndGoesOn(t *testing.T) {
	t.Parallel()
	const retention = 40
	f := newFollowed(t, 1, retention*time.Second)
	f.busy = true
	must(t, f.follow(retention-10))
	f.store.objectsMax = len(f.store.all())
	if err := f.follow(15); err == nil || f.sound().Bases[0].Number != 1 {
		t.Fatalf("while nothing had expired, the follower got %v", err)
	}
	stuckAt := f.sound().Head.Segment
	_ = f.follow(20) // it may be full again by then
	reader, err := f.open()
	if must(t, err); reader.Head.Segment == stuckAt {
		t.Fatal("the follower made no room")
	}
	f.restoreExactly(reader, Moment{UntilMs: f.nowMs - retention*1000})
	f.store.objectsMax = 0
	must(t, f.follow(3))
	f.restoreExactly(f.sound(), Moment{})
}

func TestHistoryThatTheClusterLostUnseenIsNotUsedAgain(t *testing.T) {
	t.Parallel()
	lost, f := newFollowed(t, 1, time.Hour), newFollowed(t, 2, time.Hour)
	lost.busy, f.busy = true, true
	must(t, lost.follow(5))
	must(t, f.follow(40))
	for _, g := range f.groups {
		g.dropped = g.last().Index
	}
	f.store, f.identity = lost.store, lost.identity
	f.follower = f.newFollower(time.Hour)
	must(t, f.follow(5))
	f.restoreExactly(f.sound(), Moment{})
}

func TestAnEarlierBaseStandsInForMissingHistory(t *testing.T) {
	t.Parallel()
	f := newFollowed(t, 1, 12*time.Second)
	f.busy = true
	must(t, f.follow(10))
	reader := f.sound()
	want, parts := f.restoreExactly(reader, Moment{}), reader.Bases[len(reader.Bases)-1].Copy(fsm.Directory).History
	must(t, f.store.Delete(t.Context(), parts[len(parts)-1].Name))
	found, err := Find(t.Context(), reader, Moment{})
	must(t, err)
	defer found.Close()
	if len(found.Faults) != 1 || !maps.Equal(f.restoreExactly(reader, Moment{}), want) {
		t.Errorf("with the faults %v, another state is restored", found.Faults)
	}
}

func TestUnfinishedBasesDoNotPileUp(t *testing.T) {
	t.Parallel()
	f := newFollowed(t, 1, time.Hour)
	for range 5 {
		f.follower = f.newFollower(time.Hour)
		must(t, f.follow(1))
	}
	folders := map[string]bool{}
	for name := range f.store.all() {
		if strings.HasPrefix(name, "bases/") {
			folders[path.Dir(name)] = true
		}
	}
	if len(folders) != 1 {
		t.Errorf("the store has %v", folders)
	}
	must(t, f.follow(3))
	f.restoreExactly(f.sound(), Moment{})
}
