package replica

import (
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// Lost is the first record of a group in a log that replaces a damaged one. It says
// that there is no replica, and that the files of one may remain.
func Lost(group fsm.Group) Record { return Record{Group: group, State: tombstone(membership{})} }

// SnapshotDamaged says that a snapshot's file is spoilt. If a replica rests on it, that takes another.
func (h *Host) SnapshotDamaged(group fsm.Group, index uint64) {
	if r := h.groupByName[group].replica; r != nil && r.state.Snapshot.Index == index && !r.damaged {
		h.env.Logger.Error("a snapshot is damaged, and will be replaced", "shard", group.String())
		r.damaged, r.snapshots.wanted = true, true
	}
}
