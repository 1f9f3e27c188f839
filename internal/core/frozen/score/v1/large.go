package v1

import (
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// largeItems is the length from which a list is worth an index or a radix sort.
// Searching and sorting by comparison were two thirds of the time of a storm's window.
const largeItems = 512

// positions finds members in a list that is in order of member, for as long as no item
// is added or removed. It is nil for a short list.
type positions map[model.MemberID]int32

func positionsOf[T any](items []T, memberOf func(*T) model.MemberID) positions {
	if len(items) < largeItems {
		return nil
	}
	p := make(positions, len(items))
	for i := len(items) - 1; i >= 0; i-- {
		p[memberOf(&items[i])] = int32(i)
	}
	return p
}

// locate is search with the list's places.
func locate[T any](p positions, items []T, member model.MemberID, memberOf func(*T) model.MemberID) int {
	if p == nil {
		return search(items, member, memberOf)
	}
	if i, ok := p[member]; ok {
		return int(i)
	}
	return -1
}

// itemAt returns nil for the place -1.
func itemAt[T any](items []T, position int) *T {
	if position < 0 {
		return nil
	}
	return &items[position]
}

// radixSort sorts items by a key, and keeps the order of equal ones.
func radixSort[T any](items []T, key func(*T) uint64) {
	const digitBits = 11
	lowest, highest := uint64(math.MaxUint64), uint64(0)
	for i := range items {
		lowest, highest = min(lowest, key(&items[i])), max(highest, key(&items[i]))
	}
	from, to := items, make([]T, len(items))
	for shift := 0; (highest-lowest)>>shift > 0; shift += digitBits {
		digit := func(item *T) uint64 { return (key(item) - lowest) >> shift % (1 << digitBits) }
		var next [1<<digitBits + 1]int
		for i := range from {
			next[digit(&from[i])+1]++
		}
		for d := 1; d < len(next); d++ {
			next[d] += next[d-1]
		}
		for i := range from {
			d := digit(&from[i])
			to[next[d]] = from[i]
			next[d]++
		}
		from, to = to, from
	}
	copy(items, from)
}

// sortMembers returns members in rising order, each once.
func sortMembers(members []model.MemberID) []model.MemberID {
	if len(members) < largeItems {
		slices.Sort(members)
	} else {
		radixSort(members, func(member *model.MemberID) uint64 { return uint64(*member) })
	}
	return slices.Compact(members)
}
