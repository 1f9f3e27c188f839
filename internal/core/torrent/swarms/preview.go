package swarms

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// previewed is how far the preview of one announce has come.
type previewed struct {
	member model.MemberID
	hash   uint64
	row    *row
	// swarm is set if it is open, and then peer once that is known.
	swarm  *Swarm
	peer   *Peer
	number uint32 // in a storm, plus one
}

// Preview fetches into the cache what the announces among some commands will read.
//
// An announce finds its swarm, reads it, and finds its record there. Each step misses
// the cache and needs the one before, which is half the time of applying it. Here one
// step is taken for all the announces before the next, so that their misses overlap.
func (s *Store) Preview(commands [][]byte, announceCode byte) (sum int64) {
	var scratch [fsm.PreviewMax]previewed
	t, ahead := s.table, scratch[:0]
	for _, command := range commands {
		if len(command) > 0 && command[0] == announceCode {
			ahead = ahead[:len(ahead)+1]
			var hash model.InfoHash
			a, c := &ahead[len(ahead)-1], codec.Decoder(command[1:])
			a.member.Code(&c) // An encoded model.Announce begins with these two.
			hash.Code(&c)
			a.hash = hashOf(&hash)
		}
	}
	return t.previewRows(ahead) + t.previewPacked(ahead) + s.previewOpen(ahead)
}

// FetchAhead is for each step of a loop over so many torrents. At some it fetches the next swarms and their buffers into the cache.
func (s *Store) FetchAhead(step, count int, hashAt func(step int) *model.InfoHash) {
	if step%sweepAhead != 0 {
		return
	}
	var scratch [sweepAhead]previewed
	t, ahead := s.table, scratch[:min(sweepAhead, count-step)]
	for i := range ahead {
		ahead[i].hash = hashOf(hashAt(step + i))
	}
	sum := t.previewRows(ahead)
	for i := range ahead {
		if r := ahead[i].row; r != nil && r.body != 0 {
			sum += int64(t.bodies.Touch(r.body, fetchedBytesMax))
		}
	}
	for i := range ahead {
		if r := ahead[i].row; r != nil && t.bufferOf(r) != nil {
			sum += t.bufferOf(r).Touch()
		}
	}
	t.fetched += byte(sum)
}

func (t *table) previewRows(ahead []previewed) (sum int64) {
	for i := range ahead {
		sum += int64(t.index.Touch(ahead[i].hash))
	}
	for i := range ahead {
		if position := t.index.Guess(ahead[i].hash); position >= 0 {
			ahead[i].row = t.row(rowID(position))
		}
	}
	for i := range ahead {
		if a := &ahead[i]; a.row != nil {
			a.swarm = t.swarmOf(a.row)
		}
	}
	return sum
}

func (t *table) previewPacked(ahead []previewed) (sum int64) {
	for i := range ahead {
		if r := ahead[i].row; r != nil && r.body != 0 {
			sum += int64(t.bodies.Touch(r.body, 1+keyBytes*int(r.records)))
		}
	}
	for i := range ahead {
		r := ahead[i].row
		if r == nil || r.body == 0 {
			continue
		}
		b := t.bodyOf(r)
		factsAt := b.tailAt(b.records)
		sum += int64(b.bytes[factsAt] + b.bytes[len(b.bytes)-1])
		if own := int(b.newestBefore(b.records, ahead[i].member)); own != NoPeer {
			sum += touchLines(b.detail(own)[:]) + touchLines(b.bytes[b.tailAt(own):b.tailAt(own+1)])
		}
	}
	return sum
}

func (s *Store) previewOpen(ahead []previewed) (sum int64) {
	for i := range ahead {
		if sw := ahead[i].swarm; sw != nil { // one field in each of its cache lines
			sum += int64(sw.Hash[0]) + sw.Size + sw.Watches + int64(len(sw.peers)+len(sw.wide)+sw.index.Cap()+len(sw.Held)) + sw.pendingAtMs + int64(len(sw.body.bytes))
		}
	}
	for i := range ahead {
		if a := &ahead[i]; a.swarm != nil {
			sum += int64(a.swarm.index.Touch(model.Mix(uint64(a.member))))
			if a.swarm.Buffer != nil {
				sum += a.swarm.Buffer.Touch()
			}
			if a.swarm.Storm != nil {
				sum += a.swarm.Storm.TouchMember(a.member)
			}
		}
	}
	for i := range ahead {
		if a := &ahead[i]; a.swarm != nil {
			if record := a.swarm.index.Guess(model.Mix(uint64(a.member))); record != NoPeer {
				a.peer = &a.swarm.peers[record]
				sum += int64(a.peer.Member) + a.peer.HeardAtMs
			}
		}
	}
	for i := range ahead {
		if p := ahead[i].peer; p != nil && s.Counters.V1 == nil {
			sum += int64(s.Counters.arena.Touch(p.counted))
		}
	}
	for i := range ahead {
		if a := &ahead[i]; a.peer != nil && a.swarm.Buffer != nil {
			sum += a.swarm.Buffer.TouchClaim(a.peer.Claim)
		}
	}
	for i := range ahead {
		if a := &ahead[i]; a.peer != nil && a.swarm.Storm != nil {
			a.number = uint32(1 + a.swarm.Storm.GuessNumber(a.member))
		}
	}
	for i := range ahead {
		if a := &ahead[i]; a.number != 0 {
			sum += a.swarm.Storm.Touch(a.number - 1)
		}
	}
	return sum
}

// touchLines reads each cache line of some bytes.
func touchLines(bytes []byte) (sum int64) {
	const lineBytes = 64
	for at := 0; at < len(bytes); at += lineBytes {
		sum += int64(bytes[at] + bytes[min(at+lineBytes, len(bytes))-1])
	}
	return sum
}
