package radix

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestItSortsAsAStableSortDoes(t *testing.T) {
	type item struct {
		n        int64
		position int
	}
	byNumber := func(a, b item) int { return cmp.Compare(a.n, b.n) }
	random := rand.New(rand.NewPCG(1, 2))
	for round := range 3000 {
		got := make([]item, random.IntN(20*insertedMax)>>random.IntN(6))
		base, shift := int64(random.Uint64())>>random.IntN(64), random.IntN(65)
		for i := range got {
			got[i] = item{base + int64(random.Uint64())>>shift, i}
		}
		slices.SortStableFunc(got[:len(got)>>random.IntN(4)], byNumber)
		want := slices.SortedStableFunc(slices.Values(got), byNumber)
		if Sort(got, func(it *item) uint64 { return Signed(it.n) }); !slices.Equal(got, want) {
			t.Fatalf("round %d: got %v, want %v", round, got, want)
		}
	}
}
