package proof

import (
	"encoding/binary"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// This file hands a deaf client's requests to its series.
//
// Tickets prove more than a series can. So the series of a client that follows redirects ends at the first sign of a fault.

func (r *Record) reportOf(a *model.Announce, q *request, novel bool) report {
	key := model.Mix(model.Mix(a.Key)+binary.LittleEndian.Uint64(a.PeerID[12:])) + binary.LittleEndian.Uint64(a.PeerID[4:])
	n := name{uint32(model.Mix(key)) | 1, q.url ^ q.endpoint}
	if q.drawsIDs {
		n.way = 0
	}
	v := report{request: q, name: n, tier: q.url, novel: novel}
	if a.OldPasskey && q.habit == tiered {
		v.tier++ // the passkey is part of the URL
	}
	return v
}

// beginSeries starts from the fact with the highest total. That may be the first, an inherited one, or one of an earlier level.
func (r *Record) beginSeries(v *report) {
	s := &r.series
	var top *fact
	for i := range r.known() {
		if p := &r.facts[i]; p.endpoint != 0 && (top == nil || p.total.covers(top.total) && p.total != top.total || p.total == top.total && p.stopped) {
			top = p
		}
	}
	if top == nil {
		return
	}
	first := heardRun{left: top.left, wanted: top.left, atMs: top.atMs}
	first.raise(&report{request: &request{fact: *top, keeps: r.keeps}, tier: top.url}, certain)
	if first.url == 0 {
		first.url = v.url
	}
	if top.atMs == v.atMs {
		s.firstMs = v.atMs
		s.pace.note(v)
		first.learn(v.name)
	}
	if top.atMs == v.atMs && v.mayStart() {
		first.beganMs = v.atMs
	}
	s.past, s.recent[0], s.count, s.resets = sum{Pair: top.zero()}, first, 1, r.resets
	if earlier := top.zero().over(r.origin()); !earlier.none() {
		s.oldest = heardRun{counter: earlier, atMs: top.atMs}
	}
	if start, _ := r.lastOf(func(p *fact) bool { return p.atMs > top.atMs && p.endpoint != 0 && p.counter.none() }); start != nil && top.stopped {
		s.open(&report{request: &request{fact: *start}, tier: first.url})
	}
}

// placeInSeries takes a request that follows no redirect. It returns the total that counts, and whether q is the newest reading.
func (r *Record) placeInSeries(a *model.Announce, q *request, heard hearsay, at Arrival) (v report, total Pair, leads bool) {
	s := &r.series
	if r.echoes || r.follows && (s.count == 0 || q.habit == tiered) {
		*s = series{}
		return v, total, false
	}
	v = r.reportOf(a, q, heard.unheard && (!heard.foreign || !r.inherited) || heard.paced && !heard.redirects)
	v.restored, v.heldMs = r.mayHaveMissedAResume(at), at.HeldMs
	v.redirects, v.unanswered = heard.redirects, s.asked && heard.redirects
	if s.count == 0 {
		r.beginSeries(&v)
	}
	if s.count == 0 || q.habit == tiered && !s.turnsTo(&v) {
		return v, total, false
	}
	r.noteKept(q)
	stray := q.endpoint != r.home || q.url != s.current().url
	copied := !v.novel && !q.counter.none() && q.counter != s.current().counter
	s.past.measured = q.habit != unmeasured
	v.afterSilence = s.pace.lastMs < at.SilentMs-at.HeldMs-at.Policy.IntervalMs && s.pace.lastMs != 0
	v.due, v.overdue = s.pace.note(&v)
	leads = s.take(&v)
	s.release(at.SilentMs)
	s.disturbed = s.disturbed || stray || copied || s.pace.sawLate(q.atMs) || s.pace.current.atMs == q.atMs && !q.stopped
	if s.skipped = s.skipped || s.asked; r.follows && (s.disturbed || s.skipped) {
		*s = series{}
		return report{}, total, false
	}
	if before := s.previous(); leads && before != nil && before.stopped && s.current().sure == q.counter && !s.disturbed && !s.skipped && q.habit != tiered {
		q.orderlyMs = before.atMs + 1
	}
	total, _ = s.total()
	return v, total, leads
}

// countsWithoutTicket reports whether the client is taken to follow no redirect.
func (r *Record) countsWithoutTicket(heard hearsay) bool {
	return !r.follows && (!heard.redirects || r.ignores || r.series.skipped && !r.series.disturbed)
}

// redeemSeries takes a ticket, and returns the total that counts.
func (r *Record) redeemSeries(q *request) Pair {
	s := &r.series
	if s.asked = false; s.disturbed || s.skipped || q.habit == tiered {
		*s = series{}
	}
	r.resets = r.resets || s.resets
	total, _ := s.total()
	return total
}

// noteKept looks for a start with the counters of an earlier stopped.
func (r *Record) noteKept(q *request) {
	s := &r.series
	for i := range s.known() {
		p := &s.recent[i]
		r.keeps = r.keeps || q.event == model.EventStarted && q.habit != tiered && p.stopped && p.counter == q.counter && q.counter.Up > 0
	}
	if q.keeps = r.keeps; !r.keeps {
		return
	}
	s.resets = false
	for i := range s.known() {
		s.recent[i].stopped = false
	}
}
