package directory

import (
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// The hashes are few and lie at the table's end, so that they collide and wrap.
func TestRowIndexAgreesWithASet(t *testing.T) {
	const rows = 300
	random := rand.New(rand.NewPCG(1, 2))
	for _, spread := range []uint32{1, 7, 200} {
		hash := func(row uint32) uint32 { return ^(row * 31 % spread) }
		var index rowIndex
		var present [rows]bool
		for step := range 3000 {
			row := random.Uint32N(rows)
			present[row] = !present[row]
			if present[row] {
				index.add(hash(row), row)
			} else {
				index.remove(hash(row), row)
			}
			for want := range uint32(rows) {
				got, found := index.find(hash(want), func(row uint32) bool { return row == want })
				if found != present[want] || found && got != want {
					t.Fatalf("spread %d, step %d: row %d gave %d, %v", spread, step, want, got, found)
				}
			}
		}
	}
}

// With the narrow mask all rows fall into one part, which then outgrows the room that an even spread needs.
func TestAFilledIndexFindsTheRowsWithKeysAndGoesOnGrowing(t *testing.T) {
	for _, mask := range []uint32{1<<32 - 1, 1<<24 - 1} {
		for _, rows := range []uint32{0, 1, 12, 13, 16, 17, 3000, 20_000} {
			hash := func(row uint32) uint32 { return hashOfID(model.MemberID(row)) & mask }
			hasKey := func(row uint32) bool { return row%100 != 99 || row >= rows }
			var index rowIndex
			index.fill(int(rows), func(row uint32) (uint32, bool) { return hash(row), hasKey(row) })
			check := func(added uint32) {
				for want := range 2*rows + 1 {
					got, found := index.find(hash(want), func(row uint32) bool { return row == want })
					if found != (want < added && hasKey(want)) || found && got != want || index.len() != int(added-rows/100) {
						t.Fatalf("mask %x, %d rows of %d: row %d gave %d, %v", mask, added, rows, want, got, found)
					}
				}
			}
			check(rows)
			for row := rows; row < 2*rows; row++ {
				index.add(hash(row), row)
			}
			check(2 * rows)
		}
	}
}
