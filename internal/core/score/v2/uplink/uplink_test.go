package uplink

import (
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/belief"
)

func TestAWildRateCountsUnlessItWasProved(t *testing.T) {
	usual, wild := Upload{Bytes: 1e8, Ms: 1e6}, Upload{Bytes: 1e11, Ms: 1e6}
	baseline := Baseline(append(slices.Repeat([]Upload{usual}, 50), wild), 51*usual.Bytes)
	odds := func(u Upload, prior evidence.Prior, crowd float64) float64 {
		likelihood := Likelihood(Residual(u, baseline, &prior), baseline, crowd)
		return likelihood[belief.Faker] / likelihood[belief.Honest]
	}
	rate := exact.Fix(wild.LogRate())
	modest, few, many := odds(usual, evidence.Prior{}, 51), odds(wild, evidence.Prior{}, 51), odds(wild, evidence.Prior{}, 5000)
	proved, elsewhere := odds(wild, evidence.Prior{ProvenLogRate: rate}, 51), odds(usual, evidence.Prior{TotalLogRate: rate}, 51)
	if modest > 2 || few < 50 || many < 20*few || proved > 2 || elsewhere < 10 {
		t.Errorf("the odds are %v for a modest rate, %v and %v for a wild one, %v if proved, and %v if in other torrents", modest, few, many, proved, elsewhere)
	}
}

func TestOnlyAbsurdSpeedsAreImpossible(t *testing.T) {
	for u, want := range map[Upload]bool{{2 << 40, 318_000}: true, {2 << 40, 1_800_000}: false, {100 << 30, 0}: false} {
		if u.Impossible() != want {
			t.Errorf("%+v: want %v", u, want)
		}
	}
}
