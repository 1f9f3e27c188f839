package ledger

import (
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/slots"
)

// memberIndex finds a member's position in a table. It takes a quarter of a map's memory, so
// more of it stays in the cache. The zero value is empty. memberAt reads the table.
type memberIndex struct{ slots slots.Table }

func hashOfMember(member model.MemberID) uint64 { return model.Mix(uint64(member)) }

func (x *memberIndex) find(member model.MemberID, memberAt func(int) model.MemberID) (position int, known bool) {
	position, _ = x.slots.Find(hashOfMember(member), func(i int) bool { return memberAt(i) == member })
	return position, position >= 0
}

// addLast follows the appending of a row, after which the table has so many.
func (x *memberIndex) addLast(rows int, memberAt func(int) model.MemberID) {
	if rows > x.slots.Cap() {
		x.rebuild(rows, memberAt)
	} else {
		x.slots.Add(hashOfMember(memberAt(rows-1)), rows-1)
	}
}

func (x *memberIndex) rebuild(rows int, memberAt func(int) model.MemberID) {
	const roomMin = 16
	x.slots = slots.New(rows + rows/2 + roomMin)
	for i := range rows {
		x.slots.Add(hashOfMember(memberAt(i)), i)
	}
}

// guess is find without a look at any row, so it may return another member's position, or zero.
func (x *memberIndex) guess(member model.MemberID) int {
	return max(0, x.slots.Guess(hashOfMember(member)))
}
