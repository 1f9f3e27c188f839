package swarms

import (
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/frame"
)

// Store holds a shard's swarms and their records, and hides which are packed (packed.go).
//
//   - Every swarm has one row in sweepQueue. That row says unpacked exactly if the swarm is in unpacked.
//   - A *swarm lasts until the next settle, or for as long as mayPack is false.
//   - A swarm changes only after its preserve, and a record only through edit (lazy_snapshot.go).
//   - What is packed differs between replicas, so it never shows in a result.
type Store struct {
	*frame.Frame
	Counters *counters
	// Dormant has the totals of the torrents whose swarm has expired.
	Dormant map[model.InfoHash]Totals
	// Announces counts all that were applied. No client knows it, so it seeds draws.
	Announces int64

	sweepQueue *swarmQueue
	unpacked   map[model.InfoHash]*Swarm
	packer     packer
}

// NewStore returns an empty Store, which must be connected.
func NewStore(policy *model.Policy) Store {
	return Store{sweepQueue: new(swarmQueue), unpacked: map[model.InfoHash]*Swarm{}, Counters: newCounters(policy), Dormant: map[model.InfoHash]Totals{}}
}

// Connect gives it what it works with.
func (s *Store) Connect(f *frame.Frame) { s.Frame = f }

// Find returns that of a torrent, or nil. It lasts until the call ends.
func (s *Store) Find(hash model.InfoHash) *Swarm {
	if sw := s.unpacked[hash]; sw != nil {
		return s.touch(sw)
	}
	if n, found := s.sweepQueue.find(&hash); found {
		return s.swarmAt(n)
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

func (s *Store) touch(sw *Swarm) *Swarm {
	if !sw.touched {
		sw.touched, s.packer.touched = true, append(s.packer.touched, sw)
	}
	return sw
}

// addSwarm puts a new swarm at the back of the queue.
func (s *Store) addSwarm(sw *Swarm) {
	sw.row, s.unpacked[sw.Hash] = s.sweepQueue.push(row{hash: sw.Hash, unpacked: true}), sw
}

// EndQuery follows BeginQuery.
func (s *Store) EndQuery() {
	s.Settle(0)
	s.packer.reading = false
}

// FindOrAdd is changing, but creates the swarm if need be.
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
