package bymember

import (
	"math/bits"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Places searches Sorted members many times, in any order. In a long list it takes about two cache misses, where Index takes six.
type Places struct {
	members []model.MemberID
	// A long list's ids are cut into ranges of 1<<shift, about one for every two members. starts has where each begins.
	starts []uint32
	shift  int
}

// NewPlaces keeps members, which must not change.
func NewPlaces(members []model.MemberID) Places {
	p := Places{members: members}
	if len(members) < interpolatedFrom || !slices.IsSorted(members) { // only a damaged state's are not
		return p
	}
	span := uint64(members[len(members)-1] - members[0])
	p.shift = bits.Len64(span / uint64(len(members)))
	p.starts = make([]uint32, span>>p.shift+2)
	for _, member := range members {
		p.starts[p.rangeOf(member)+1]++
	}
	for i := 1; i < len(p.starts); i++ {
		p.starts[i] += p.starts[i-1]
	}
	return p
}

func (p *Places) rangeOf(member model.MemberID) uint64 { return uint64(member-p.members[0]) >> p.shift }

// Index returns a member's position, or -1.
func (p *Places) Index(member model.MemberID) int {
	from, to := 0, len(p.members)
	if p.starts != nil {
		r := p.rangeOf(member)
		if r >= uint64(len(p.starts)-1) {
			return -1
		}
		from, to = int(p.starts[r]), int(p.starts[r+1])
	}
	if i, listed := slices.BinarySearch(p.members[from:to], member); listed {
		return from + i
	}
	return -1
}

// Finder is Places for a list of items. It lasts until items are added or removed.
type Finder[T any, P Item[T]] struct {
	items  []T
	places Places // of a long list
}

// NewFinder returns that of a list.
func NewFinder[T any, P Item[T]](items []T) Finder[T, P] {
	f := Finder[T, P]{items: items}
	if len(items) >= interpolatedFrom {
		members := make([]model.MemberID, len(items))
		for i := range items {
			members[i] = P(&items[i]).key().Member
		}
		f.places = NewPlaces(members)
	}
	return f
}

// Index is the function of that name.
func (f *Finder[T, P]) Index(member model.MemberID) int {
	if len(f.items) < interpolatedFrom {
		return Index[T, P](f.items, member)
	}
	return f.places.Index(member)
}

// Find is the function of that name.
func (f *Finder[T, P]) Find(member model.MemberID) *T {
	if i := f.Index(member); i >= 0 {
		return &f.items[i]
	}
	return nil
}
