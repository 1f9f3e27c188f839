package evaluate

import (
	"fmt"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
)

const (
	// baselineScenario has the same traffic with and without its lies.
	baselineScenario = "ring"
	// baselineMembersMin uploaders make a window a swarm worth a baseline.
	baselineMembersMin = 10
	// colludedMeanMin picks the windows in which the lies moved the mean about fivefold.
	colludedMeanMin  = 4
	baselineMovesMax = 1.25
)

// baseline is a window's typical speed, by the mean and by the scorer.
type baseline struct{ mean, robust float64 }

func baselineOf(speeds []speed, result *evidence.Result) baseline {
	b := baseline{robust: float64(result.BaselineBytesPerSec)}
	for _, s := range speeds {
		b.mean += s.bytesPerMs() / float64(len(speeds))
	}
	return b
}

// baseline compares each window that a ring distorts with the same window told truthfully.
func (s *sheet) baseline() {
	var means, robusts []float64
	for _, lying := range s.simulated(false, baselineScenario) {
		for _, truthful := range s.where(func(r *Run) bool { return r.truthful && r.Seed == lying.Seed }) {
			for key, before := range truthful.baselines {
				if after := lying.baselines[key]; after.mean >= colludedMeanMin*before.mean {
					means, robusts = append(means, after.mean/before.mean), append(robusts, after.robust/before.robust)
				}
			}
		}
	}
	slices.Sort(means)
	slices.Sort(robusts)
	moved := quantile(robusts, 0.5)
	s.check("baseline under a 40% ring, median over windows", fmt.Sprintf("at most %v times", baselineMovesMax),
		fmt.Sprintf("%.2f times (90th percentile %.2f); the mean %.1f times", moved, quantile(robusts, 0.9), quantile(means, 0.5)),
		moved <= baselineMovesMax)
}
