package neighbours

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
)

// seat is what a draw reads of a candidate whose grade may suit. Seats are far smaller than nodes, so far more of them stay in the processor's cache.
type seat struct {
	degree uint32
	// The rest repeats its node.
	heardMs uint32
	stopped bool
}

// gradeOf rounds an amount that a member wants, and keeps the order of amounts.
func (g *Graph) gradeOf(left int64) uint16 {
	return uint16(min(max(0, left)>>max(0, bits.Len64(uint64(g.size))-16), math.MaxUint16))
}

// reseat follows a change of a node.
func (g *Graph) reseat(self uint32) {
	n, s := g.nodes.at(self), &g.seats[self]
	s.heardMs, s.stopped, g.grades[self] = n.heardMs, n.stopped, g.gradeOf(n.left)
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
	s, grade := &g.seats[i], g.grades[i]
	if grade < least || grade > most || s.stopped || !g.isRecent(s.heardMs, atMs) {
		return false
	}
	near := grade == most || grade == least && fits.least > math.MinInt64
	return !near || g.nodes.at(i).left >= fits.least && g.nodes.at(i).left <= fits.most
}

// draw pairs a member with up to count others, which are at most draws.
func (g *Graph) draw(self uint32, count int, atMs uint32, fits wanting) {
	var places [draws]*uint32
	ahead, paired := candidates{least: g.gradeOf(fits.least), most: g.gradeOf(fits.most)}, 0
	for ; paired < count; paired++ {
		var best uint32
		found := 0
		for ahead.tries = triesMax; found < 2; {
			i, ok := ahead.next(g)
			if !ok {
				break
			}
			if i == self || !g.suits(i, atMs, fits, ahead.least, ahead.most) || slices.Contains(g.listed(self), i) {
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

// drawnAtOnce is part of what a seed gives, since the founders' draws share one and each drops what it has left.
const drawnAtOnce = 12

// candidates draws members some at a time, so that the cache misses on their grades overlap, and then those on their seats.
type candidates struct {
	least, most uint16 // the grades that may suit
	// tries is how many more members may be drawn.
	tries int
	drawn [drawnAtOnce]uint32
	// left is how many of drawn are unused, and graded has a bit for each of those that has such a grade, lowest first.
	left   int
	graded uint
	// fetched only keeps the compiler from dropping the reads.
	fetched uint32
}

// next passes over members until one has a grade that may suit, or the tries run out.
func (c *candidates) next(g *Graph) (number uint32, ok bool) {
	for c.tries > 0 {
		if c.left == 0 {
			c.refill(g)
		}
		misfits := bits.TrailingZeros(c.graded)
		used := min(misfits+1, c.left, c.tries)
		c.left, c.tries, c.graded = c.left-used, c.tries-used, c.graded>>used
		if used > misfits {
			return c.drawn[drawnAtOnce-1-c.left], true
		}
	}
	return 0, false
}

func (c *candidates) refill(g *Graph) {
	for i := range c.drawn {
		c.drawn[i] = g.random.Uint32N(g.nodes.len)
	}
	least, most, graded := uint(c.least), uint(c.most), uint(0)
	for n, i := range c.drawn { // without a branch, which would fail half of the time
		grade := uint(g.grades[i])
		graded |= ^((grade - least) | (most - grade)) >> (bits.UintSize - 1) << n
	}
	for rest := graded; rest != 0; rest &= rest - 1 {
		c.fetched += g.seats[c.drawn[bits.TrailingZeros(rest)]].heardMs
	}
	c.left, c.graded = drawnAtOnce, graded
}
