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
	i := sort.Search(len(items), func(i int) bool { return P(&items[i]).key().Member >= member })
	if i == len(items) || P(&items[i]).key().Member != member {
		return -1
	}
	return i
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
