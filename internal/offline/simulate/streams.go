package simulate

import (
	"encoding/binary"
	"math/rand/v2"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// stream is the source of world.random. Ordinarily one serves the whole run, so that a single
// further draw, for one more audit, changes everything after it. With Config.Paired each event, and each
// choice of a peer, has a stream of its own. Its key says what the event is, and not what came before it.
type stream struct {
	rand.PCG
	key uint64
	// scheduled counts the events that were put in the calendar under this key.
	scheduled uint64
}

// childKey names the next event that is scheduled.
func (s *stream) childKey() uint64 {
	s.scheduled++
	return model.Mix(s.key + s.scheduled)
}

// branch turns a paired run to the stream of a subject and an occasion, and returns the one that it left.
func (w *world) branch(subject, occasion uint64) (left stream) {
	if w.paired {
		left, w.stream = w.stream, stream{key: model.Mix(subject + model.Mix(occasion))}
		w.stream.Seed(w.stream.key, model.Mix(w.stream.key))
	}
	return left
}

// rejoin undoes branch.
func (w *world) rejoin(left stream) {
	if w.paired {
		w.stream = left
	}
}

// key names the peer alike in all runs of one seed.
func (p *peer) key() uint64 {
	ip := p.addr.Addr().As16()
	return model.Mix(binary.BigEndian.Uint64(p.swarm.InfoHash[:]) + binary.BigEndian.Uint64(ip[8:])<<16 + uint64(p.addr.Port()))
}
