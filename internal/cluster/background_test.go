package cluster

import (
	"strconv"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/virtual"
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

func TestEachFragmentOfABackgroundCommandTakesATurn(t *testing.T) {
	virtual.Run(t, func(t *testing.T) {
		r, shard := newRig(t), testLayout.TorrentGroups()[0]
		r.factory = func(group fsm.Group, archive fsm.Archive) fsm.StateMachine {
			return &assembling{StateMachine: newTally(group, archive)}
		}
		r.found().awaitWhole()
		node := r.node(0)
		node.SplitLargeCommands(func(fsm.Group) bool { return true })
		for bytes, want := range map[int]int{1: 1, fsm.FragmentBytesMax: 1, 2*fsm.FragmentBytesMax + 1: 3} {
			const taken = 200 * time.Millisecond
			node.share.take(time.Now(), time.Now(), taken)
			began, turns := time.Now(), 0
			reply, err := node.Background(func() time.Time { turns++; return began.Add(time.Hour) }).Propose(shard, make([]byte, bytes))
			must(t, err)
			if took := time.Since(began); string(reply[1:]) != strconv.Itoa(bytes) || turns != want || took < taken {
				t.Errorf("%d bytes took %d turns and %v, and the reply is %q", bytes, turns, took, reply)
			}
		}
	})
}
