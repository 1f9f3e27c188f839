package cluster

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/virtual"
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
	virtual.Run(t, func(t *testing.T) {
		r := newRig(t).found()
		l, after := r.startLoad(), map[fsm.Group]fsm.Stamp{}
		l.advance(50)
		// No reader is known yet, so the rebuilt node will not refill its tail.
		for _, group := range testLayout.Groups()[1:] {
			r.await("a barrier", func() bool { return r.node(0).Barrier(group) == nil })
			x, err := ask(r.node(0).engine.Load(), func(h *replica.Host) replica.Excerpt { return h.ReadTail(group, fsm.Stamp{}) })
			must(t, err)
			after[group] = x.Last()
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
	})
}

func TestAReaderOfTheLogsGoesOnAfterARollingRestartInItsAbsence(t *testing.T) {
	virtual.Run(t, func(t *testing.T) {
		r := newRig(t).found()
		after := map[fsm.Group]fsm.Stamp{}
		for i := range 3 {
			for _, x := range r.confirmedLogs(i, nil) {
				after[x.Group] = x.Last()
			}
		}
		l := r.startLoad()
		l.advance(50)
		l.stop()
		for i := range 3 {
			// An empty disk makes sure of a snapshot after the reader's place.
			r.kill(i)
			r.wipeAndStart(i)
			r.awaitWhole()
			r.await("the node's own tail", func() bool {
				own := r.node(i).engine.Load().readTails(&tailRequest{LogRequest: LogRequest{After: after}})
				return !slices.ContainsFunc(own, func(x replica.Excerpt) bool { return x.Finding != replica.Continued })
			})
		}
		for _, x := range r.confirmedLogs(0, after) {
			if x.Finding != replica.Continued || x.After != after[x.Group] || x.Last().Index != x.After.Index+uint64(len(x.Entries)) {
				t.Errorf("%v: it finds %v, with %d entries from %v to %v", x.Group, x.Finding, len(x.Entries), x.After, x.Last())
			}
		}
	})
}

func TestANodeThatHasRunForLongRefillsTheTailsOfShardsThatMoveToIt(t *testing.T) {
	virtual.Run(t, func(t *testing.T) {
		r := newRig(t).found()
		fourth := r.describeNode()
		r.start(3)
		time.Sleep(refillFor + time.Minute)
		after := map[fsm.Group]fsm.Stamp{}
		for _, x := range r.confirmedLogs(0, nil) {
			after[x.Group] = x.Last()
		}
		l := r.startLoad()
		l.advance(50)
		l.stop()
		r.await("the roster change", func() bool {
			_, added := roster.Add.Call(r.node(1), fsm.Roster, &fourth)
			_, drained := roster.Drain.Call(r.node(1), fsm.Roster, &roster.Node{ID: 1})
			return added == nil && drained == nil
		})
		r.await("the new node's own tail", func() bool {
			own := r.node(3).engine.Load().readTails(&tailRequest{LogRequest: LogRequest{After: after}})
			return !slices.ContainsFunc(own, func(x replica.Excerpt) bool { return x.Finding != replica.Continued })
		})
	})
}
