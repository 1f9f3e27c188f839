package directory

import (
	"math/rand/v2"
	"testing"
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
