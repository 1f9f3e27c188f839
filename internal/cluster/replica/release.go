package replica

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3/tracker"
)

// A replica needs the entries since its snapshot on its disk. In memory it needs only those that it has
// not applied, and those that a follower may lack. So when snapshots fall behind the log, a node releases
// the rest, and a follower that then turns out to need them waits for a new snapshot.

const (
	// heldMultiplier times Config.SnapshotAfterBytes is what a node holds of all its logs before it releases any.
	heldMultiplier = 16
	// The Log cannot move released entries out of an old file, and so keeps all later files too. A snapshot
	// ends that after releasedAgeMax at the latest.
	releasedAgeMax = 5 * time.Minute
	// Behind a snapshot or a release, these shares of Config.SnapshotAfterBytes stay in memory:
	// a little always, and more while a reachable follower still needs it. A follower that is
	// restarting gets all that it lacks or nothing. At the peak that covers about half a minute.
	tailDivisor          = 16
	tailMultiplier       = 8
	absentTailMultiplier = 2
)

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
			r.snapshots.wanted = r.snapshots.wanted || r.released() && h.awake-r.snapshots.takenAt > releasedAgeMax
		}
	}
	shareBytes := limitBytes / len(h.groups)
	for _, g := range h.groups {
		if r := g.replica; heldBytes > limitBytes && r != nil && r.log.bytes > shareBytes {
			r.release(min(r.applied, r.log.within(r.log.last().Index, shareBytes/2)))
		}
	}
}

// released reports whether the log in memory begins after the snapshot.
func (r *replica) released() bool { return r.log.base.Index > r.state.Snapshot.Index }

// release keeps the entries behind a snapshot that is under way, and those that can start a child.
func (r *replica) release(through uint64) {
	if through <= r.log.base.Index || r.snapshots.saving || r.guardsChild() {
		return
	}
	if r.shortenLog(through); r.released() {
		r.host.counters[logsReleased]++
		r.save(Record{Release: r.log.base.Index})
	}
}

// shortenLog discards from memory the entries up to an index, but for a tail that followers may need.
func (r *replica) shortenLog(through uint64) {
	needed, absentAt := through, through
	r.eachProgress(func(id ID, progress *tracker.Progress) {
		switch has := max(progress.Match, progress.PendingSnapshot, progress.Next-1); {
		case !r.host.reachable(id.Node()):
			absentAt = min(absentAt, cmp.Or(progress.Match, has))
		case progress.State == tracker.StateReplicate:
			needed = min(needed, progress.Match)
		default:
			needed = min(needed, has)
		}
	})
	r.log.compact(r.log.tailFrom(through, needed, absentAt, r.host.config.SnapshotAfterBytes))
}

// tailFrom returns the last entry to discard of those up to through. The slowest follower that
// can be reached has the log up to needed, and the slowest of the others up to absentAt.
func (l *memoryLog) tailFrom(through, needed, absentAt uint64, unitBytes int) uint64 {
	from := min(l.within(through, unitBytes/tailDivisor), max(needed, l.within(through, unitBytes*tailMultiplier)))
	if absentAt >= l.within(through, unitBytes*absentTailMultiplier) {
		return min(from, absentAt)
	}
	return from
}

// within returns the lowest index from which the entries up to through take at most limitBytes.
func (l *memoryLog) within(through uint64, limitBytes int) uint64 {
	for ; through > l.base.Index; through-- {
		if limitBytes -= entryBytes(l.after(through - 1)[0]); limitBytes < 0 {
			break
		}
	}
	return through
}
