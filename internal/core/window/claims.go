package window

import (
	"iter"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// pageClaims is chosen, so that a page is copied in well under a millisecond.
const pageClaims = 2048

// claimList is a queue of claims that never copies more than a page at once, since a storm's
// are tens of megabytes. A view of it shares the pages, which are copied before they change.
// Its zero value is empty.
type claimList struct {
	first claimPage
	// rest is nil for all but crowded torrents. Each of its pages but the last is full.
	rest []laterPage
}

type claimPage struct {
	claims []evidence.Claim
	shared bool
}

type laterPage struct {
	claimPage
	bounds claimBounds
}

func (l *claimList) len() int {
	if n := len(l.rest); n > 0 {
		return len(l.first.claims) + (n-1)*pageClaims + len(l.rest[n-1].claims)
	}
	return len(l.first.claims)
}

func (l *claimList) locate(i int) (*claimPage, int) {
	if i < len(l.first.claims) {
		return &l.first, i
	}
	i -= len(l.first.claims)
	return &l.rest[i/pageClaims].claimPage, i % pageClaims
}

// at returns a claim to be read.
func (l *claimList) at(i int) *evidence.Claim {
	page, i := l.locate(i)
	return &page.claims[i]
}

// merge adds a later claim to one.
func (l *claimList) merge(position int, claim *evidence.Claim) {
	page, i := l.locate(position)
	if page.shared {
		page.claims, page.shared = slices.Clone(page.claims), false
	}
	last := &page.claims[i]
	joins := joinsOf(last)
	last.ToMs, last.LeftAfter, last.Stopped = claim.ToMs, claim.LeftAfter, claim.Stopped
	last.AfterReset = last.AfterReset || claim.AfterReset
	last.Uploaded = model.Add(last.Uploaded, claim.Uploaded)
	last.Downloaded = model.Add(last.Downloaded, claim.Downloaded)
	last.Corrupt = model.Add(last.Corrupt, claim.Corrupt)
	if page != &l.first {
		bounds := &l.rest[(position-len(l.first.claims))/pageClaims].bounds
		bounds.joins -= joins
		bounds.take(last)
	}
}

func (l *claimList) all() iter.Seq[*evidence.Claim] {
	return func(yield func(*evidence.Claim) bool) {
		for n, page := 0, l.first; ; n, page = n+1, l.rest[n].claimPage {
			for i := range page.claims {
				if !yield(&page.claims[i]) {
					return
				}
			}
			if n == len(l.rest) {
				return
			}
		}
	}
}

// add needs no copy of a shared page, since a view does not reach past its end.
func (l *claimList) add(claim *evidence.Claim) {
	page := &l.first
	if n := len(l.rest); n > 0 {
		page = &l.rest[n-1].claimPage
	}
	if len(page.claims) == pageClaims {
		l.rest = append(l.rest, laterPage{claimPage{claims: make([]evidence.Claim, 0, pageClaims)}, noClaims})
		page = &l.rest[len(l.rest)-1].claimPage
	}
	if page.claims = append(page.claims, *claim); page != &l.first {
		l.rest[len(l.rest)-1].bounds.take(claim)
	}
}

// drop removes the first n claims. The rest move up in their page, unless a view has it or it is mostly empty.
func (l *claimList) drop(n int) {
	for n >= len(l.first.claims) && len(l.rest) > 0 {
		n, l.first, l.rest = n-len(l.first.claims), l.rest[0].claimPage, l.rest[1:]
	}
	page, left := l.first.claims[:0], l.first.claims[n:]
	if room := min(len(l.first.claims), 2*len(left)); l.first.shared || cap(page) > 2*room {
		page = slices.Grow([]evidence.Claim(nil), room)
	}
	l.first, l.rest = claimPage{claims: append(page, left...)}, append([]laterPage(nil), l.rest...)
}

// view returns the claims as they are now, for any goroutine.
func (l *claimList) view() claimList {
	l.first.shared = true
	for i := range l.rest {
		l.rest[i].shared = true
	}
	return claimList{l.first, slices.Clone(l.rest)}
}

// joined returns the claims of a view in one slice, which must not be changed.
func (l *claimList) joined() []evidence.Claim {
	if len(l.rest) == 0 {
		return l.first.claims
	}
	claims := append(make([]evidence.Claim, 0, l.len()), l.first.claims...)
	for _, page := range l.rest {
		claims = append(claims, page.claims...)
	}
	return claims
}

// Code implements codec.Value, as a plain list. Decoding uses the first page's memory, so no view may share that.
func (l *claimList) Code(c *codec.Coder) {
	switch {
	case c.Decoding():
		n := codec.Len(c, 0)
		*l = claimList{first: claimPage{claims: slices.Grow(l.first.claims[:0], min(n, pageClaims))}}
		for i := 0; i < n && c.Err() == nil; i++ {
			var claim evidence.Claim
			claim.Code(c)
			l.add(&claim)
		}
	case len(l.rest) == 0:
		codec.Bulk(c, &l.first.claims)
	default:
		const claimsPerPiece = 64
		view := l.view()
		codec.Lazy(c, view.len(), claimsPerPiece, func(c *codec.Coder, i int) { view.at(i).Code(c) })
	}
}
