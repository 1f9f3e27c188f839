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

func TestALongListIsSearchedHoweverItsIDsAreSpread(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for name, draw := range map[string]func() uint64{
		"dense":  func() uint64 { return 1 + random.Uint64N(6000) },
		"even":   random.Uint64,
		"skewed": func() uint64 { return random.Uint64() >> random.IntN(64) },
	} {
		members := make([]model.MemberID, 3*interpolatedFrom)
		for i := range members {
			members[i] = model.MemberID(draw())
		}
		items, sorted := Insert([]Key(nil), slices.Clone(members)), Sorted(members)
		finder := NewFinder(items)
		for _, listed := range sorted {
			for _, member := range []model.MemberID{listed - 1, listed, listed + 1} {
				want, found := slices.BinarySearch(sorted, member)
				if got := Index(items, member); found && got != want || !found && got != -1 || finder.Index(member) != got {
					t.Fatalf("%s: member %d is at %d", name, member, got)
				}
			}
		}
	}
}
