package swarms

import (
	"container/heap"
	"iter"
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/torrent/frame"
)

// KeepOwn takes other shards' torrents out of what a snapshot has. It changes nothing in place, since the other half of a split shares that.
func (s *Store) KeepOwn() {
	kept := make([]rowID, 0, s.Len())
	for id, r := range s.table.inOrder(s.sweepQueue) {
		if s.Owns(r.hash) {
			kept = append(kept, id)
		}
	}
	s.sweepQueue = kept
	s.Dormant = frame.KeptKeys(s.Dormant, s.Owns)
}

// inOrder yields a queue's rows. It reads some ahead, so that they wait for memory together.
func (t *table) inOrder(queue []rowID) iter.Seq2[rowID, *row] {
	return func(yield func(rowID, *row) bool) {
		for ids := range slices.Chunk(queue, sweepAhead) {
			for _, id := range ids {
				t.fetched += t.row(id).records
			}
			for _, id := range ids {
				if !yield(id, t.row(id)) {
					return
				}
			}
		}
	}
}

// Half is the swarms that a split has taken out of a Store. It shares no memory with that.
type Half struct {
	table      *table
	counters   *counters
	sweepQueue []rowID
}

// HandOver takes out the swarms of the other half of a split. Their rows are copied, and their bodies and objects change hands.
func (s *Store) HandOver(other *Store) Half {
	from, to := s.table, newTable()
	half := Half{table: to, counters: newCounters(&s.Policy), sweepQueue: make([]rowID, 0, other.Len())}
	to.clients = clients{all: slices.Clone(from.clients.all), numbers: maps.Clone(from.clients.numbers)}
	to.reindex(other.Len())
	heirs := make([]rowID, from.made) // one more than each row's place in the half, or zero
	for id, r := range from.inOrder(other.sweepQueue) {
		from.preservePacked(id)
		heir := to.add(r)
		half.sweepQueue, heirs[id] = append(half.sweepQueue, heir), heir+1
		if to.row(heir).object = 0; r.object != 0 {
			*to.objectOf(to.row(heir)) = from.objects[r.object]
		}
		if sw := from.swarmOf(r); sw != nil {
			sw.Release()
			sw.row = heir
			for peers := range slices.Chunk(sw.peers, sweepAhead) {
				s.Counters.move(peers, half.counters)
			}
		}
		r.body = 0
		from.remove(id)
	}
	heirOf := func(owner uint32) (uint32, bool) { return uint32(heirs[owner] - 1), heirs[owner] != 0 }
	to.bodies = from.bodies.Divide(heirOf, from.noteMove, to.noteMove)
	from.reindex(from.index.Cap())
	to.refile(half.sweepQueue, &from.schedules)
	from.refile(s.sweepQueue, &from.schedules)
	return half
}

// Inherit fills an empty store.
func (s *Store) Inherit(half Half) {
	s.table, s.Counters, s.sweepQueue = half.table, half.counters, half.sweepQueue
}

// refile fills the schedules in the queue's order, as a restore would. The rows' slots are those in earlier.
func (t *table) refile(queue []rowID, earlier *[stageSealed]schedule) {
	before := *earlier
	t.schedules = [stageSealed]schedule{}
	for id, r := range t.inOrder(queue) {
		if r.stage() != stageNone {
			d, entry := t.at(r.stage()), before[r.stage()-1].entries[r.slot]
			entry.row, r.slot = id, int32(len(d.entries))
			d.entries = append(d.entries, entry)
			heap.Fix(d, int(r.slot))
		}
	}
}

// move puts the accounts of at most sweepAhead peers among other counters. Splits began with feature level 4, so none has an index.
func (k *counters) move(peers []Peer, to *counters) {
	var accounts [sweepAhead][]byte
	for i := range peers {
		accounts[i] = k.Get(&peers[i])
	}
	for i := range peers {
		p, was := &peers[i], peers[i].counted
		if p.counted = 0; len(accounts[i]) > 0 {
			to.Put(p, accounts[i])
		}
		k.arena.Release(was)
	}
}

// Recount shows visit each swarm but the packed ones in which no member leeches or has two records, and counts the listed peers of those.
// It must change nothing, and may find a packed swarm's Buffer nil.
func (s *Store) Recount(visit func(*Swarm)) (listed int64) {
	s.BeginQuery()
	defer s.EndQuery()
	var shown []rowID
	for id, r := range s.table.inOrder(s.sweepQueue) {
		if r.is(rowOpen|rowHasSpares) || r.leechers > 0 {
			shown = append(shown, id)
		} else {
			listed += int64(r.seeders)
		}
	}
	for ids := range slices.Chunk(shown, sweepAhead) {
		s.table.fetchBodies(ids)
		for _, id := range ids {
			visit(s.open(id))
			s.Settle(0)
		}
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
