package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// Raft takes entries during a turn, which must not wait for the disk. So a leader reads released
// entries ahead of each follower that needs them, and holds them until that has acknowledged them.

// readDivisor is the share of Config.SnapshotAfterBytes that is read at once, by default one full append.
const readDivisor = 8

// window has the released entries that a follower is being sent. They are committed, and so never change.
type window struct {
	follower ID
	first    uint64
	entries  []*raftpb.Entry
	reading  bool
}

func (w *window) end() uint64 { return w.first + uint64(len(w.entries)) }

// readBackFrom returns what has been read back from an entry on, which may be nothing.
func (r *replica) readBackFrom(index uint64) []*raftpb.Entry {
	if r.lead == nil {
		return nil
	}
	for _, w := range r.lead.windows {
		if w.first <= index && index < w.end() {
			return w.entries[index-w.first:]
		}
	}
	return nil
}

// keepReadingBack lets a follower catch up at its own pace, and not by one read in a tick.
func (r *replica) keepReadingBack() {
	if r.lead != nil && len(r.lead.windows) > 0 {
		r.readBack()
	}
}

// readBack moves a leader's windows along with its followers.
func (r *replica) readBack() {
	earlier := r.lead.windows
	if r.lead.windows = nil; len(r.log.released) == 0 {
		return
	}
	r.eachProgress(func(id ID, progress *tracker.Progress) {
		next := progress.Next
		if next <= r.log.stored.Index || next > r.log.base.Index || progress.State == tracker.StateSnapshot || !r.host.reachable(id.Node()) {
			return
		}
		w := &window{follower: id, first: next}
		if i := slices.IndexFunc(earlier, func(w *window) bool { return w.follower == id && w.first <= next && next <= w.end() }); i >= 0 {
			w = earlier[i]
		}
		if acknowledged := min(progress.Match+1, next); acknowledged > w.first {
			w.first, w.entries = acknowledged, w.entries[acknowledged-w.first:]
		}
		r.lead.windows = append(r.lead.windows, w)
		if !w.reading && w.end() <= r.log.base.Index && entriesBytes(w.entries[next-w.first:]) < appendBytesMax {
			r.extend(w)
		}
	})
}

// extend reads only after a sync: an entry may be applied, and released, before this node's own Log has it.
func (r *replica) extend(w *window) {
	h, from, through := r.host, w.end(), r.log.base.Index
	w.reading = true
	h.afterSync(func() {
		h.env.Log.Read(r.group.name, from, max(1, h.config.SnapshotAfterBytes/readDivisor), func(entries []*raftpb.Entry, err error) {
			w.reading = false
			switch {
			case r.retired || from <= r.log.stored.Index:
			case len(entries) == 0:
				// Its follower will get a snapshot. If the Log is damaged, it says so when it has mended itself.
				h.env.Logger.Error("entries of the log cannot be read back", "shard", r.group.name.String(), "from", from, "error", err)
				r.log.unstore(r.log.base.Index)
			default:
				h.counters[logsReadBack]++
				w.entries = append(w.entries, entries[:min(uint64(len(entries)), through+1-from)]...)
				r.keepReadingBack()
			}
		})
	})
}
