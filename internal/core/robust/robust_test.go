package robust

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// naiveMedian averages the values that have at most half of the others on each side.
func naiveMedian(values []float64) float64 {
	var middles []float64
	for _, candidate := range values {
		below, above := 0, 0
		for _, value := range values {
			if value < candidate {
				below++
			} else if value > candidate {
				above++
			}
		}
		if 2*max(below, above) <= len(values) {
			middles = append(middles, candidate)
		}
	}
	return (slices.Min(middles) + slices.Max(middles)) / 2
}

func naiveSpread(values []float64) float64 {
	median := naiveMedian(values)
	var deviations []float64
	for _, value := range values {
		deviations = append(deviations, math.Abs(value-median))
	}
	return 1.4826 * naiveMedian(deviations)
}

// naiveLocation walks downhill on the summed loss in small steps.
func naiveLocation(values []float64, start, scale float64, loss func(z float64) float64) float64 {
	total := func(location float64) (sum float64) {
		for _, value := range values {
			sum += loss(math.Abs(value-location) / scale)
		}
		return sum
	}
	for _, step := range []float64{scale / 500, -scale / 500} {
		for total(start+step) < total(start)-1e-12 {
			start += step
		}
	}
	return start
}

func huberLoss(z float64) float64 { return min(z, huberCut) * (z - min(z, huberCut)/2) }

func biweightLoss(z float64) float64 { return 1 - math.Pow(max(0, 1-z*z/(biweightCut*biweightCut)), 3) }

// crowd returns log speeds of which a share is raised by lie.
func crowd(random *rand.Rand, n int, spread, share, lie float64) []float64 {
	values := make([]float64, n)
	for i := range values {
		values[i] = spread * random.NormFloat64()
		if float64(i) < share*float64(n) {
			values[i] += lie
		}
	}
	return values
}

func TestEstimatorsMatchTheirNaiveTwins(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for run := range 500 {
		values := crowd(random, 1+random.IntN(40), 1, 0.3*random.Float64(), 20)
		if run%3 == 0 {
			for i := range values {
				values[i] = math.Round(values[i]) // ties
			}
		}
		s := Sort(slices.Clone(values))
		for name, c := range map[string]struct{ got, want, within float64 }{
			"median":   {s.Median(), naiveMedian(values), 1e-12},
			"spread":   {s.Spread(), naiveSpread(values), 1e-12},
			"huber":    {s.Huber(1), naiveLocation(values, s.Median(), 1, huberLoss), 0.01},
			"biweight": {s.Biweight(0, 1), naiveLocation(values, 0, 1, biweightLoss), 0.01},
		} {
			if math.Abs(c.got-c.want) > c.within {
				t.Fatalf("%s of %v is %v, and its twin says %v", name, values, c.got, c.want)
			}
		}
	}
}

func TestBreakdownPoints(t *testing.T) {
	const lie = 1e9
	for _, c := range []struct {
		name     string
		estimate func(Sample) float64
		// It holds with this share of liars, and breaks with that.
		holds, breaks float64
	}{
		{"median", Sample.Median, 0.45, 0.55},
		{"huber", func(s Sample) float64 { return s.Huber(s.Spread()) }, 0.45, 0.55},
		{"biweight from the median", func(s Sample) float64 { return s.Biweight(s.Median(), s.Spread()) }, 0.45, 0.55},
	} {
		random := rand.New(rand.NewPCG(3, 4))
		if moved := c.estimate(Sort(crowd(random, 100, 1, c.holds, lie))); math.Abs(moved) > 10 {
			t.Errorf("%v of liars move the %s to %v", c.holds, c.name, moved)
		}
		if moved := c.estimate(Sort(crowd(random, 100, 1, c.breaks, lie))); moved < lie/2 {
			t.Errorf("%v of liars move the %s only to %v", c.breaks, c.name, moved)
		}
	}
	if moved := Sort(crowd(rand.New(rand.NewPCG(5, 6)), 100, 1, 0.9, lie)).Biweight(0.5, 1); math.Abs(moved) > 1 {
		t.Errorf("a majority moves the anchored biweight to %v", moved)
	}
}

// Below the breakdown point a ring still drags every estimator along, unless the
// honest values are tight. Run with -v for the table in journal/estimators.md.
func TestOnlyAnAnchoredBiweightOnTightValuesShedsARing(t *testing.T) {
	const runs = 400
	for _, spread := range []float64{1.3, 0.8, 0.5, 0.25} {
		random := rand.New(rand.NewPCG(7, 8))
		var median, huber, biweight float64
		for range runs {
			s := Sort(crowd(random, 50, spread, 0.4, math.Log(11)))
			median, huber = median+s.Median()/runs, huber+s.Huber(s.Spread())/runs
			biweight += s.Biweight(0, spread) / runs
		}
		median, huber, biweight = math.Exp(median), math.Exp(huber), math.Exp(biweight)
		t.Logf("spread %.2f: median moves %.2f times, Huber %.2f, anchored biweight %.2f", spread, median, huber, biweight)
		if spread > 1 && min(median, huber, biweight) < 2 || spread < 0.3 && biweight > 1.01 {
			t.Errorf("unexpected at spread %v", spread)
		}
	}
}

func TestEmptyAndFlatSamples(t *testing.T) {
	var empty Sample
	flat := Sample{3, 3, 3}
	got := []float64{empty.Median(), empty.Spread(), empty.Huber(1), flat.Spread(), flat.Huber(0), flat.Biweight(100, 1)}
	if want := []float64{0, 0, 0, 0, 3, 100}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
