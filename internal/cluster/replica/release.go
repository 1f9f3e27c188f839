package replica

import (
	"cmp"

	"go.etcd.io/raft/v3/tracker"
)

// A replica needs the entries since its snapshot on its disk, and in memory only those that it has not applied.
// So when snapshots fall behind the log, a node releases the rest. A leader also keeps the entries that a
// follower lacks behind its snapshot, on its disk alone. It reads both kinds back; see read_back.go.

// Each of these gives a size in terms of Config.SnapshotAfterBytes.
const (
	// heldMultiplier is what a node holds of all its logs before it releases any.
	heldMultiplier = 16
	// tailDivisor is what always stays in memory behind a snapshot.
	tailDivisor = 16
	// A follower that can be reached is kept at least keptMultiplier, and another absentMultiplier.
	keptMultiplier, absentMultiplier = 8, 2
)

// An absent follower is kept what costs it less than the snapshot would. It loads one either way, and a byte of
// entries takes as long to apply as entryCost bytes of a snapshot take to send; see journal/the-log-or-a-snapshot.md.
// One that can be reached is kept as much as the snapshot holds, since it may have just been sent one.
const entryCost = 8

// maybeReleaseEntries cuts each log that has over its share of the limit to half of that.
func (h *Host) maybeReleaseEntries() {
	if h.awake < h.releaseAt || h.diskFull {
		return
	}
	h.releaseAt = h.awake + markInterval
	heldBytes, limitBytes := 0, heldMultiplier*h.config.SnapshotAfterBytes
	for _, g := range h.groups {
		if r := g.replica; r != nil {
			heldBytes += r.log.bytes
			r.maybeStopKeeping()
		}
	}
	shareBytes := limitBytes / len(h.groups)
	for _, g := range h.groups {
		if r := g.replica; heldBytes > limitBytes && r != nil && r.log.bytes > shareBytes {
			r.release(min(r.applied, r.log.within(r.log.last().Index, shareBytes/2)))
		}
	}
}

// release waits while the replica cannot begin a snapshot, which is what replaces released entries if their file is lost.
func (r *replica) release(through uint64) {
	if through <= r.log.base.Index || r.snapshots.saving || r.guardsChild() {
		return
	}
	if r.log.release(through, r.tailBytes()); through > r.log.stored.Index {
		r.host.counters[logsReleased]++
		r.save(Record{Release: through})
	}
}

func (r *replica) tailBytes() int { return r.host.config.SnapshotAfterBytes / tailDivisor }

// shortenLog saves the state of a replica that has a new snapshot, and lets go of what that covers.
func (r *replica) shortenLog() {
	r.log.unstore(r.lackedAfter())
	r.log.release(r.log.within(r.state.Snapshot.Index, r.tailBytes()), r.tailBytes())
	r.save(Record{Compact: r.log.stored.Index, Release: r.log.base.Index})
}

// maybeStopKeeping discards the entries behind the snapshot once no follower will be sent them.
func (r *replica) maybeStopKeeping() {
	snapshot := r.state.Snapshot.Index
	if r.log.stored.Index < snapshot && r.lackedAfter() == snapshot {
		r.log.unstore(snapshot)
		r.save(Record{Compact: snapshot})
	}
	if r.log.stored.Index >= snapshot {
		r.log.keptSince = r.host.awake
	}
}

// lackedAfter returns the entry after which the Log should keep all: the snapshot's, or a follower's last.
// A follower is kept all that it lacks or nothing. Entries hold addresses, so none is kept for long.
func (r *replica) lackedAfter() uint64 {
	h, snapshot := r.host, r.state.Snapshot.Index
	after := snapshot
	if h.awake-r.log.keptSince > snapshotAgeMax {
		return after
	}
	r.eachProgress(func(id ID, progress *tracker.Progress) {
		has := max(progress.Match, progress.PendingSnapshot, progress.Next-1)
		limitBytes := max(keptMultiplier*h.config.SnapshotAfterBytes, r.snapshots.lastBytes)
		switch {
		case !h.reachable(id.Node()):
			has, limitBytes = cmp.Or(progress.Match, has), max(absentMultiplier*h.config.SnapshotAfterBytes, r.snapshots.lastBytes/entryCost)
		case progress.State == tracker.StateReplicate:
			has = progress.Match
		}
		if has < after && has >= r.log.stored.Index && r.log.bytesBetween(has, snapshot) <= limitBytes {
			after = has
		}
	})
	return after
}

// bytesBetween returns the size of the entries after one and up to another. A stretch counts whole.
func (l *memoryLog) bytesBetween(after, through uint64) (bytes int) {
	for _, s := range l.releasedFrom(after + 1) {
		if bytes += s.bytes; s.last.Index >= through {
			return bytes
		}
	}
	after = max(after, l.base.Index)
	return bytes + entriesBytes(l.after(after)[:through-after])
}

// within returns the lowest index from which the entries up to through are in memory, and take at most limitBytes.
func (l *memoryLog) within(through uint64, limitBytes int) uint64 {
	for ; through > l.base.Index; through-- {
		if limitBytes -= entryBytes(l.after(through - 1)[0]); limitBytes < 0 {
			break
		}
	}
	return through
}
