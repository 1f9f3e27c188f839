package proof

import (
	"encoding/binary"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// opening follows the first patience of a client without tracker ids, for the axiom of that name. A script that
// tests a site sends all its runs within seconds, and neither a ticket nor the grace can order requests so close.
//
// It lasts only while all requests come from one endpoint, and in the order of a client that resets:
// a start with zeros, rising counters, a stopped, and then the next such run. The zero value is over.
type opening struct {
	sinceMs int64
	// last is the counter of the newest request, and who a hash of its run's key and peer id.
	last    Pair
	who     uint16
	stopped bool
	// endedMs is the arrival of the stopped before this run, or zero. No earlier run has uploaded more than highest.
	endedMs, highest int64
	// reset says that this run has begun from zero. A client that keeps its totals may only have had its first start copied.
	reset bool
}

func (o *opening) code(c *codec.Coder, nearMs int64) {
	codec.Near(c, &o.sinceMs, nearMs)
	o.last.code(c, Pair{})
	codec.Uint(c, &o.who)
	codec.Flags(c, &o.stopped, &o.reset)
	codec.Int(c, &o.endedMs)
	codec.Int(c, &o.highest)
}

// placeInOpening notes in q when its run began, if the opening shows that.
func (r *Record) placeInOpening(a *model.Announce, q *request, novel bool) {
	o, who := &r.opening, uint16(model.Mix(model.Mix(a.Key)+binary.LittleEndian.Uint64(a.PeerID[12:])))
	starts := q.event == model.EventStarted && q.counter.none()
	switch {
	case q.echoed || a.CountOnly || r.named: // Transmission may have a counter for each URL
		*o = opening{}
	case starts && r.latest.ChangedAtMs == 0:
		*o = opening{sinceMs: q.atMs, who: who}
	case q.atMs-o.sinceMs > patienceMs || q.endpoint != r.home:
		*o = opening{}
	case starts && o.stopped:
		o.reset = novel || r.resets || q.habit != unmeasured
		o.last, o.who, o.stopped = Pair{}, who, false
	case who == o.who && q.counter == o.last && q.stopped == o.stopped && !novel: // a retry
	case who != o.who || o.stopped || !novel || q.event == model.EventStarted || !q.counter.covers(o.last):
		*o = opening{}
	default:
		r.continueOpening(q)
	}
}

// continueOpening takes a new request that goes on with the opening's run.
func (r *Record) continueOpening(q *request) {
	o := &r.opening
	if end, _ := r.lastOf(func(p *fact) bool { return p.stopped && p.atMs == o.endedMs }); end != nil {
		fetchedLess := q.left <= end.left && q.counter.Down < end.counter.Down/2
		beyond := q.counter.Up > o.highest || q.left < end.left || fetchedLess
		o.reset = o.reset || q.counter.Up < end.counter.Up || fetchedLess
		if o.reset && (q.stopped || beyond) { // any other may be a straggler
			q.resumedMs = end.atMs + 1
		}
	}
	o.last, o.stopped = q.counter, q.stopped
	if q.stopped {
		o.endedMs, o.highest = q.atMs, max(o.highest, q.counter.Up)
	}
}
