package canary

import (
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Decision is staff's word on a case.
type Decision struct {
	// PercentMax, unless zero, limits the multiplier of a charge.
	PercentMax model.Percent
	// Ticket is that of its request, or zero below feature level 5.
	Ticket fsm.Ticket
	// Charge has the next window charge what is open, until the case's Charged reaches UpTo. Otherwise the case is closed for good.
	Charge bool
	UpTo   int64
}

// admits lets a decision take effect once, and never after a later one or on a download that began after it.
func (r *record) admits(ticket fsm.Ticket) bool {
	return ticket == 0 && r.decided == 0 || ticket > r.decided && ticket.IssuedAtMs() >= r.placedAtMs
}

// Decide applies a decision to a member's case, if that is open.
func (b *Book) Decide(member model.MemberID, d Decision, at Moment) {
	r := b.find(member)
	if r == nil || !r.admits(d.Ticket) {
		return
	}
	r.decided = d.Ticket
	switch open := b.open(r, at); {
	case d.Charge:
		if d.PercentMax != 0 && d.PercentMax.Millionths() < r.percent.Millionths() {
			r.percent = d.PercentMax
		}
		r.ordered = max(r.ordered, r.charged+min(open, max(0, d.UpTo-r.prepaid)))
		if at.byStaff() {
			r.run.overdue = max(0, r.fetched(b.shape.Size)-r.reported-r.run.earlier)
		}
	case open > 0 || min(r.gap, r.unseen(b.shape.Size)) > 0:
		r.dismissed = true
	}
}

// open returns what staff can charge of a record. Downloads of one time share a gap, so what is ordered for others is left out.
func (b *Book) open(r *record, at Moment) int64 {
	open, gap := r.open(b.shape.Size, at), r.gap
	if open == 0 || !at.byStaff() {
		return open
	}
	near := r.period()
	near.FromMs, near.ToMs = near.FromMs-driftIntervals*at.Policy.IntervalMs, near.ToMs+driftIntervals*at.Policy.IntervalMs
	for _, other := range b.records {
		if other != r && other.ordered > other.charged && !other.dismissed && near.OverlapMs(other.period()) > 0 {
			gap -= other.ordered - other.charged
		}
	}
	return min(open, max(0, gap, r.ordered-r.charged))
}
