package ledger

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Under model.PriceRevisions a shard keeps each repricing for good, since bytes with its mistaken multipliers can be counted, charged
// or paid at any later time. Only the directory knows what they should have been worth. So the shard notes whose those are, and
// a job outside works out the corrections.

// Repricing is an order of staff's.
type Repricing struct {
	// Repriced is the period that names it, and Mistaken the part of that which had passed when staff last gave it.
	Repriced, Mistaken model.Period
	Revisions          model.RevisionRange
	Actor, Reason      string
}

// Code implements codec.Value.
func (r *Repricing) Code(c *codec.Coder) {
	r.Repriced.Code(c)
	r.Mistaken.Code(c)
	r.Revisions.Code(c)
	codec.String(c, &r.Actor)
	codec.String(c, &r.Reason)
}

// Remainder is what a repricing may have left to do for a member.
type Remainder struct {
	// Mark is zero, or numbers the latest arrival of bytes that it has not seen. Billed says that some were download.
	Mark   uint64
	Billed bool
	// Withheld is what Holds.BytesIn gave for Windows, which cover its unpaid upload. It is zero if there is none.
	Windows  model.Period
	Withheld int64
}

// Code implements codec.Value.
func (r *Remainder) Code(c *codec.Coder) {
	codec.Uint(c, &r.Mark)
	codec.Bool(c, &r.Billed)
	r.Windows.Code(c)
	codec.Int(c, &r.Withheld)
}

type standingRepricing struct {
	Repricing
	remainders map[model.MemberID]Remainder
}

func (r *standingRepricing) Code(c *codec.Coder) {
	r.Repricing.Code(c)
	codec.Map(c, &r.remainders, codec.Uint[model.MemberID], func(c *codec.Coder, v *Remainder) { v.Code(c) })
}

func (r *standingRepricing) keep(member model.MemberID, left Remainder) {
	switch {
	case left.Mark == 0 && left.Withheld == 0:
		delete(r.remainders, member)
	case r.remainders == nil:
		r.remainders = map[model.MemberID]Remainder{member: left}
	default:
		r.remainders[member] = left
	}
}

// repricings has none whose Mistaken overlap.
type repricings struct {
	standing []standingRepricing
	marks    uint64
}

func (t *repricings) Code(c *codec.Coder) {
	codec.Slice(c, &t.standing)
	codec.Uint(c, &t.marks)
}

func (t *repricings) find(period model.Period) *standingRepricing {
	if i := slices.IndexFunc(t.standing, func(r standingRepricing) bool { return r.Repriced == period }); i >= 0 {
		return &t.standing[i]
	}
	return nil
}

func (t *repricings) mark(r *standingRepricing, member model.MemberID, billed bool) {
	t.marks++
	left := r.remainders[member]
	left.Mark, left.Billed = t.marks, left.Billed || billed
	r.keep(member, left)
}

// noteArrival follows a bill or a verdict.
func (t *repricings) noteArrival(member model.MemberID, revision model.PriceRevision, billed bool) {
	for i := range t.standing {
		if r := &t.standing[i]; r.Revisions.Has(revision) {
			t.mark(r, member, billed)
		}
	}
}

// Repricings is a shard's, at a position of its feed.
type Repricings struct {
	Standing []Repricing
	Position uint64
}

// Code implements codec.Value.
func (r *Repricings) Code(c *codec.Coder) {
	codec.Slice(c, &r.Standing)
	codec.Uint(c, &r.Position)
}

// ListRepricings returns them.
var ListRepricings = fsm.Query(242, func(s *Shard, _ *codec.Empty) (Repricings, error) {
	list := Repricings{Position: s.feed.position}
	for i := range s.repricings.standing {
		list.Standing = append(list.Standing, s.repricings.standing[i].Repricing)
	}
	return list, nil
}).Since(model.Level(model.PriceRevisions))

// RepricingOrder is a repricing whose first run has seen all that the shard had at PlannedAt, which is from ListRepricings.
type RepricingOrder struct {
	Repricing
	PlannedAt uint64
}

// Code implements codec.Value.
func (o *RepricingOrder) Code(c *codec.Coder) {
	o.Repricing.Code(c)
	codec.Uint(c, &o.PlannedAt)
}

// OrderRepricing has a repricing stand in place of those that it overlaps.
var OrderRepricing = fsm.Command(242, func(s *Shard, _ fsm.Stamp, order *RepricingOrder) (codec.Empty, error) {
	t := &s.repricings
	t.standing = slices.DeleteFunc(t.standing, func(r standingRepricing) bool {
		return r.Repriced != order.Repriced && r.Mistaken.OverlapMs(order.Mistaken) > 0
	})
	r := t.find(order.Repriced)
	if r == nil {
		t.standing = append(t.standing, standingRepricing{Repricing: order.Repricing})
		r = &t.standing[len(t.standing)-1]
	} else if r.Mistaken.ToMs < order.Mistaken.ToMs {
		r.Repricing = order.Repricing
	}
	for i := range s.accounts.rows {
		if row := &s.accounts.rows[i]; row.changed > order.PlannedAt {
			t.mark(r, row.member, true)
		}
	}
	return codec.Empty{}, nil
}).Since(model.Level(model.PriceRevisions))

// RepricingRun is what a run of a repricing has found for one member. Its Mark is the one that it has seen.
type RepricingRun struct {
	Member model.MemberID
	Remainder
	Corrections Corrections
}

// Code implements codec.Value.
func (r *RepricingRun) Code(c *codec.Coder) {
	r.Member.Code(c)
	r.Remainder.Code(c)
	r.Corrections.Code(c)
}

// RepricingRuns is those of one repricing.
type RepricingRuns struct {
	Repriced, Mistaken model.Period
	Runs               []RepricingRun
}

// Code implements codec.Value.
func (r *RepricingRuns) Code(c *codec.Coder) {
	r.Repriced.Code(c)
	r.Mistaken.Code(c)
	codec.Slice(c, &r.Runs)
}

// SettleRepricing makes the runs' corrections and keeps their remainders, unless staff have replaced the repricing since.
// A member that has had another correction meanwhile stays due.
var SettleRepricing = fsm.Command(243, func(s *Shard, at fsm.Stamp, request *RepricingRuns) (codec.Empty, error) {
	r := s.repricings.find(request.Repriced)
	if r == nil || r.Mistaken != request.Mistaken {
		return codec.Empty{}, nil
	}
	for i := range request.Runs {
		run := &request.Runs[i]
		overtaken, err := s.reprice(at, &run.Corrections)
		if err != nil {
			return codec.Empty{}, err
		}
		left := r.remainders[run.Member]
		if overtaken > 0 {
			continue
		}
		if left.Windows, left.Withheld = run.Windows, run.Withheld; left.Mark == run.Mark {
			left.Mark, left.Billed = 0, false
		}
		r.keep(run.Member, left)
	}
	return codec.Empty{}, nil
}).Since(model.Level(model.PriceRevisions))

// Held is upload that was judged, and has not been paid. In a long list it may have some from other windows, at the same price.
type Held struct {
	Priced
	WindowMs int64
}

// Holds is one member's.
type Holds []Held

// BytesIn sums those that are not from after some windows.
func (all Holds) BytesIn(windows model.Period) (sum int64) {
	for _, h := range all {
		if h.WindowMs <= windows.ToMs {
			sum = model.Add(sum, h.Bytes)
		}
	}
	return sum
}

// Holder is an active member with the holds of every window from its period's start on.
type Holder struct {
	Active
	Holds Holds
	// Remainder is given by ListRemainders.
	Remainder Remainder
}

// Code implements codec.Value.
func (h *Holder) Code(c *codec.Coder) {
	h.Active.Code(c)
	codec.SliceOf(c, (*[]Held)(&h.Holds), func(c *codec.Coder, held *Held) {
		held.code(c)
		codec.Int(c, &held.WindowMs)
	})
	h.Remainder.Code(c)
}

func (s *Shard) holdsSince(member model.MemberID, fromMs int64) Holds {
	return s.holdsIn(member, model.Period{FromMs: fromMs, ToMs: math.MaxInt64})
}

// Holders is a page of them.
type Holders = codec.List[Holder, *Holder]

// ListHolders is ListActive with the holds.
var ListHolders = fsm.Query(243, func(s *Shard, r *ActiveRequest) (page Holders, _ error) {
	members, err := s.listActive(r)
	for _, active := range members {
		page = append(page, Holder{Active: active, Holds: s.holdsSince(active.Member, r.Period.FromMs)})
	}
	return page, err
}).Since(model.Level(model.PriceRevisions))

// HolderRequest names a member, and a period as in an ActiveRequest.
type HolderRequest struct {
	Member model.MemberID
	Period model.Period
}

// Code implements codec.Value.
func (r *HolderRequest) Code(c *codec.Coder) {
	r.Member.Code(c)
	r.Period.Code(c)
}

// ReadHolder returns one.
var ReadHolder = fsm.Query(246, (*Shard).holder).Since(model.Level(model.PriceRevisions))

func (s *Shard) holder(r *HolderRequest) (Holder, error) {
	active, err := s.activeIn(new(s.accounts.get(r.Member)), r.Period)
	return Holder{Active: active, Holds: s.holdsSince(r.Member, r.Period.FromMs)}, err
}

// RemaindersRequest asks for the members after one whom a repricing may have to correct now. Period is as in an ActiveRequest.
type RemaindersRequest struct {
	Repriced, Period model.Period
	After            model.MemberID
}

// Code implements codec.Value.
func (r *RemaindersRequest) Code(c *codec.Coder) {
	r.Repriced.Code(c)
	r.Period.Code(c)
	r.After.Code(c)
}

func (s *Shard) isDue(member model.MemberID, left Remainder) bool {
	return left.Mark != 0 || s.holdsSince(member, left.Windows.FromMs).BytesIn(left.Windows) != left.Withheld
}

// ListLateRepricings returns the repricings that have such members.
var ListLateRepricings = fsm.Query(244, func(s *Shard, _ *codec.Empty) (list codec.List[Repricing, *Repricing], _ error) {
	for _, r := range s.repricings.standing {
		for member, left := range r.remainders {
			if s.isDue(member, left) {
				list = append(list, r.Repricing)
				break
			}
		}
	}
	return list, nil
})

// ListRemainders returns a page of them. The list ends with an empty page.
var ListRemainders = fsm.Query(245, func(s *Shard, request *RemaindersRequest) (page Holders, err error) {
	r := cmp.Or(s.repricings.find(request.Repriced), new(standingRepricing))
	for _, member := range slices.Sorted(maps.Keys(r.remainders)) {
		if left := r.remainders[member]; member > request.After && s.isDue(member, left) {
			var holder Holder
			holder, err = s.holder(&HolderRequest{member, request.Period})
			holder.Remainder = left
			if page = append(page, holder); err != nil || len(page) == activePageMax {
				break
			}
		}
	}
	return page, err
}).Since(model.Level(model.PriceRevisions))
