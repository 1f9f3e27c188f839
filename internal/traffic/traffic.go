// Package traffic finds the addresses and members that send one node the most requests, and that it refuses the most.
//
// It must not slow an announce, least of all in a flood. So it counts a random sample of a few hundred requests a second,
// each with the weight of all that it stands for, and every request on a quiet site. The sample goes into a summary of
// fixed size for each minute. All of it is in memory, takes under 5 MiB, and is forgotten after an hour.
// See journal/tracing-floods.md.
package traffic

import (
	"math/bits"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// MinutesMax is how far back a report reaches.
	MinutesMax = 60
	// drawsPerSec is the rate past which requests are sampled more thinly.
	drawsPerSec = 512
	// networkBits6 is the part of an IPv6 address that one subscriber usually has to itself.
	networkBits6 = 64
)

// Request is one that a node has answered.
type Request struct {
	From netip.Addr
	// Member is zero if the passkey is nobody's.
	Member model.MemberID
	// Cause is set for a refusal. Without one it counts as none, whatever its draw.
	Cause model.Cause
}

// Log is safe for concurrent use. Its zero value is empty.
type Log struct{ all, refused stream }

// Draw says how many requests one stands for, among all and among the refused. It is zero for most on a busy node.
type Draw struct{ all, refused int64 }

// Draw decides whether a request is in the sample. It takes no lock, and writes to no shared memory.
func (l *Log) Draw(unixSec int64, refused bool) (draw Draw) {
	if draw.all = l.all.draw(unixSec); refused {
		draw.refused = l.refused.draw(unixSec)
	}
	return draw
}

// Add counts a request with its draw.
func (l *Log) Add(unixSec int64, draw Draw, r Request) {
	if draw.refused > 0 && r.Cause != 0 {
		l.refused.add(unixSec, draw.refused, r)
	}
	if r.Cause = 0; draw.all > 0 {
		l.all.add(unixSec, draw.all, r)
	}
}

// stream samples one kind of request.
type stream struct {
	// thinning has the last second for which it holds, above a byte with the log of the weight.
	thinning atomic.Int64

	mu sync.Mutex
	// second has had so many requests. drawn counts its draws since the weight last changed.
	second, requests, drawn int64
	// open is the latest minute, whose summaries are still being filled.
	open               minute
	addresses, members summary
	closed             [MinutesMax]minute
}

// minute has the largest counts of one.
type minute struct {
	number, requests   int64
	addresses, members []Row
}

func (s *stream) draw(unixSec int64) (weight int64) {
	thinning := s.thinning.Load()
	if weight = 1 << uint8(thinning); weight == 1 || unixSec > thinning>>8 {
		return 1
	}
	if rand.Int64()&(weight-1) != 0 {
		return 0
	}
	return weight
}

func (s *stream) add(unixSec, weight int64, r Request) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.thin(unixSec, weight)
	s.turnTo(unixSec / 60)
	s.open.requests += weight
	row := Row{Range: rangeOf(r.From), Member: r.Member, Cause: r.Cause, Count: weight, draws: 1}
	if row.Range.IsValid() {
		s.addresses.add(row.byAddress(), row)
	}
	if r.Member != 0 {
		s.members.add(row.byMember(), row)
	}
}

// thin sets each second's weight by the one before, and doubles it at once in a surge.
func (s *stream) thin(unixSec, weight int64) {
	shift := int64(uint8(s.thinning.Load()))
	if unixSec > s.second {
		shift = int64(bits.Len64(uint64(s.requests / (unixSec - s.second) / drawsPerSec)))
		s.second, s.requests, s.drawn = unixSec, 0, 0
	}
	s.requests += weight
	if s.drawn++; s.drawn > drawsPerSec {
		shift, s.drawn = shift+1, drawsPerSec/2
	}
	if thinning := (s.second+1)<<8 | shift; thinning != s.thinning.Load() {
		s.thinning.Store(thinning)
	}
}

// turnTo closes the open minute, if a later one has begun.
func (s *stream) turnTo(number int64) {
	if number <= s.open.number {
		return
	}
	s.closed[s.open.number%MinutesMax] = s.latest()
	s.open, s.addresses, s.members = minute{number: number}, nil, nil
}

func (s *stream) latest() minute {
	return minute{s.open.number, s.open.requests, s.addresses.largest(rowsKept), s.members.largest(rowsKept)}
}

func rangeOf(addr netip.Addr) netip.Prefix {
	addr = addr.Unmap()
	network, _ := addr.Prefix(min(addr.BitLen(), networkBits6)) // the length fits the family
	return network
}
