package swarms

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Preview fetches into the cache what the announces among some commands will read.
//
// An announce finds its swarm, reads it, and finds its record there. Each step misses
// the cache and needs the one before, which is half the time of applying it. Here one
// step is taken for all the announces before the next, so that their misses overlap.
func (s *Store) Preview(commands [][]byte, announceCode byte) (sum int64) {
	var scratch [fsm.PreviewMax]struct {
		member model.MemberID
		hash   model.InfoHash
		swarm  *Swarm
		peer   *Peer
		packed *row
		number uint32 // in a storm, plus one
	}
	ahead := scratch[:0]
	for _, command := range commands {
		if len(command) > 0 && command[0] == announceCode {
			ahead = ahead[:len(ahead)+1]
			a, c := &ahead[len(ahead)-1], codec.Decoder(command[1:])
			a.member.Code(&c) // An encoded model.Announce begins with these two.
			a.hash.Code(&c)
		}
	}
	for i := range ahead {
		ahead[i].swarm = s.unpacked[ahead[i].hash]
	}
	q := s.sweepQueue
	for i := range ahead {
		if a := &ahead[i]; a.swarm == nil && q.index != nil {
			sum += int64(q.index[indexTag(&a.hash)&uint64(len(q.index)-1)])
		}
	}
	for i := range ahead {
		if a := &ahead[i]; a.swarm == nil {
			if n, found := q.find(&a.hash); found {
				a.packed = q.row(n)
			}
		}
	}
	for i := range ahead {
		sum += q.touch(ahead[i].packed)
	}
	for i := range ahead {
		if sw := ahead[i].swarm; sw != nil { // one field in each of its cache lines
			sum += sw.Size + sw.Watches + int64(len(sw.peers)+len(sw.wide)+len(sw.index)) + sw.pendingAtMs
		}
	}
	for i := range ahead {
		if a := &ahead[i]; a.swarm != nil {
			if record := a.swarm.NewestOf(a.member); record != NoPeer {
				a.peer = &a.swarm.peers[record]
				sum += a.peer.HeardAtMs
			}
		}
	}
	for i := range ahead {
		if p := ahead[i].peer; p != nil && s.Counters.V1 == nil {
			sum += int64(len(s.Counters.Get(p)))
		}
	}
	for i := range ahead {
		if a := &ahead[i]; a.peer != nil && a.swarm.Storm != nil {
			if number, known := a.swarm.Storm.Number(a.member); known {
				a.number = number + 1
			}
		}
	}
	for i := range ahead {
		if a := &ahead[i]; a.number != 0 {
			sum += a.swarm.Storm.Touch(a.number - 1)
		}
	}
	return sum
}

// touch reads each cache line of the body of r, which may be nil.
func (q *swarmQueue) touch(r *row) (sum int64) {
	const lineBytes = 64
	if r == nil {
		return 0
	}
	for at, body := 0, q.bodies.Get(r.body); at < len(body); at += lineBytes {
		sum += int64(body[at])
	}
	return sum
}
