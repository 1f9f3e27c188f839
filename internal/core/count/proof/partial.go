package proof

import "github.com/lanternhold/lanternhold/internal/core/model"

// A partial seed of Transmission's says paused in place of a started, a completed or no event. So each paused is
// taken for a completed, which can come between a failed stopped and its retry, and then holds that run's bytes.

// onlyPaused reports whether all that has opened f is a paused with zeros. Its counter has no bytes from before its peer id,
// but the torrent need not have started under that.
func (f *fact) onlyPaused() bool { return f.completed && f.echoMs == 0 }

// followsItsStart reports whether q is a deaf partial seed's announce that, if its client waits for the reply, was read
// after a start from zero under its peer id. That start has come a patience ago, or has followed its redirect.
func (r *Record) followsItsStart(q *request) bool {
	partial := q.habit == tiered && q.event == model.EventPaused && !q.counter.none()
	if !partial || r.named || r.echoes {
		return false
	}
	start, _ := r.lastOf(func(p *fact) bool {
		settled := p.opened && p.id == q.id && p.atMs < q.settledMs
		return p.line == q.line && (settled || p.resumedID == q.id)
	})
	return start != nil && !q.mayRetry && !r.ids.turns.mayOvertake(q, q.settledMs)
}
