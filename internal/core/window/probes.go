package window

import (
	"iter"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// EndedAudits counts those that await their window. Advance only adds to them.
func (q *windowQueue) EndedAudits() int { return len(q.trials) }

// EndedProbes yields the probes among the ended audits after the first so many.
func (q *windowQueue) EndedProbes(after int) iter.Seq[*evidence.Trial] {
	return func(yield func(*evidence.Trial) bool) {
		for i := after; i < len(q.trials); i++ {
			if t := &q.trials[i]; t.Kind == model.AuditProbe && !yield(t) {
				return
			}
		}
	}
}
