package port

import "sync"

// replies carries finished exchanges to the loop that sends them. A busy loop takes them at its
// next turn, so only one that is parked has to be woken.
type replies struct {
	wake func()

	mu       sync.Mutex
	finished []*Exchange
	rung     bool
	parked   bool
}

// put adds an exchange. With nil it only rings, which has the loop take another turn.
func (r *replies) put(x *Exchange) {
	r.mu.Lock()
	if x != nil {
		r.finished = append(r.finished, x)
	} else {
		r.rung = true
	}
	parked := r.parked
	r.parked = false
	r.mu.Unlock()
	if parked {
		r.wake()
	}
}

// take swaps the exchanges for the last ones, whose memory it reuses.
func (r *replies) take(sent []*Exchange) (finished []*Exchange, rung bool) {
	clear(sent)
	r.mu.Lock()
	defer r.mu.Unlock()
	finished, rung = r.finished, r.rung
	r.finished, r.rung, r.parked = sent[:0], false, false
	return finished, rung
}

// mayPark reports whether nothing has come since take. If so, the next put calls wake.
func (r *replies) mayPark() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.parked = len(r.finished) == 0 && !r.rung
	return r.parked
}
