package neighbours

import (
	"math"
	"math/bits"
	"math/rand/v2"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Members are numbered from zero as they join, so that a caller can keep an array about them.

// Number returns a member's number, if it has one.
func (g *Graph) Number(member model.MemberID) (number uint32, known bool) {
	number, known = g.byMember[member]
	return number, known
}

// Len returns how many members have a number.
func (g *Graph) Len() int { return len(g.nodes) }

// Member is the reverse of Number.
func (g *Graph) Member(number uint32) model.MemberID { return g.record.Members[number] }

// Listed returns the numbers of the neighbours that a member may be shown, valid until the next change.
func (g *Graph) Listed(member model.MemberID) []uint32 {
	self, known := g.byMember[member]
	if !known {
		return nil
	}
	return g.listed(self)
}

// Touch reads what an announce of the member with this number will, and returns a sum of it.
func (g *Graph) Touch(number uint32) int64 {
	const perLine = 16
	n, ring := &g.nodes[number], g.ring(number)
	return n.uploaded + int64(n.degree+ring[0]+ring[perLine]+ring[2*perLine])
}

// gradeOf rounds an amount that a member wants, and keeps the order of amounts.
func (g *Graph) gradeOf(left int64) uint16 {
	return uint16(min(max(0, left)>>max(0, bits.Len64(uint64(g.size))-16), math.MaxUint16))
}

func (g *Graph) regrade() {
	g.grades = g.grades[:0]
	for i := range g.nodes {
		g.grades = append(g.grades, g.gradeOf(g.nodes[i].left))
	}
}

func (g *Graph) seed(seed uint64) {
	if g.source.Seed(seed, 0); g.random == nil {
		g.random = rand.New(&g.source)
	}
}

// misfit stands for a candidate whose grade is out of range.
const misfit = math.MaxUint32

// candidates draws members some at a time, so that the cache misses on their nodes overlap.
type candidates struct {
	least, most uint16 // grades
	drawn       [12]uint32
	left        int
	// fetched only keeps the compiler from dropping the reads.
	fetched int64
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
		c.drawn[i] = g.random.Uint32N(uint32(len(g.nodes)))
	}
	// No branch depends on a grade, so that these reads overlap too. A misfit fetches the first node instead.
	var fitting [len(c.drawn)]uint32
	for i, number := range c.drawn {
		var out uint32
		if g.grades[number]-c.least > c.most-c.least {
			out = misfit
		}
		c.drawn[i], fitting[i] = number|out, number&^out
	}
	for _, number := range fitting {
		c.fetched += g.nodes[number].left + int64(g.nodes[number].degree)
	}
	c.left = len(c.drawn)
}
