package simulate

import "math/bits"

// parts is how many equal runs of pieces a torrent is tracked in. It is enough
// for availability to limit a young swarm, and few enough to compare in four words.
const parts = 256

type partSet [parts / 64]uint64

var allParts = partSet{^uint64(0), ^uint64(0), ^uint64(0), ^uint64(0)}

func (s partSet) without(other partSet) partSet {
	return partSet{s[0] &^ other[0], s[1] &^ other[1], s[2] &^ other[2], s[3] &^ other[3]}
}

func (s partSet) empty() bool { return s[0]|s[1]|s[2]|s[3] == 0 }

func (s partSet) count() (n int64) {
	for _, word := range s {
		n += int64(bits.OnesCount64(word))
	}
	return n
}

// pick returns a part of a set that is not empty, chosen by a random number.
func (s partSet) pick(random uint32) int {
	word, turn := int(random)%len(s), int(random>>8)%64
	for s[word] == 0 {
		word = (word + 1) % len(s)
	}
	return word*64 + (bits.TrailingZeros64(bits.RotateLeft64(s[word], -turn))+turn)%64
}

func (s *partSet) add(part int) { s[part/64] |= 1 << (part % 64) }

// wantsFrom reports whether the peer is interested in another.
func (p *peer) wantsFrom(from *peer) bool {
	return p.got < p.wants && (!p.tours() || p.wantedOnTour(from) > 0) && !from.have.without(p.have).empty()
}

// fetchable returns how many bytes the peer could take from another.
func (p *peer) fetchable(from *peer) int64 {
	partBytes := p.swarm.Size / parts
	wanted := p.wants - p.got
	if p.tours() {
		wanted = min(wanted, p.wantedOnTour(from))
	}
	return max(0, min(wanted, from.have.without(p.have).count()*partBytes-p.got%partBytes))
}

// fetch takes bytes that are fetchable, and first the parts that no leecher has had.
func (w *world) fetch(p, from *peer, bytes int64) {
	s := p.swarm
	partBytes := s.Size / parts
	for range (p.got+bytes)/partBytes - p.got/partBytes {
		choice := from.have.without(p.have)
		if rare := choice.without(s.spread); !rare.empty() {
			choice = rare
		}
		left := w.branch(^p.run.key, uint64(p.have.count()))
		part := choice.pick(w.random.Uint32())
		w.rejoin(left)
		p.have.add(part)
		if p.session == nil {
			s.spread.add(part)
		}
	}
	p.got += bytes
}
