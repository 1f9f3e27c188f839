package v2

import (
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// nearSpeedOneIn is chosen, so that few seedboxes come that near to the limit.
const nearSpeedOneIn = 16

// Contends reports whether a finding takes from what the member's other claims of its window may need:
// the allowance, or more than a small part of the limit on speed.
func (r *Record) Contends(f *evidence.Finding, policy *model.Policy) bool {
	spanSec := spanSecOf(policy)
	total := float64(f.Claimed) / spanSec
	for _, w := range r.speed.windows {
		if w.startMs == f.WindowStartMs {
			total += float64(w.bytesPerSec)
		}
	}
	return f.Excused > 0 || total > speedLimit(spanSec)/nearSpeedOneIn
}
