package conviction

import (
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// slotsMax bounds the slots that are kept (chosen: enough for betsMax bets, and as many vacancies).
const slotsMax = 2 * betsMax

// slots is the second order of the bets, in which a discarded trial moves no other bet. A trial
// that is due to be a bet opens the next slot, unless one is vacant in its swarm. A slot is vacant
// until a trial there sends its request, and counts as a lost bet meanwhile.
//
// Slots are numbered for life from 1.
type slots struct {
	// owners has, for each of the latest slots, the host of the trial that opened it.
	owners []model.HostID
	opened uint64
}

func (s *slots) codeSlots(c *codec.Coder) {
	codec.SliceOf(c, &s.owners, codec.Uint[model.HostID])
	codec.Uint(c, &s.opened)
}

// open returns the number of a new slot.
func (s *slots) open(owner model.HostID) uint64 {
	s.owners = newest(append(slices.Clip(s.owners), owner), slotsMax)
	s.opened++
	return s.opened
}

// skip opens slots that no bet will fill.
func (s *slots) skip(count uint64) {
	s.owners = newest(append(slices.Clip(s.owners), make([]model.HostID, min(count, slotsMax))...), slotsMax)
	s.opened += count
}

// eValue is the bar's statistic over the slots up to the last that one of the bets fills.
//
// A slot counts toward its owner's total. An enemy could discard trials until a lying host gets
// the slot, so a win there by another host adds to that host's total the 2 by which it beats a loss.
func (s *slots) eValue(bets []bet, points func(*bet) int) (best float64) {
	before := s.opened - uint64(len(s.owners))
	filled, end := make([]*bet, len(s.owners)), 0
	for i := range bets {
		if b := &bets[i]; b.slot > before {
			filled[b.slot-before-1], end = b, max(end, int(b.slot-before))
		}
	}
	var run stretch
	for i := end - 1; i >= 0; i-- {
		switch b, owner := filled[i], s.owners[i]; {
		case b != nil && b.host == owner:
			run.add(owner, points(b))
		case b != nil && points(b) > 0:
			run.add(owner, +1)
			run.credit(b.host, 2)
		default:
			run.add(owner, -1)
		}
		best = max(best, run.eValue(before+uint64(i)+1))
	}
	return best
}

// stretch sums the points of consecutive bets.
type stretch struct {
	points int
	hosts  []hostTotal
}

type hostTotal struct {
	host   model.HostID
	points int
}

func (r *stretch) add(host model.HostID, points int) {
	r.points += points
	r.credit(host, points)
}

// credit adds to a host's total alone.
func (r *stretch) credit(host model.HostID, points int) {
	i := slices.IndexFunc(r.hosts, func(t hostTotal) bool { return t.host == host })
	if i < 0 {
		i, r.hosts = len(r.hosts), append(r.hosts, hostTotal{host: host})
	}
	r.hosts[i].points += points
}

// eValue returns 4^(N-a-b)/(s(s+1)) for a stretch that starts at number s.
func (r *stretch) eValue(s uint64) float64 {
	var a, b int
	for _, t := range r.hosts {
		a, b = max(a, t.points), max(b, min(a, t.points))
	}
	start := float64(s)
	return math.Ldexp(1, 2*(r.points-a-b)) / float64(start*(start+1))
}
