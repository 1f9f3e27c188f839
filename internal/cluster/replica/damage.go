package replica

import (
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// damageNews is ample for the other nodes to hear that a replica is damaged.
const damageNews = 2 * time.Second

// Lost is the first record of a group in a log that replaces a damaged one. It says
// that there is no replica, and that the files of one may remain.
func Lost(group fsm.Group) Record { return Record{Group: group, State: tombstone(membership{})} }

// SnapshotDamaged says that a snapshot's file is spoilt. If a replica rests on it, that takes another.
func (h *Host) SnapshotDamaged(group fsm.Group, index uint64) {
	if r := h.groupByName[group].replica; r != nil && r.state.Snapshot.Index == index && !r.damaged {
		h.env.Logger.Error("a snapshot is damaged, and will be replaced", "shard", group.String())
		r.markDamaged()
	}
}

// EntriesLost says that the Log has lost a group's released entries up to an index. If its snapshot
// does not cover them, a replica that runs on counts as damaged until it has taken another.
func (h *Host) EntriesLost(group fsm.Group, through uint64) {
	r := h.groupByName[group].replica
	if r == nil {
		return
	}
	through = min(through, r.log.base.Index) // It may be a later replica than the one that released them.
	if r.log.unstore(through); through > r.state.Snapshot.Index {
		h.env.Logger.Error("entries of the log are lost, and a snapshot will replace them", "shard", group.String(), "through", through)
		r.markDamaged()
	} else {
		r.mendAtSync() // The Log may not have that snapshot's record yet.
	}
}

// mendAtSync has the replica count as damaged until all that it has saved is durable.
func (r *replica) mendAtSync() {
	r.mending++
	r.host.afterSync(func() { r.mending-- })
}

func (r *replica) markDamaged() {
	r.damaged, r.damagedAt, r.snapshots.wanted = true, r.host.awake, true
	r.host.nodeHeartbeats.urgent = true
}

// needsRebuild reports whether a damaged replica has no later entry to take a snapshot of, and the others can do without it.
// One mistake can spoil the files of all, whose memory is then the only copy.
func (r *replica) needsRebuild() bool {
	h, g := r.host, r.group
	if !r.damaged || r.handed.Index > r.state.Snapshot.Index || h.awake-r.damagedAt < damageNews {
		return false
	}
	return h.whole(g) && !slices.ContainsFunc(g.members.Voters, func(id ID) bool { return id != r.state.ID && h.reportOf(id.Node(), g).Damaged })
}
