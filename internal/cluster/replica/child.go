package replica

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// A child's Machine inherits its state in memory, and its first snapshot is saved meanwhile. The child need not wait
// for that, since this node's log of the parent can make the state again. So it is unsaved at first:
//
//   - Its state names the parent's entry, and follows a record in which that is committed.
//   - It takes, sends and receives no snapshot, and a child of its own waits for its save.
//   - The parent keeps its log: it takes and receives no snapshot, and does not leave its group.
//   - After a restart the parent applies its log up to that entry, even while it is in doubt, and the child's load waits for that.
//   - If the parent is found damaged or old meanwhile, the child is lost with it.

// unsaved reports whether the replica's first snapshot may not be on the disk yet.
func (r *replica) unsaved() bool { return r.state.SplitAt != 0 }

// lendsLog reports whether an unsaved child rests on the replica's log.
func (r *replica) lendsLog() bool {
	return slices.ContainsFunc(r.children, (*group).unsaved)
}

func (g *group) unsaved() bool { return g.replica != nil && g.replica.unsaved() }

// mayLendLog reports whether a restart would apply the split at that entry again.
func (r *replica) mayLendLog(splitAt uint64) bool {
	return r.state.Snapshot.Index < splitAt && !r.damaged && !r.unsaved()
}

// startChild makes this node's replica of a child. It starts at once if first has a SplitAt, and otherwise once it is saved.
// A stub has no half.
func (h *Host) startChild(g *group, first state, half fsm.Half, campaigns bool) {
	first.Term, first.Commit = 1, first.Snapshot.Index
	g.stateMachine = h.env.NewStateMachine(g.name)
	w := &worker{stateMachine: g.stateMachine}
	start := func() *replica {
		r := h.newReplica(g, first)
		r.worker, r.timer.eager, r.suspensions.waived = w, campaigns, first.Waived
		r.execute(func(fsm.StateMachine) {}, func() { r.reached(first.Commit) })
		r.save(Record{})
		if first.ID.spell() == h.spell {
			r.recovery.durable = true
			h.publishCleared()
			r.start()
			r.tickFollower()
		}
		return r
	}
	if first.SplitAt == 0 {
		h.inherit(g, w, first.Commit, half, func(bytes int, failure error) {
			if failure != nil {
				h.stopGroup(g, failure)
			} else {
				start().rescheduleSnapshot(bytes)
			}
		})
		return
	}
	var r *replica
	h.inherit(g, w, first.Commit, half, func(bytes int, failure error) { r.noteSaved(bytes, failure) })
	r = start()
}

// inherit gives a child's Machine its state, and saves that as its first snapshot.
func (h *Host) inherit(g *group, w *worker, index uint64, half fsm.Half, saved func(bytes int, failure error)) {
	g.starting = true
	var failure error
	pieces := fsm.Whole(nil)
	ended := func(bytes int) {
		if !h.diskFull { // or the next Host on this disk applies the split again
			g.starting = failure != nil // The parent's log is then all that there is.
			saved(bytes, failure)
		}
	}
	h.env.Executor.Run(g.name, func() {
		w.guard(func() {
			if half != nil {
				if w.failure = fsm.Inherit(w.stateMachine, half); w.failure == nil {
					pieces = fsm.TakeSnapshot(w.stateMachine).Pieces
				}
			}
		})
		half, failure = nil, w.failure
	}, func() {
		if failure != nil {
			ended(0)
		} else {
			h.env.Snapshots.Save(g.name, index, w.guardPieces(pieces, &failure), ended)
		}
	})
}

func (r *replica) noteSaved(bytes int, failure error) {
	if failure != nil {
		r.fail(failure)
	} else if !r.retired {
		r.state.SplitAt = 0
		r.save(Record{})
		r.rescheduleSnapshot(bytes)
	}
}

// parent returns the group that a child was split off.
func (h *Host) parent(child *group) *group {
	name, _ := h.layout.Sides(h.layout.SplitOf(child.name))
	return h.groupByName[name]
}

// awaitsParent reports whether the replica was unsaved at a restart, and has no state yet.
func (r *replica) awaitsParent() bool { return r.unsaved() && r.unloaded != nil }

// redoSplits has the parents of the children that were found unsaved apply their logs.
func (h *Host) redoSplits() {
	for _, g := range h.groups {
		if !g.unsaved() {
			continue
		}
		parent, splitAt := h.parent(g).replica, g.replica.state.SplitAt
		if parent == nil || splitAt <= parent.state.Snapshot.Index || splitAt > parent.state.Commit {
			g.replica.loseParent()
			continue
		}
		parent.children = append(parent.children, g)
		if parent.unloaded != nil {
			parent.load()
		}
		if parent.node != nil {
			parent.drain()
		} else if splitAt > parent.handed.Index {
			parent.apply(&raftpb.Message{Entries: parent.unapplied()[:splitAt-parent.handed.Index]})
		}
	}
}

// resume loads a child that awaits its parent.
func (r *replica) resume(half fsm.Half) {
	h := r.host
	h.counters[splitsApplied]++
	h.inherit(r.group, r.worker, firstIndex, half, r.noteSaved)
	r.execute(func(fsm.StateMachine) {}, func() { r.reached(firstIndex) })
	if r.applyPutOff(); r.node != nil {
		r.drain()
	}
}

// watchParent ends a child that awaits a replica which is no more. It reports whether that has.
func (r *replica) watchParent() (ended bool) {
	if !r.awaitsParent() || r.host.diskFull {
		return false
	}
	switch g := r.host.parent(r.group); {
	case g.stopped != "":
		r.fail(errors.New("the shard that it was split off has stopped"))
	case g.replica == nil || !slices.Contains(g.replica.children, r.group):
		r.loseParent()
	}
	return r.retired
}

func (r *replica) loseParent() {
	r.giveUp(damagedReplicas, "it was not saved yet, and the log of the shard that it was split off is lost")
}

// hurryChildren has an heir of a leader stand again as soon as another node may have started its replica.
func (h *Host) hurryChildren() {
	for _, g := range h.groups {
		if r := g.replica; r != nil && r.timer.eager && r.state.Term == 1 && r.node != nil {
			r.tickFollower()
		}
	}
}
