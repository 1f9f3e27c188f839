package proof

import (
	"math"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// pace finds where a deaf client's requests are missing. Those may still come, and then look like a later run's.
type pace struct {
	intervalMs int64 // the policy's, which is not stored
	// last is the counter of the last request in order, which came at lastMs. gapMs is the usual time between two, or zero.
	last          Pair
	lastMs, gapMs int64
	// current has the gaps of the current run, and earlier those of the runs before.
	current, earlier gaps
}

// gaps says that requests may be missing between two counters. That was last seen at atMs. The zero value is none.
type gaps struct {
	from, to Pair
	atMs     int64
}

const (
	// missedIntervals is how long a missing request is looked out for. It is chosen, above the two hours of Transmission's longest retry.
	missedIntervals = 16
	// jitterMs is how much a gap may vary, however short it is.
	jitterMs = 1000
)

var anyCounter = Pair{math.MaxInt64, math.MaxInt64}

// note takes each request, and reports whether it has come no sooner than the interval asks, and whether later.
func (p *pace) note(v *report) (due, overdue bool) {
	gapMs, regular := v.atMs-p.lastMs, v.runs() || v.event == model.EventPaused
	if p.lastMs == 0 || v.mayStart() && v.counter.Up == 0 {
		p.last, p.lastMs = v.counter, v.atMs
		return false, false
	}
	usualMs, slackMs := p.intervalMs, p.intervalMs/8
	if p.gapMs != 0 {
		usualMs = min(usualMs, p.gapMs)
	}
	if v.counter == p.last && gapMs < usualMs/2 || v.counter != p.last && !v.novel {
		return false, false
	}
	eventMs := usualMs + usualMs/8 + jitterMs // by when an announce was due
	if p.current.atMs != 0 || p.missesAny(v.atMs) {
		eventMs = usualMs - usualMs/8
	}
	due, overdue = regular && gapMs >= p.intervalMs-slackMs, gapMs-v.heldMs > p.intervalMs+slackMs
	switch sentMs := gapMs - v.heldMs; {
	case sentMs > usualMs+usualMs/2+jitterMs, !regular && sentMs > eventMs:
		if p.miss(p.last, v.counter, v.atMs); !due {
			gapMs = usualMs + usualMs/4
		}
	case !regular || p.gapMs <= gapMs+gapMs/2+jitterMs:
	case p.gapMs < p.intervalMs-slackMs:
		p.miss(Pair{}, p.last, v.atMs) // the client is quicker than it seemed
	default:
		p.miss(p.last, v.counter, v.atMs) // or its member has forced this announce
	}
	if p.last, p.lastMs = v.counter, v.atMs; regular {
		p.gapMs = min(gapMs, p.intervalMs)
	}
	return due, overdue
}

func (p *pace) miss(a, b Pair, atMs int64) {
	if a != b {
		p.current = p.both(p.current, gaps{a.lower(b), a.higher(b), atMs})
	}
}

// both returns what spans two stretches, unless one is long past.
func (p *pace) both(a, b gaps) gaps {
	switch {
	case p.isLongAfter(a.atMs, b.atMs):
		return b
	case p.isLongAfter(b.atMs, a.atMs):
		return a
	}
	return gaps{a.from.lower(b.from), a.to.higher(b.to), max(a.atMs, b.atMs)}
}

func (p *pace) endRun() { p.earlier, p.current = p.both(p.earlier, p.current), gaps{} }

// noteLate is for a request that has been overtaken. Any other may have been too.
func (p *pace) noteLate(atMs int64) { p.earlier = gaps{to: anyCounter, atMs: atMs} }

func (p *pace) sawLate(nowMs int64) bool { return p.earlier.to == anyCounter && p.missesAny(nowMs) }

func (p *pace) missesAny(nowMs int64) bool { return !p.isLongAfter(p.earlier.atMs, nowMs) }

// lacks reports whether v may be a request that an earlier run lacks.
func (p *pace) lacks(v *report) bool {
	return v.counter.covers(p.earlier.from) && p.earlier.to.covers(v.counter) && p.missesAny(v.atMs)
}

func (p *pace) isLongAfter(thenMs, nowMs int64) bool {
	return thenMs == 0 || nowMs-thenMs > max(missedIntervals*p.intervalMs, queuedPatienceMs)
}

func (p *pace) isSoonAfter(thenMs, nowMs int64) bool {
	return nowMs-thenMs <= max(p.intervalMs/6, jitterMs)
}
