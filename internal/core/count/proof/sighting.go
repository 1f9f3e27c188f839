package proof

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// This file hands a record's requests to its runs.

// sighting is a request, and what is known of when it was read.
type sighting struct {
	*request
	readAfterMs int64
	novel       bool // it is no copy of a recent request
	unique      bool // nor of any other
	keyed       bool // it is under the present key
	answered    bool // its client has read the reply, or it is an event of the opening
}

// keepsRuns reports whether q's client needs runs.
func (r *Record) keepsRuns(q *request) bool {
	switch {
	case q.habit == tiered || r.keeps || r.inherited:
		return false // an inherited record would not know a copy of an earlier stopped
	case q.habit == unmeasured:
		return true
	}
	if q.showsResets && !q.forgets && (q.stopped || slices.ContainsFunc(r.runs.known(), func(p run) bool { return p.stopped })) {
		return true // a stopped that comes late adds to a run that the chain has left
	}
	return !r.echoes || q.forgets && slices.ContainsFunc(r.runs.known(), func(p run) bool { return p.line != 0 })
}

// sight returns q as runs takes it, and notes what it shows of its client's habits.
func (r *Record) sight(a *model.Announce, q *request, heard hearsay) sighting {
	if r.noteSecondMachine(q); !r.keepsRuns(q) {
		r.runs = runs{}
		return sighting{}
	}
	if heard.foreign {
		return sighting{}
	}
	rekeyed := heard.novel && r.runs.noteKey(a, q, r.echoes)
	restarted := heard.novel && r.runs.noteStart(q, r.latest.ChangedAtMs == 0)
	r.resets = r.resets || q.habit == unmeasured && (rekeyed || restarted)
	forgotten := r.echoes && len(r.seen) >= r.printBytes()*echoersSeenMax
	return sighting{
		request: q, readAfterMs: max(heard.readAfterMs, q.echo.atMs, q.rekeyedMs, q.resumedMs),
		answered: r.opening.sinceMs != 0 && (q.stopped || q.counter.none()),
		novel:    heard.novel && !forgotten, unique: heard.novel && r.remembersAll(), keyed: r.runs.keys.holds(a),
	}
}

// sumOfRuns takes v, and returns the total of the runs, and what that will be if v's ticket comes back.
// helps says that the ticket would part runs, though they may count only later.
func (r *Record) sumOfRuns(v sighting, sure, prompt *fact) (now, then Pair, helps bool) {
	if v.request == nil {
		return now, then, false
	}
	return r.runs.sum(v, v.habit == plain || sure.resets, v.habit == plain || prompt.resets)
}

// sum is sumOfRuns for a client that is known to reset, or will be if the ticket comes back, or neither.
func (s *runs) sum(v sighting, resets, willReset bool) (now, then Pair, helps bool) {
	s.take(v)
	later := *s
	v.readAfterMs, v.answered = max(v.readAfterMs, v.settledMs), true
	later.take(v)
	helps = later.resumed() != s.resumed() || v.stopped && later.total(true) != s.total(true)
	return s.total(resets), later.total(willReset), helps
}

// withheld returns the download that will count if the client shows a reset.
func (r *Record) withheld() int64 {
	if r.runs.count|r.series.count == 0 && r.runs.past.none() {
		return 0
	}
	return r.runs.total(true).higher(r.series.claimed()).over(r.paid).Down
}

// redeemRuns takes the request of a ticket, and returns the total of the runs.
func (r *Record) redeemRuns(a *model.Announce, ticket *fact, q *request) Pair {
	if !r.keepsRuns(q) {
		return Pair{}
	}
	r.runs.take(sighting{
		request: q, readAfterMs: q.settledMs - (q.atMs - ticket.atMs), answered: true,
		unique: ticket.atMs == r.idledMs && r.remembersAll(), keyed: r.runs.keys.holds(a),
	})
	return r.runs.total(q.habit == plain || r.resets)
}

// noteSecondMachine begins the runs of an aria2 that echoes, once it has two chains of tracker ids.
func (r *Record) noteSecondMachine(q *request) {
	if !q.forgets || r.inherited || r.keepsRuns(q) {
		return
	}
	if p, _ := r.lastOf(func(p *fact) bool { return p.url == q.url && q.isBeside(p.line, p.echoMs) }); p != nil {
		r.runs = runs{}
		r.runs.take(sighting{request: &request{fact: *p, forgets: true, echoed: true}})
	}
}
