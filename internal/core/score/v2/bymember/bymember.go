// Package bymember keeps lists in order of member, which makes their encoding, and
// every floating-point sum over them, independent of the order of arrival.
package bymember

import (
	"slices"
	"sort"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Key is embedded in the items of such a list.
type Key struct{ Member model.MemberID }

func (k *Key) key() *Key { return k }

// Item is a pointer to a struct that embeds Key.
type Item[T any] interface {
	*T
	key() *Key
}

// Index returns the position of a member's item, or -1.
func Index[T any, P Item[T]](items []T, member model.MemberID) int {
	at := func(i int) model.MemberID { return P(&items[i]).key().Member }
	from, to := 0, len(items)
	if to >= interpolatedFrom {
		from, to = narrow(len(items), at, member)
	}
	i := from + sort.Search(to-from, func(i int) bool { return at(from+i) >= member })
	if i == to || at(i) != member {
		return -1
	}
	return i
}

const (
	// interpolatedFrom is chosen. In a longer list most steps of a binary search miss the cache.
	interpolatedFrom = 1024
	// interpolationsMax is derived: evenly spread ids take about log log n.
	interpolationsMax = 5
)

// narrow returns the only range of a list that can hold a member. It takes a few steps of an
// interpolation search, so unevenly spread ids cost only those on top of a binary one.
func narrow(n int, at func(int) model.MemberID, member model.MemberID) (from, to int) {
	low, high := 0, n-1
	least, most := at(low), at(high)
	for step := 0; step < interpolationsMax && least < member && member < most && high-low > 1; step++ {
		guess := low + 1 + int(float64(member-least-1)/float64(most-least)*float64(high-low-1))
		guess = min(guess, high-1)
		if found := at(guess); found <= member {
			low, least = guess, found
		} else {
			high, most = guess, found
		}
	}
	switch {
	case member <= least:
		return low, low + 1
	case member >= most:
		return high, high + 1
	}
	return low, high
}

// Find returns a member's item, or nil.
func Find[T any, P Item[T]](items []T, member model.MemberID) *T {
	if i := Index[T, P](items, member); i >= 0 {
		return &items[i]
	}
	return nil
}

// Sorted returns members in rising order, each once. It reuses their memory.
func Sorted(members []model.MemberID) []model.MemberID {
	slices.Sort(members)
	return slices.Compact(members)
}

// Insert returns items with a zero item added for each of members that has none.
// It reorders members, and leaves pointers into items stale.
func Insert[T any, P Item[T]](items []T, members []model.MemberID) []T {
	members = Sorted(slices.DeleteFunc(members, func(member model.MemberID) bool { return Index[T, P](items, member) >= 0 }))
	old := len(items)
	items = append(items, make([]T, len(members))...)
	// Merging from the end moves each item once.
	for to := len(items) - 1; len(members) > 0; to-- {
		newest := members[len(members)-1]
		if old > 0 && P(&items[old-1]).key().Member > newest {
			old--
			items[to] = items[old]
			continue
		}
		items[to], members = *new(T), members[:len(members)-1]
		P(&items[to]).key().Member = newest
	}
	return items
}
