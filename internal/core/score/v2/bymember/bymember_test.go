package bymember

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestListsAgreeWithAMap(t *testing.T) {
	type item struct {
		Key
		count int
	}
	random, counts := rand.New(rand.NewPCG(1, 2)), map[model.MemberID]int{}
	var items []item
	for range 50 {
		members := make([]model.MemberID, random.IntN(10))
		for i := range members {
			members[i] = model.MemberID(random.IntN(100))
		}
		items = Insert(items, slices.Clone(members))
		for _, member := range members {
			counts[member]++
			Find(items, member).count++
		}
	}
	same := slices.EqualFunc(items, slices.Sorted(maps.Keys(counts)), func(it item, member model.MemberID) bool { return it == item{Key{member}, counts[member]} })
	if !same || Find(items, 100) != nil {
		t.Errorf("got %v, want %v", items, counts)
	}
}
