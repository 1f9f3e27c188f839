package v1

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestLargeListsMatchTheirNaiveTwins(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	memberOf := func(t *transfer) model.MemberID { return t.member }
	for keyBits := 0; keyBits <= 64; keyBits += 4 {
		items, base := make([]transfer, largeItems+random.IntN(1000)), random.Uint64()
		for i := range items {
			items[i] = transfer{member: model.MemberID(base + random.Uint64()>>(64-keyBits)), bytes: float64(i)}
		}
		want := slices.Clone(items)
		slices.SortStableFunc(want, func(a, b transfer) int { return cmp.Compare(a.member, b.member) })
		radixSort(items, func(t *transfer) uint64 { return uint64(t.member) })
		if !slices.Equal(items, want) {
			t.Fatalf("keys of %d bits are sorted wrongly", keyBits)
		}
		index := positionsOf(items, memberOf)
		for i := range items {
			member := items[i].member + model.MemberID(i%2)
			if got, want := locate(index, items, member, memberOf), search(items, member, memberOf); got != want {
				t.Fatalf("member %d is at %d, and was found at %d", member, want, got)
			}
		}
	}
}
