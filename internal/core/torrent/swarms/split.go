package swarms

import (
	"container/heap"
	"maps"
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
	s.part(other, func(r *row) {
		if sw := s.table.swarmOf(r); sw != nil {
			s.discard(sw)
		}
	})
	s.table.refile(s.sweepQueue, &s.table.schedules)
}

// Half is the swarms that a split has taken out of a Store. It shares no memory with that.
type Half struct {
	table      *table
	counters   *counters
	sweepQueue []rowID
}

// HandOver is Drop that moves the swarms. A packed one is copied as it is, and an open one changes hands.
func (s *Store) HandOver(other *Store) Half {
	from, to := s.table, newTable()
	half := Half{table: to, counters: newCounters(&s.Policy), sweepQueue: make([]rowID, 0, other.Len())}
	to.clients = clients{all: slices.Clone(from.clients.all), numbers: maps.Clone(from.clients.numbers)}
	to.reindex(other.Len())
	s.part(other, func(r *row) {
		copied := *r
		copied.body, copied.object = 0, 0
		id := to.add(&copied)
		half.sweepQueue = append(half.sweepQueue, id)
		if r.body != 0 {
			body := from.bodies.Get(r.body)
			copy(to.resizeBody(id, len(body)), body)
		}
		if r.object != 0 {
			*to.objectOf(to.row(id)) = from.objects[r.object]
		}
		if sw := from.swarmOf(r); sw != nil {
			sw.Release()
			sw.row = id
			for i := range sw.peers {
				s.Counters.move(&sw.peers[i], half.counters)
			}
		}
	})
	to.refile(half.sweepQueue, &from.schedules)
	from.refile(s.sweepQueue, &from.schedules)
	return half
}

// Inherit fills an empty store.
func (s *Store) Inherit(half Half) {
	s.table, s.Counters, s.sweepQueue = half.table, half.counters, half.sweepQueue
}

// part shows take each row of the other half, and then removes it.
func (s *Store) part(other *Store, take func(*row)) {
	t := s.table
	for step, id := range other.sweepQueue {
		if step%sweepAhead == 0 {
			t.fetchBodies(other.sweepQueue[step:min(step+sweepAhead, other.Len())])
		}
		t.preservePacked(id)
		take(t.row(id))
		t.remove(id)
	}
	t.reindex(t.index.Cap())
}

// refile fills the schedules in the queue's order, as a restore would. The rows' slots are those in earlier.
func (t *table) refile(queue []rowID, earlier *[stageSealed]schedule) {
	before := *earlier
	t.schedules = [stageSealed]schedule{}
	for _, id := range queue {
		if r := t.row(id); r.stage() != stageNone {
			d, entry := t.at(r.stage()), before[r.stage()-1].entries[r.slot]
			entry.row, r.slot = id, int32(len(d.entries))
			d.entries = append(d.entries, entry)
			heap.Fix(d, int(r.slot))
		}
	}
}

// move puts p's account among other counters. Splits began with feature level 4, so it has no index.
func (k *counters) move(p *Peer, to *counters) {
	was := *p
	if p.counted = 0; len(k.Get(&was)) > 0 {
		to.Put(p, k.Get(&was))
	}
	k.Release(&was)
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
