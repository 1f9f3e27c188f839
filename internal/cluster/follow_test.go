package cluster

import (
	"errors"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// confirmedLogs asks a node until it has reached every group's leader.
func (r *rig) confirmedLogs(i int, after map[fsm.Group]fsm.Stamp) (excerpts []replica.Excerpt) {
	r.await("every group's log", func() bool {
		logs, err := r.node(i).Logs(&LogRequest{After: after, StoredMs: 7})
		if errors.Is(err, fsm.ErrUnavailable) {
			return false
		}
		must(r.t, err)
		excerpts = logs.Excerpts
		return !slices.ContainsFunc(excerpts, func(x replica.Excerpt) bool { return !x.Confirmed })
	})
	return excerpts
}

func TestAReaderOfTheLogsGoesOnThroughANodeThatWasRebuilt(t *testing.T) {
	t.Parallel()
	r := newRig(t).found()
	l, after := r.startLoad(), map[fsm.Group]fsm.Stamp{}
	l.advance(50)
	for _, x := range r.confirmedLogs(0, nil) {
		after[x.Group] = x.Last()
	}
	l.advance(50)
	r.kill(2)
	r.wipeAndStart(2)
	r.awaitWhole()
	l.stop()
	group := groupOf(0)
	if own := r.node(2).engine.Load().readTails(&tailRequest{LogRequest: LogRequest{After: map[fsm.Group]fsm.Stamp{group: after[group]}}}); own[0].Finding != replica.Dropped {
		t.Fatalf("the rebuilt node's own tail finds %v, so no other is tried", own[0].Finding)
	}
	for _, x := range r.confirmedLogs(2, after) {
		if x.Finding != replica.Continued || x.After != after[x.Group] || x.Last().Index != x.After.Index+uint64(len(x.Entries)) {
			t.Errorf("%v: it finds %v, with %d entries from %v to %v", x.Group, x.Finding, len(x.Entries), x.After, x.Last())
		}
	}
	r.await("every node to know the lag", func() bool { return r.node(1).FollowedToMs() == 7 })

	for want, stamp := range map[replica.Finding]fsm.Stamp{
		replica.Forked: {Index: after[group].Index, AtMs: 1}, replica.Behind: {Index: 1 << 40},
	} {
		excerpts := r.confirmedLogs(0, map[fsm.Group]fsm.Stamp{group: stamp})
		if got := excerpts[slices.IndexFunc(excerpts, func(x replica.Excerpt) bool { return x.Group == group })].Finding; got != want {
			t.Errorf("after %+v it finds %v in place of %v", stamp, got, want)
		}
	}
}
