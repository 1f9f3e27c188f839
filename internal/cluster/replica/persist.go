package replica

import (
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
)

const (
	// unsyncedBytesMax bounds what waits for the disk. Past it, leaders refuse
	// commands. Followers are held back by Raft's flow control.
	unsyncedBytesMax = 128 << 20

	// A disk is slow after slowSyncsMin slow syncs in a row, or one that is stuck.
	// It stays so until it has had no slow sync for slowDiskMemory.
	slowSync       = 150 * time.Millisecond
	slowSyncsMin   = 3
	stuckSync      = 2 * time.Second
	slowDiskMemory = 10 * time.Second
)

// write is one call of Log.Append, and what waits for it.
type write struct {
	records   []Record
	waiting   []func()
	bytes     int
	startedAt time.Duration
}

// writer merges the records of all groups into one write per turn.
type writer struct {
	open          write
	underWay      []*write
	unsyncedBytes int
	slowSyncs     int
	countedAt     time.Duration // when the last of them ended
	slowUntil     time.Duration
	lastTook      [2]time.Duration
}

func (h *Host) write(record Record) {
	w := &h.writer
	h.groupByName[record.Group].recorded = true
	w.open.records = append(w.open.records, record)
	bytes := entriesBytes(record.Entries)
	w.open.bytes, w.unsyncedBytes = w.open.bytes+bytes, w.unsyncedBytes+bytes
}

// afterSync runs an action once all that was written before it is durable, and
// after every earlier such action.
func (h *Host) afterSync(action func()) {
	h.writer.open.waiting = append(h.writer.open.waiting, action)
}

func (h *Host) flushWrites() {
	w := &h.writer
	if h.writesNothing() {
		w.open = write{} // and all that waits for it never happens
	}
	for len(w.open.records) > 0 || len(w.open.waiting) > 0 {
		next := w.open
		w.open = write{}
		switch {
		case len(next.records) > 0:
			next.startedAt = h.awake
			w.underWay = append(w.underWay, &next)
			h.env.Log.Append(next.records, h.synced)
		case len(w.underWay) > 0:
			last := w.underWay[len(w.underWay)-1]
			last.waiting = append(last.waiting, next.waiting...)
		default:
			next.release()
		}
	}
}

func (h *Host) synced() {
	w := &h.writer
	done := w.underWay[0]
	w.underWay[0], w.underWay = nil, w.underWay[1:]
	w.unsyncedBytes -= done.bytes
	w.lastTook = [2]time.Duration{w.lastTook[1], h.awake - done.startedAt}
	w.judgeDisk(done.startedAt, h.awake)
	done.release()
}

func (w *writer) judgeDisk(startedAt, now time.Duration) {
	if now-startedAt < slowSync {
		w.slowSyncs = 0
		return
	}
	// All the writes that one long sync held up count as one.
	if startedAt >= w.countedAt {
		w.slowSyncs, w.countedAt = w.slowSyncs+1, now
	}
	if w.slowSyncs >= slowSyncsMin || now-startedAt > stuckSync || now < w.slowUntil {
		w.slowUntil = now + slowDiskMemory
	}
}

func (w *write) release() {
	for _, action := range w.waiting {
		action()
	}
}

func (h *Host) slowDisk() bool {
	w := &h.writer
	return !h.diskFull && (h.awake < w.slowUntil || len(w.underWay) > 0 && h.awake-w.underWay[0].startedAt > stuckSync)
}

// slowWriteTime estimates how long a write takes on a disk that is slow, and is zero on any other.
func (h *Host) slowWriteTime() time.Duration {
	if took := min(h.writer.lastTook[0], h.writer.lastTook[1], requestTimeout); took >= slowSync {
		return took
	}
	return 0
}

// diskStall returns how long the oldest write has been under way, once no request could wait for it.
func (h *Host) diskStall() time.Duration {
	if w := &h.writer; !h.diskFull && len(w.underWay) > 0 && h.awake-w.underWay[0].startedAt > requestTimeout {
		return h.awake - w.underWay[0].startedAt
	}
	return 0
}

func (h *Host) diskStalledOn(node roster.NodeID) bool {
	return h.nodeHeartbeatOf(node).info.DiskStall > 0
}
