package proof

import "github.com/lanternhold/lanternhold/internal/core/codec"

// clone follows the second of two machines that run copies of one session and echo, for the rule model.ClonesAddUp.
//
// A request that is read after one from another endpoint, and has less, is a second machine's or follows an unheard reset.
// Either way its rise adds to any counter of that endpoint, since a reset would add the whole of the higher request.
// Only the rise does, since a machine that was cloned in mid-run begins with the other's bytes. The zero value knows of none.
type clone struct {
	// endpoint is the one that is behind. A request with the counter above had come from ahead by aboveMs.
	endpoint, ahead uint16
	above           Pair
	aboveMs         int64
	// base is the counter at which it was first behind, and rise what it is proven to have added since.
	base, rise Pair
}

func (m *clone) code(c *codec.Coder, nearMs int64) {
	codec.Uint(c, &m.endpoint)
	codec.Uint(c, &m.ahead)
	codec.Near(c, &m.aboveMs, nearMs)
	for _, bytes := range [...]*Pair{&m.above, &m.base, &m.rise} {
		if bytes.code(c, Pair{}); bytes.Up|bytes.Down < 0 {
			c.Fail("a clone is impossible")
		}
	}
}

// sumOfClones takes q, and returns a total that two machines have reached together.
func (r *Record) sumOfClones(q *request, heard hearsay) (total Pair) {
	m := &r.clone
	if q.stopped || q.habit != plain || r.inherited || r.keeps {
		*m = clone{}
		return total
	}
	if q.endpoint == m.endpoint && q.echo.atMs >= m.aboveMs && q.counter.Up < m.above.Up {
		rise := q.counter.over(m.base)
		if q.counter.Down > m.above.Down {
			rise.Down = 0
		}
		m.rise = m.rise.higher(rise)
	}
	if r.echoes && q.runs() && !heard.again {
		r.noteLag(q)
	}
	if m.rise.none() {
		return total
	}
	if q.endpoint == m.ahead {
		total = q.counter
	}
	if p, _ := r.lastOf(func(p *fact) bool { return p.endpoint == m.ahead }); p != nil {
		total = total.higher(p.counter)
	}
	return total.plus(m.rise)
}

// noteLag looks for a request from another endpoint that has more upload than q, although it came a patience earlier.
func (r *Record) noteLag(q *request) {
	m := &r.clone
	p, _ := r.lastOf(func(p *fact) bool { return p.endpoint != q.endpoint && p.atMs < q.settledMs })
	if p == nil || p.stopped || p.counter.Up <= q.counter.Up {
		return
	}
	if m.endpoint != q.endpoint || m.ahead != p.endpoint {
		*m = clone{endpoint: q.endpoint, ahead: p.endpoint, base: q.counter}
	}
	m.above, m.aboveMs = p.counter, q.atMs
}
