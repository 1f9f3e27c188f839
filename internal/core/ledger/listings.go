package ledger

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Page is part of a listing that goes through the accounts in order of arrival.
// It may be empty before the end.
type Page[T any, P codec.Pointer[T]] struct {
	Items []T
	Next  uint64 // zero after the last page
}

// Code implements codec.Value.
func (p *Page[T, P]) Code(c *codec.Coder) {
	codec.Slice[T, P](c, &p.Items)
	codec.Uint(c, &p.Next)
}

// fill visits the rows from one on, until full says that the page ends before the next.
func (p *Page[T, P]) fill(rows []row, from uint64, full func(next uint64) bool, visit func(*row)) {
	for i := from; i < uint64(len(rows)); i++ {
		if full(i) {
			p.Next = i
			return
		}
		visit(&rows[i])
	}
}

// ReadPages returns the items of every page that fetch gives.
func ReadPages[T any, P codec.Pointer[T]](fetch func(from uint64) (Page[T, P], error)) ([]T, error) {
	var items []T
	for from := uint64(0); ; {
		page, err := fetch(from)
		items, from = append(items, page.Items...), page.Next
		if err != nil || from == 0 {
			return items, err
		}
	}
}

// ListRequest asks for the accounts from a row on.
type ListRequest struct {
	From uint64 // the previous page's Next
	// Flagged leaves out the members in good standing.
	Flagged bool
}

// Code implements codec.Value.
func (r *ListRequest) Code(c *codec.Coder) {
	codec.Uint(c, &r.From)
	codec.Bool(c, &r.Flagged)
}

// AccountPage is a page of ListMembers.
type AccountPage = Page[Account, *Account]

// ListMembers pages through the members to whom anything has happened.
var ListMembers = fsm.Query(3, func(s *Shard, r *ListRequest) (page AccountPage, _ error) {
	page.fill(s.accounts.rows, r.From, func(uint64) bool { return len(page.Items) == PageRowsMax }, func(row *row) {
		if !r.Flagged || row.standing != judge.Good {
			page.Items = append(page.Items, s.accounts.at(row))
		}
	})
	return page, nil
})

// AllMembers reads every page of ListMembers from every shard, in order of member.
func AllMembers(caller fsm.Caller, layout fsm.Layout, flagged bool) ([]Account, error) {
	var all []Account
	for _, group := range layout.MemberGroups() {
		accounts, err := ReadPages(func(from uint64) (AccountPage, error) {
			return ListMembers.Call(caller, group, &ListRequest{From: from, Flagged: flagged})
		})
		if err != nil {
			return nil, err
		}
		all = append(all, accounts...)
	}
	slices.SortFunc(all, func(a, b Account) int { return cmp.Compare(a.Member, b.Member) })
	return all, nil
}

// VoidRequest asks what revoking a machine would do, from a row on.
type VoidRequest struct {
	Host model.HostID
	From uint64 // the previous page's Next
}

// Code implements codec.Value.
func (r *VoidRequest) Code(c *codec.Coder) {
	codec.Uint(c, &r.Host)
	codec.Uint(c, &r.From)
}

// VoidEffect is what voiding a machine's evidence does to one member.
type VoidEffect struct {
	Member model.MemberID `json:"member"`
	Before judge.Standing `json:"standing_before"`
	After  judge.Standing `json:"standing_after"`
	// Awarded is the credit that the member gets back.
	Awarded int64 `json:"awarded"`
}

// Code implements codec.Value.
func (e *VoidEffect) Code(c *codec.Coder) {
	e.Member.Code(c)
	codec.Uint(c, &e.Before)
	codec.Uint(c, &e.After)
	codec.Int(c, &e.Awarded)
}

// VoidPage is a page of PreviewVoid.
type VoidPage = Page[VoidEffect, *VoidEffect]

// PreviewVoid lists the members whose evidence rests on a machine.
var PreviewVoid = fsm.Query(10, func(s *Shard, r *VoidRequest) (page VoidPage, _ error) {
	page.fill(s.accounts.rows, r.From, func(next uint64) bool { return next-r.From == sweepRowsMax }, func(row *row) {
		account := s.accounts.at(row)
		before := account.Standing
		if awarded, affected := s.previewVoid(&account, r.Host); affected {
			page.Items = append(page.Items, VoidEffect{account.Member, before, account.Standing, awarded})
		}
	})
	return page, nil
})
