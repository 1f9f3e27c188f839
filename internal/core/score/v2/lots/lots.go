// Package lots keeps backing together with its downloader and its terms, wherever it is moved.
// No function writes to a list, so lists may share memory.
package lots

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/radix"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/bymember"
)

// Lot is backing that rests on one member's downloads. Member is zero for what witnesses took
// from unknown senders, and for charged downloads that were entered before there were lots.
type Lot struct {
	bymember.Key
	Charged, Free int64
}

// New returns a member's lot.
func New(member model.MemberID, charged, free int64) Lot {
	return Lot{bymember.Key{Member: member}, charged, free}
}

// Bytes returns its size.
func (l Lot) Bytes() int64 { return model.Add(l.Charged, l.Free) }

// Split returns up to so many bytes of a lot, in its own proportions, and the rest.
func (l Lot) Split(bytes int64) (part, rest Lot) {
	bytes = max(0, min(bytes, l.Bytes()))
	free := model.Scale(l.Free, bytes, l.Bytes())
	return Lot{l.Key, bytes - free, free}, Lot{l.Key, l.Charged - (bytes - free), l.Free - free}
}

// List is in order of member, and has no empty lot.
type List []Lot

// Code implements codec.Value.
func (l *List) Code(c *codec.Coder) {
	if n := codec.Len(c, len(*l)); c.Decoding() {
		*l = codec.Make[Lot](c, n)
	}
	var previous model.MemberID
	for i := 0; i < len(*l) && c.Err() == nil; i++ {
		lot := &(*l)[i]
		step := lot.Member - previous
		codec.Uint(c, &step) // its own Code would move it to the heap
		if previous += step; c.Decoding() {
			lot.Member = previous
		}
		codec.Int(c, &lot.Charged)
		codec.Int(c, &lot.Free)
	}
}

// Sum adds up lots that may be in any order.
func Sum(parts ...[]Lot) (sum List) {
	all := slices.Concat(parts...)
	radix.Sort(all, func(lot *Lot) uint64 { return uint64(lot.Member) })
	sum = all[:0]
	for _, lot := range all {
		if last := len(sum) - 1; last >= 0 && sum[last].Member == lot.Member {
			sum[last].Charged, sum[last].Free = model.Add(sum[last].Charged, lot.Charged), model.Add(sum[last].Free, lot.Free)
		} else if lot.Bytes() > 0 {
			sum = append(sum, lot)
		}
	}
	if len(sum) == 0 {
		return nil
	}
	return sum
}

// Bytes returns the size of all lots.
func (l List) Bytes() (bytes int64) {
	for _, lot := range l {
		bytes = model.Add(bytes, lot.Bytes())
	}
	return bytes
}

// Of returns a member's lot, which may be empty.
func (l List) Of(member model.MemberID) Lot {
	if lot := bymember.Find(l, member); lot != nil {
		return *lot
	}
	return New(member, 0, 0)
}

// Map returns the parts that a function keeps of each lot.
func (l List) Map(part func(Lot) Lot) (parts List) {
	for i, lot := range l {
		if kept := part(lot); kept.Bytes() > 0 {
			if parts == nil {
				parts = make(List, 0, len(l)-i)
			}
			parts = append(parts, kept)
		}
	}
	return parts
}

// Minus returns what each lot has beyond the same member's in another list, on the same terms.
func (l List) Minus(other List) List {
	if len(other) == 0 {
		return l
	}
	return l.Map(func(lot Lot) Lot {
		less := other.Of(lot.Member)
		return Lot{lot.Key, max(0, lot.Charged-less.Charged), max(0, lot.Free-less.Free)}
	})
}

// Share returns exactly so many bytes, or all if there are fewer, from each lot in proportion.
func (l List) Share(bytes int64) List {
	total := l.Bytes()
	if bytes >= total {
		return l
	}
	if bytes <= 0 {
		return nil
	}
	var seen, taken int64
	return l.Map(func(lot Lot) Lot {
		seen = model.Add(seen, lot.Bytes())
		part, _ := lot.Split(model.Scale(seen, bytes, total) - taken)
		taken += part.Bytes()
		return part
	})
}

// Members appends those with a lot.
func (l List) Members(dst []model.MemberID) []model.MemberID {
	for _, lot := range l {
		dst = append(dst, lot.Member)
	}
	return dst
}
