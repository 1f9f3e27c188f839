package swarms

import (
	"container/heap"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/torrent/frame"
)

// KeepOwn takes other shards' torrents out of what a snapshot has. It changes nothing in place, since the other half of a split shares that.
func (s *Store) KeepOwn() {
	s.sweepQueue = slices.DeleteFunc(slices.Clone(s.sweepQueue), func(id rowID) bool { return !s.Owns(s.table.row(id).hash) })
	s.Dormant = frame.KeptKeys(s.Dormant, s.Owns)
}

// Drop frees the swarms of the other half of a split, once that is encoded.
func (s *Store) Drop(other *Store) {
	t := s.table
	for _, id := range other.sweepQueue {
		t.preservePacked(id)
		r := t.row(id)
		sw := t.swarmOf(r)
		if t.remove(id); sw != nil {
			s.discard(sw)
		}
	}
	t.reindex(t.index.Cap())
	// The schedules are filled in the queue's order, as a restore would.
	before := t.schedules
	t.schedules = [stageSealed]schedule{}
	for _, id := range s.sweepQueue {
		if r := t.row(id); r.stage() != stageNone {
			d := t.at(r.stage())
			d.entries = append(d.entries, before[r.stage()-1].entries[r.slot])
			r.slot = int32(len(d.entries) - 1)
			heap.Fix(d, int(r.slot))
		}
	}
}

// Recount shows visit each swarm but the packed ones in which no member leeches or has two records, and counts the listed peers of those.
// It must change nothing, and may find a packed swarm's Buffer nil.
func (s *Store) Recount(visit func(*Swarm)) (listed int64) {
	s.BeginQuery()
	defer s.EndQuery()
	for _, id := range s.sweepQueue {
		if r := s.table.row(id); !r.is(rowOpen|rowHasSpares) && r.leechers == 0 {
			listed += int64(r.seeders)
			continue
		}
		visit(s.open(id))
		s.Settle(0)
	}
	return listed
}

// SwarmBytes estimates, generously, what the swarms take in a snapshot. Growing its buffer would cost more than filling it.
func (s *Store) SwarmBytes() (bytes int) {
	const headBytes, recordBytesMore, weightBytes = 64, 16, 48
	for _, id := range s.sweepQueue {
		r := s.table.row(id)
		if sw := s.table.swarmOf(r); sw != nil {
			bytes += 2 * recordBytesUsual * len(sw.peers)
		} else {
			bytes += s.table.bodies.Cap(r.body) + recordBytesMore*int(r.records)
		}
		if buffer := s.table.bufferOf(r); buffer != nil {
			bytes += weightBytes * int(buffer.Weight())
		}
	}
	return bytes + headBytes*len(s.sweepQueue)
}
