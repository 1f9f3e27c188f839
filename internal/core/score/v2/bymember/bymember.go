// Package bymember keeps lists in order of member, which makes their encoding, and
// every floating-point sum over them, independent of the order of arrival.
package bymember

import (
	"slices"
	"unsafe"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/radix"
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
	if len(items) == 0 {
		return -1
	}
	return column{unsafe.Pointer(&P(&items[0]).key().Member), unsafe.Sizeof(items[0])}.index(len(items), member)
}

// column is the keys of a list's items, which lie so many bytes apart. Generic code would make an indirect call for each that it reads.
type column struct {
	first  unsafe.Pointer
	stride uintptr
}

// at must be given a position in the list.
func (c column) at(i int) model.MemberID {
	return *(*model.MemberID)(unsafe.Add(c.first, uintptr(i)*c.stride))
}

// index searches a list of n items, and n is positive.
func (c column) index(n int, member model.MemberID) int {
	from := 0
	if n >= interpolatedFrom {
		var to int
		from, to = c.narrow(n, member)
		n = to - from
	}
	for ; n > 1; n -= n / 2 {
		if middle := from + n/2; c.at(middle-1) < member {
			from = middle
		}
	}
	if c.at(from) != member {
		return -1
	}
	return from
}

const (
	// interpolatedFrom is chosen. In a longer list most steps of a binary search miss the cache.
	interpolatedFrom = 1024
	// interpolationsMax is derived: evenly spread ids take about log log n.
	interpolationsMax = 5
)

// narrow returns the only range of a list that can hold a member. It takes a few steps of an
// interpolation search, so unevenly spread ids cost only those on top of a binary one.
func (c column) narrow(n int, member model.MemberID) (from, to int) {
	low, high := 0, n-1
	least, most := c.at(low), c.at(high)
	for step := 0; step < interpolationsMax && least < member && member < most && high-low > 1; step++ {
		guess := low + 1 + int(float64(member-least-1)/float64(most-least)*float64(high-low-1))
		guess = min(guess, high-1)
		if found := c.at(guess); found <= member {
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
	radix.Sort(members, func(member *model.MemberID) uint64 { return uint64(*member) })
	return slices.Compact(members)
}

// Insert returns items with a zero item added for each of members that has none.
// It reorders members, and leaves pointers into items stale.
func Insert[T any, P Item[T]](items []T, members []model.MemberID) []T {
	// In order, each search passes through what the last has fetched.
	members = slices.DeleteFunc(Sorted(members), func(member model.MemberID) bool { return Index[T, P](items, member) >= 0 })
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
