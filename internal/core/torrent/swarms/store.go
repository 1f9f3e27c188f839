package swarms

import (
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/frame"
)

// Store holds a shard's swarms and their records, and hides which are packed (open.go).
//
//   - Every swarm has one row in the table, and one place in the sweep queue.
//   - A *Swarm lasts until the next Settle, or for as long as mayPack is false.
//   - A swarm changes only after its Preserve, and a record only through Edit (lazy_snapshot.go).
//   - What is packed differs between replicas, so it never shows in a result.
type Store struct {
	*frame.Frame
	Counters *counters
	// Dormant has the totals of the torrents whose swarm has expired.
	Dormant map[model.InfoHash]Totals
	// Announces counts all that were applied. No client knows it, so it seeds draws.
	Announces int64

	// sweepQueue has the longest unswept first. Its items are never overwritten, so snapshots share them.
	sweepQueue []rowID
	table      *table
	packer     packer
	archive    fsm.Archive // only to pause and to step aside
}

// NewStore returns an empty Store, which must be connected.
func NewStore(policy *model.Policy, archive fsm.Archive) Store {
	return Store{table: newTable(), Counters: newCounters(policy), Dormant: map[model.InfoHash]Totals{}, archive: archive}
}

// Connect gives it what it works with.
func (s *Store) Connect(f *frame.Frame) { s.Frame = f }

// Len counts the swarms.
func (s *Store) Len() int { return len(s.sweepQueue) }

// Find returns that of a torrent, or nil. It lasts until the call ends.
func (s *Store) Find(hash model.InfoHash) *Swarm {
	if id, found := s.table.find(&hash); found {
		return s.swarmAt(id)
	}
	return nil
}

// Changing returns the swarm of a torrent that is about to change, or nil.
func (s *Store) Changing(hash model.InfoHash) *Swarm {
	sw := s.Find(hash)
	if sw != nil {
		sw.Preserve()
	}
	return sw
}

// Announced is Changing for the torrent of an announce. If that can need the buffer only for a claim, Buffer may be nil until OpenBuffer.
func (s *Store) Announced(a *model.Announce) *Swarm {
	id, found := s.table.find(&a.InfoHash)
	if !found {
		return nil
	}
	sw := s.openAlone(id)
	if needsBuffer := a.Terms.Padding != 0 || a.Admission >= model.AdmitKnownPeers || a.Event == model.EventStopped; needsBuffer || !s.table.row(id).is(rowOnlyClaims) {
		sw.takeBuffer()
	}
	sw.Preserve()
	return sw
}

// openAlone is open for a caller that shows the buffer to no draft.
func (s *Store) openAlone(id rowID) *Swarm {
	sw := s.open(id)
	sw.mayRecycle = sw.store != nil
	return sw
}

// FindOrAdd is Changing, but creates the swarm if need be.
func (s *Store) FindOrAdd(hash model.InfoHash) *Swarm {
	sw := s.Changing(hash)
	if sw == nil {
		sw = s.touch(s.packer.newSwarm())
		sw.Hash, sw.sweptAtMs, sw.FirstAtMs = hash, s.Clock.NowMs, s.Clock.NowMs
		if past, ok := s.Dormant[hash]; ok {
			sw.Totals, sw.FirstAtMs = past, 0 // it is anything but fresh
			delete(s.Dormant, hash)
		}
		s.addSwarm(sw)
	}
	return sw
}

func (s *Store) touch(sw *Swarm) *Swarm {
	if !sw.touched {
		sw.touched, s.packer.touched = true, append(s.packer.touched, sw)
	}
	return sw
}

// addSwarm puts a new swarm at the back of the queue.
func (s *Store) addSwarm(sw *Swarm) {
	sw.row = s.table.add(&row{hash: sw.Hash, state: rowOpen})
	s.table.objectOf(s.table.row(sw.row)).swarm = sw
	s.sweepQueue = append(s.sweepQueue, sw.row)
}

// BeginQuery comes before a call that changes nothing.
func (s *Store) BeginQuery() { s.packer.reading = true }

// EndQuery follows BeginQuery.
func (s *Store) EndQuery() {
	s.Settle(0)
	s.packer.reading = false
}

// pauseAt lets the host pause a long loop, at some of its steps.
func (s *Store) pauseAt(step int) {
	if step%64 == 63 {
		fsm.Pause(s.archive)
	}
}

// NeverPack keeps every swarm open. It is for the twin that tests compare a shard with.
func (s *Store) NeverPack() { s.packer.never = true }

// CountPacked counts the swarms that are packed.
func (s *Store) CountPacked() (packed int) {
	for _, r := range s.table.all() {
		if !r.is(rowOpen) {
			packed++
		}
	}
	return packed
}
