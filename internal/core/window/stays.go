package window

import (
	"cmp"
	"iter"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
)

// A book's stays lie partly in its list and partly on its shelf. These methods hide which.

// shelve moves to the shelf the stays that belong there.
func (b *Book) shelve() {
	var done []*stay
	audits := b.audits // in the order of their stays
	b.stays = snug(slices.DeleteFunc(b.stays, func(s *stay) bool {
		for len(audits) > 0 && audits[0].stay < s.id {
			audits = audits[1:]
		}
		if !s.complete() || len(audits) > 0 && audits[0].stay == s.id {
			return false
		}
		done = append(done, s)
		return true
	}))
	if len(done) > 0 {
		b.shelf.add(done)
	}
}

// staysNamed yields, oldest first, the stays of the witnesses with a name. Those from
// the shelf are copies, so one that is to change must go through unshelve.
func (b *Book) staysNamed(witness string) iter.Seq[*stay] {
	return func(yield func(*stay) bool) {
		for s, e := range b.shelf.with(b.stays) {
			if s == nil {
				if name, _ := e.witness(); string(name) != witness {
					continue
				}
				s = e.decode()
			}
			if s.witness == witness && !yield(s) {
				return
			}
		}
	}
}

// unshelve makes a stay from staysNamed the book's own, if it is a copy.
func (b *Book) unshelve(s *stay) {
	if i, found := b.findStay(s.id); !found {
		b.stays = slices.Insert(b.stays, i, s)
		b.shelf.remove(func(e shelved) bool { return e.id() == s.id })
	}
}

func (b *Book) findStay(id uint64) (int, bool) {
	return slices.BinarySearchFunc(b.stays, id, func(s *stay, id uint64) int { return cmp.Compare(s.id, id) })
}

func (b *Book) stayCount() int { return len(b.stays) + b.shelf.count() }

// codeStays codes all stays as one list. Decoding shelves none.
func (b *Book) codeStays(c *codec.Coder) {
	if c.Decoding() {
		codePointers(c, &b.stays)
		return
	}
	codec.Len(c, b.stayCount())
	for s, e := range b.shelf.with(b.stays) {
		if s != nil {
			s.Code(c)
		} else {
			codec.Fixed(c, e)
		}
	}
}
