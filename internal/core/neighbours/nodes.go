package neighbours

import (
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

// candidates draws members some at a time, so that the cache misses on their nodes overlap.
type candidates struct {
	drawn [12]uint32
	left  int
	// fetched only keeps the compiler from dropping the reads.
	fetched int64
}

func (c *candidates) next(g *Graph, random *rand.Rand) uint32 {
	if c.left == 0 {
		for i := range c.drawn {
			c.drawn[i] = random.Uint32N(uint32(len(g.nodes)))
		}
		for _, i := range c.drawn {
			c.fetched += g.nodes[i].left + int64(g.nodes[i].degree)
		}
		c.left = len(c.drawn)
	}
	c.left--
	return c.drawn[len(c.drawn)-1-c.left]
}
