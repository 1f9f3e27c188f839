package torrent

import "github.com/lanternhold/lanternhold/internal/core/model"

// swarmStore holds a shard's swarms and their records, and hides which are packed (packed.go).
//
//   - Every swarm has one row in sweepQueue. That row says unpacked exactly if the swarm is in unpacked.
//   - A *swarm lasts until the next settle, or for as long as mayPack is false.
//   - A swarm changes only after its preserve, and a record only through edit (lazy_snapshot.go).
//   - What is packed differs between replicas, so it never shows in a result.
type swarmStore struct {
	frame
	sweepQueue *swarmQueue
	unpacked   map[model.InfoHash]*swarm
	counters   *counters
	packer     packer
}

func newSwarmStore(f *frame) swarmStore {
	return swarmStore{frame: *f, sweepQueue: new(swarmQueue), unpacked: map[model.InfoHash]*swarm{}, counters: newCounters(&f.policy)}
}

// swarm returns that of a torrent, or nil. It lasts until the call ends.
func (s *swarmStore) swarm(hash model.InfoHash) *swarm {
	if sw := s.unpacked[hash]; sw != nil {
		return s.touch(sw)
	}
	if n, found := s.sweepQueue.find(&hash); found {
		return s.swarmAt(n)
	}
	return nil
}

// changing returns the swarm of a torrent that is about to change, or nil.
func (s *swarmStore) changing(hash model.InfoHash) *swarm {
	sw := s.swarm(hash)
	if sw != nil {
		sw.preserve()
	}
	return sw
}

func (s *swarmStore) touch(sw *swarm) *swarm {
	if !sw.touched {
		sw.touched, s.packer.touched = true, append(s.packer.touched, sw)
	}
	return sw
}

// addSwarm puts a new swarm at the back of the queue.
func (s *swarmStore) addSwarm(sw *swarm) {
	sw.row, s.unpacked[sw.hash] = s.sweepQueue.push(row{hash: sw.hash, unpacked: true}), sw
}
