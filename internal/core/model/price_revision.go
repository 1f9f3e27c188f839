package model

import "github.com/lanternhold/lanternhold/internal/core/codec"

// PriceRevision names a member's multipliers on a torrent. They are those that the directory had after its edit of that
// number. It rises only when the site's, the member's or the torrent's multipliers change, and when a period is repriced.
//
// Zero names none. It is for bytes from before PriceRevisions, and for multipliers that have never changed.
type PriceRevision uint32

// Code implements codec.Value.
func (r *PriceRevision) Code(c *codec.Coder) { codec.Uint(c, r) }

// CodeIf codes r if a flag has said that it is not zero.
func (r *PriceRevision) CodeIf(c *codec.Coder, named bool) {
	if named {
		r.Code(c)
	} else if c.Decoding() {
		*r = 0
	}
}

// RevisionRange is the revisions from From on, and before To.
type RevisionRange struct{ From, To PriceRevision }

// Code implements codec.Value.
func (r *RevisionRange) Code(c *codec.Coder) {
	r.From.Code(c)
	r.To.Code(c)
}

// Has reports whether a revision is among them.
func (r RevisionRange) Has(revision PriceRevision) bool { return revision >= r.From && revision < r.To }

// Empty reports whether there is none.
func (r RevisionRange) Empty() bool { return r.From >= r.To }
