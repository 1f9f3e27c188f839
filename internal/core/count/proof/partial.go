package proof

import "github.com/lanternhold/lanternhold/internal/core/model"

// A partial seed of Transmission's says paused in place of a started, a completed or no event. So each paused is
// taken for a completed, which can come between a failed stopped and its retry, and then holds that run's bytes.

// followsItsStart reports whether q is a deaf partial seed's announce that, if its client waits for the reply, was read
// after a start from zero under its peer id. That holds for a single tier, which waits for one reply at a time.
func (r *Record) followsItsStart(q *request) bool {
	partial := q.habit == tiered && q.event == model.EventPaused && !q.counter.none()
	if !partial || r.named || r.echoes {
		return false
	}
	start, _ := r.lastOf(func(p *fact) bool { return q.opens(p) && p.line == q.line })
	return start != nil
}
