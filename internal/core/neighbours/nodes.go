package neighbours

import (
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/slots"
)

// Members are numbered from zero as they join, so that a caller can keep an array about them.

// Number returns a member's number, if it has one.
func (g *Graph) Number(member model.MemberID) (number uint32, known bool) {
	i, _ := g.byMember.Find(model.Mix(uint64(member)), func(i int) bool { return g.record.Members[i] == member })
	return uint32(max(0, i)), i >= 0
}

// reindex makes room for as many members again.
func (g *Graph) reindex() {
	g.byMember = slots.New(2 * len(g.record.Members))
	for i, member := range g.record.Members {
		g.byMember.Add(model.Mix(uint64(member)), i)
	}
}

// TouchMember fetches into the cache what GuessNumber reads.
func (g *Graph) TouchMember(member model.MemberID) int64 {
	return int64(g.byMember.Touch(model.Mix(uint64(member))))
}

// GuessNumber returns a member's number, another's or -1.
func (g *Graph) GuessNumber(member model.MemberID) int {
	return g.byMember.Guess(model.Mix(uint64(member)))
}

// Len returns how many members have a number.
func (g *Graph) Len() int { return int(g.nodes.len) }

// Member is the reverse of Number.
func (g *Graph) Member(number uint32) model.MemberID { return g.record.Members[number] }

// Listed returns the numbers of the neighbours that a member may be shown, valid until the next change.
func (g *Graph) Listed(member model.MemberID) []uint32 {
	self, known := g.Number(member)
	if !known {
		return nil
	}
	return g.listed(self)
}

// Touch reads what an announce of the member with this number will, and returns a sum of it.
func (g *Graph) Touch(number uint32) int64 {
	const perLine = 16
	n, ring := g.nodes.at(number), g.ring(number)
	return int64(n.heardMs) + n.provedBytes + int64(g.record.Members[number]) + int64(g.seats[number].degree+ring[0]+ring[perLine]+ring[2*perLine]+ring[3*perLine])
}
