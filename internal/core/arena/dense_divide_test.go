package arena_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/arena"
)

// owned is a set with what its owners know.
type owned struct {
	arena.Dense
	slots map[uint32]arena.Slot
	want  map[uint32][]byte
}

func newOwned() *owned { return &owned{slots: map[uint32]arena.Slot{}, want: map[uint32][]byte{}} }

func (o *owned) moved(owner uint32, to arena.Slot) { o.slots[owner] = to }

func (o *owned) change(random *rand.Rand, owner uint32) {
	length := []int{20, 500, 9000}[random.IntN(3)]
	o.slots[owner] = o.Resize(o.slots[owner], owner, length, o.moved)
	o.want[owner] = bytes.Repeat([]byte{byte(owner), byte(random.Uint32())}, length/2)
	copy(o.Get(o.slots[owner]), o.want[owner])
}

func TestBothPartsOfADividedSetKeepTheirStringsAndGoOn(t *testing.T) {
	const heirsFrom = 1 << 20
	random := rand.New(rand.NewPCG(7, 1))
	for round := range 60 {
		owners, percent := uint32(1+random.IntN(1<<random.IntN(11))), []int{0, 3, 50, 97, 100}[round%5]
		kept, taken := newOwned(), newOwned()
		for owner := range owners {
			if kept.change(random, owner); random.IntN(100) < percent {
				taken.want[heirsFrom+owner] = kept.want[owner]
			}
		}
		taken.Dense = kept.Divide(func(owner uint32) (uint32, bool) { return heirsFrom + owner, taken.want[heirsFrom+owner] != nil }, kept.moved, taken.moved)
		for heir := range taken.want {
			delete(kept.slots, heir-heirsFrom)
			delete(kept.want, heir-heirsFrom)
		}
		for range owners {
			kept.change(random, random.Uint32N(2*owners))
			taken.change(random, heirsFrom+random.Uint32N(2*owners))
		}
		for _, part := range []*owned{kept, taken} {
			for owner, want := range part.want {
				if !bytes.Equal(part.Get(part.slots[owner]), want) {
					t.Fatalf("round %d: the string of %d has changed", round, owner)
				}
			}
		}
	}
}
