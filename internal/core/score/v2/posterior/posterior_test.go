package posterior

import (
	"math"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/score/v2/balance"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/belief"
)

var newcomer = belief.Expected(new(belief.Belief).Usual())

func claimsOf(gigabytes ...float64) (claims []Claim) {
	for _, claimed := range gigabytes {
		claims = append(claims, Claim{Claimed: claimed * 1e9, Most: claimed * 1e9, Prior: newcomer})
	}
	return claims
}

// The twin tries every level of every claim, each at several points of its range.
func TestConvolutionAgreesWithEnumeration(t *testing.T) {
	const points = 6
	claims, gap := claimsOf(9, 4, 1), &balance.Gap{Bytes: 6e9, Received: 8e9, Timing: 4e8, Copy: 1e9}
	want := make([]belief.Weights, len(claims))
	levels := make([]int, len(claims))
	var enumerate func(i int, weight, fake float64)
	enumerate = func(i int, weight, fake float64) {
		if i == len(claims) {
			for j, level := range levels {
				want[j][level] += weight * gap.Near(gap.Bytes-fake, 1e8)
			}
			return
		}
		for n := range belief.Levels * points {
			levels[i] = n / points
			r := claims[i].Fake(levels[i])
			enumerate(i+1, weight*newcomer[levels[i]], fake+r.Low+(r.High-r.Low)*(float64(n%points)+0.5)/points)
		}
	}
	enumerate(0, 1, 0)
	results := make([]Result, len(claims))
	for i := range results {
		results[i] = Result{belief.Even, newcomer}
	}
	convolve(claims, results, gap)
	for i := range claims {
		for level, chance := range want[i].Normalized() {
			if math.Abs(results[i].Posterior[level]-chance) > 0.03 {
				t.Errorf("claim %d has %.3f, want %.3f", i, results[i].Posterior, want[i].Normalized())
			}
		}
	}
}

func TestEachCheckMovesTheScore(t *testing.T) {
	score := func(gapBytes float64, checks belief.Weights) float64 {
		claims := claimsOf(5, 5)
		claims[0].Prior = newcomer.Times(checks)
		return Solve(claims, &balance.Gap{Bytes: gapBytes, Received: 10e9 - gapBytes, Copy: 1e9})[0].Score().Decimal()
	}
	clean, tie, accused := score(0, belief.Even), score(5e9, belief.Even), score(5e9, belief.Weights{1, 30, 30, 30, 30, 30})
	if clean > -1 || tie < 0.5 || accused < tie+1 {
		t.Errorf("balanced books score %v, a gap %v, and another check beside it %v", clean, tie, accused)
	}
}

func TestVerifiedBytesRuleOutLevels(t *testing.T) {
	claims := claimsOf(5, 5)
	claims[0].Least = 4.9e9
	results := Solve(claims, &balance.Gap{Bytes: 5e9, Received: 1e8, Copy: 1e9})
	if results[0].Posterior[belief.Honest] < 0.99 || results[1].Posterior[belief.Honest] > 0.5 {
		t.Errorf("got %+v", results)
	}
}
