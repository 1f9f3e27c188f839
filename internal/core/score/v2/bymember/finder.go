package bymember

import "github.com/lanternhold/lanternhold/internal/core/model"

// Finder searches one list many times, in any order. It lasts until items are added or removed.
type Finder[T any, P Item[T]] struct {
	items []T
	// members has a long list's, which fit the cache where its items do not.
	members []model.MemberID
}

// NewFinder returns that of a list.
func NewFinder[T any, P Item[T]](items []T) Finder[T, P] {
	f := Finder[T, P]{items: items}
	if len(items) >= interpolatedFrom {
		f.members = make([]model.MemberID, len(items))
		for i := range items {
			f.members[i] = P(&items[i]).key().Member
		}
	}
	return f
}

// Index is the function of that name.
func (f *Finder[T, P]) Index(member model.MemberID) int {
	if f.members == nil {
		return Index[T, P](f.items, member)
	}
	i, _ := Position(f.members, member)
	return i
}

// Find is the function of that name.
func (f *Finder[T, P]) Find(member model.MemberID) *T {
	if i := f.Index(member); i >= 0 {
		return &f.items[i]
	}
	return nil
}
