package neighbours

import "github.com/lanternhold/lanternhold/internal/core/model"

// Members are numbered from zero as they join, so that a caller can keep an array about them.

// Number returns a member's number, if it has one.
func (g *Graph) Number(member model.MemberID) (number uint32, known bool) {
	number, known = g.byMember[member]
	return number, known
}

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
