package neighbours

import "github.com/lanternhold/lanternhold/internal/core/model"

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
	return int64(n.heardMs) + n.charged + int64(g.seats[number].degree+ring[0]+ring[perLine]+ring[2*perLine]+ring[3*perLine])
}
