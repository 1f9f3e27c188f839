package proof

import (
	"math"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Transmission keeps a counter for each tier of its URLs, and a tracker id for each URL.
// A line of its facts is a tier, as far as that is proven. Several lines may be one tier.

// placeInTier finds the line of a request without a tracker id, and notes what it shows of the tiers.
func (r *Record) placeInTier(q *request) {
	if q.echoed {
		if pausedMs := q.echo.atMs - patienceMs; q.stopped && !q.echo.stopped && pausedMs > r.pausedMs {
			r.pausedMs, r.stoppedMs = pausedMs, q.atMs
		}
		return
	}
	only, several := int64(0), false
	for i := r.factCount - 1; i >= 0; i-- {
		p := &r.facts[i]
		if p.url == q.url && p.endpoint != 0 && !r.oneName {
			if r.oneName = q.mayBeAdded(p); !r.oneName {
				q.line = p.line
				return
			}
		}
		several, only = several || only != 0 && only != p.line, p.line
	}
	if q.runs() && only != 0 && !several && r.unheardMs == 0 {
		q.line = only // a backup URL of the only tier
	}
}

// mayBeAdded reports whether q can be a further tier's first start, though its URL has p's name. Behind
// a proxy that changes Host all URLs have one name, and from then on names are not trusted.
func (q *request) mayBeAdded(p *fact) bool {
	return q.event == model.EventStarted && !p.stopped && !q.counter.covers(p.counter) && p.echoed
}

// runs reports whether q's tier has had an answer to its started or stopped since the last pause.
func (q *request) runs() bool { return q.event == model.EventNone }

// leastOfTiers returns the least total at q, over the lines that it can go on from.
func (r *Record) leastOfTiers(q *request, readAfterMs int64) Pair {
	sinceMs := r.pausedMs
	if r.stoppedMs >= readAfterMs {
		sinceMs = 0
	}
	if !q.runs() || r.unheardMs != 0 && r.unheardMs >= sinceMs {
		return Pair{}
	}
	least, found := Pair{math.MaxInt64, math.MaxInt64}, false
	for i := range r.known() {
		p := &r.facts[i]
		if p.atMs < sinceMs {
			continue
		}
		// Earlier facts of p's line hold too, if q goes on from it.
		total := q.follow(p, false)
		for j := range r.known() {
			if o := &r.facts[j]; o.line == p.line && o.atMs < readAfterMs {
				total = total.higher(q.follow(o, false))
			}
		}
		least, found = least.lower(total), true
	}
	if !found {
		return Pair{}
	}
	return least
}

// followsEdit reports whether q is the first start of a tier that was added after p was read. It has no bytes,
// so it was added after p's run had some, and had that been before p, p's line would have lost its id.
func (q *request) followsEdit(p *fact, readAfterMs int64) bool {
	added := q.event == model.EventStarted && !q.echoed && q.counter.none()
	return added && p.busyMs != 0 && p.busyMs < readAfterMs
}

func (q *request) busySince(f *fact) int64 {
	switch {
	case q.counter.none():
		return 0
	case q.echoed && q.echo.busyMs != 0 && q.echo.zero() == f.zero():
		return q.echo.busyMs
	}
	return q.atMs
}
