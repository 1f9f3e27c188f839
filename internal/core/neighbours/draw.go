package neighbours

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
)

// seat is what a draw reads of a candidate. Seats are an eighth of the nodes' size, so far more of them stay in the processor's cache.
type seat struct {
	degree uint32
	// The rest repeats its node. grade is the gradeOf what that wants.
	heardMs uint32
	grade   uint16
	stopped bool
}

// gradeOf rounds an amount that a member wants, and keeps the order of amounts.
func (g *Graph) gradeOf(left int64) uint16 {
	return uint16(min(max(0, left)>>max(0, bits.Len64(uint64(g.size))-16), math.MaxUint16))
}

// reseat follows a change of a node.
func (g *Graph) reseat(self uint32) {
	n, s := g.nodes.at(self), &g.seats[self]
	s.heardMs, s.grade, s.stopped = n.heardMs, g.gradeOf(n.left), n.stopped
}

func (g *Graph) reseatAll() {
	for self := range g.nodes.len {
		g.reseat(self)
	}
}

func (g *Graph) seed(seed uint64) {
	if g.source.Seed(seed, 0); g.random == nil {
		g.random = rand.New(&g.source)
	}
}

// wanting is the members that want at least and at most so many bytes.
type wanting struct{ least, most int64 }

// suits reports whether a candidate is present, and among those wanting so much. least and most are the grades of those bounds.
func (g *Graph) suits(i, atMs uint32, fits wanting, least, most uint16) bool {
	s := &g.seats[i]
	if s.grade < least || s.grade > most || s.stopped || !g.isRecent(s.heardMs, atMs) {
		return false
	}
	near := s.grade == most || s.grade == least && fits.least > math.MinInt64
	return !near || g.nodes.at(i).left >= fits.least && g.nodes.at(i).left <= fits.most
}

// draw pairs a member with up to count others, which are at most draws.
func (g *Graph) draw(self uint32, count int, atMs uint32, fits wanting) {
	var ahead candidates
	var places [draws]*uint32
	least, most, paired := g.gradeOf(fits.least), g.gradeOf(fits.most), 0
	for ; paired < count; paired++ {
		var best uint32
		found := 0
		for try := 0; try < triesMax && found < 2; try++ {
			i := ahead.next(g)
			if i == self || !g.suits(i, atMs, fits, least, most) || slices.Contains(g.listed(self), i) {
				continue
			}
			found++
			if found == 1 || g.seats[i].degree < g.seats[best].degree {
				best = i
			}
		}
		if found == 0 {
			break
		}
		g.pairs.add(evidence.Pair{self, best})
		*g.place(self) = best
		places[paired] = g.place(best)
	}
	for _, place := range places[:paired] { // together, so that their cache misses overlap
		*place = self
	}
}

// candidates draws members some at a time, so that the cache misses on their seats overlap.
type candidates struct {
	drawn [12]uint32
	left  int
	// fetched only keeps the compiler from dropping the reads.
	fetched uint32
}

func (c *candidates) next(g *Graph) uint32 {
	if c.left == 0 {
		c.refill(g)
	}
	c.left--
	return c.drawn[len(c.drawn)-1-c.left]
}

func (c *candidates) refill(g *Graph) {
	for i := range c.drawn {
		c.drawn[i] = g.random.Uint32N(g.nodes.len)
	}
	for _, i := range c.drawn {
		c.fetched += g.seats[i].heardMs
	}
	c.left = len(c.drawn)
}
