package proof

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// base is the bytes of a client's first request to arrive. They count after all if that has only overtaken the
// run's start, since the run then began here and no other tracker has counted them. The zero value is none.
type base struct {
	Pair
	left, atMs int64
	key        uint32
	// startedMs is the arrival of a start that may be that one, or zero. It may be a resume's too, so the next request decides.
	startedMs int64
}

func (b *base) code(c *codec.Coder, nearMs int64) {
	b.Pair.code(c, Pair{})
	codec.Int(c, &b.left)
	codeName(c, &b.key)
	codec.Near(c, &b.atMs, nearMs)
	if codec.Int(c, &b.startedMs); b.Up|b.Down < 0 {
		c.Fail("a base is impossible")
	}
}

// followBase takes a request that has been counted, and returns the base if that now counts.
func (r *Record) followBase(a *model.Announce, q *request, novel bool, at Arrival) Pair {
	b, pace := &r.base, pace{intervalMs: at.Policy.IntervalMs}
	starts := q.event == model.EventStarted && q.counter.none()
	switch {
	case b.none():
	case pace.isLongAfter(b.atMs, q.atMs), b.startedMs != 0 && q.counter.none() && !starts:
		*b = base{}
	case starts && (q.echoed || r.latest.Stopped || keyOf(a) != b.key), q.stopped && pace.isSoonAfter(b.startedMs, q.atMs):
		*b = base{}
	case starts && novel && b.Down > 0 && q.left > model.Add(b.left, b.Down/2):
		return r.takeBase()
	case starts && novel && b.Down == 0 && q.habit != tiered:
		b.startedMs = q.atMs
	case b.startedMs != 0 && novel && q.counter == r.Paid():
		return r.takeBase()
	}
	return Pair{}
}

func (r *Record) takeBase() (bytes Pair) {
	bytes, r.base = r.base.Pair, base{}
	return bytes
}
