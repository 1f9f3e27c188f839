package witness

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/robust"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/belief"
)

// Sum adds up one host's observations of one member in one accounting period.
type Sum struct {
	Host model.HostID
	// Got is what its witnesses received, and Expected what the member's claims predict.
	Got, Expected int64
	// UnchokedGot came during UnchokedMs, in which the claimed rate makes UnchokedClaimed.
	UnchokedMs, UnchokedGot, UnchokedClaimed int64
	// Crowded is set when the member had more leechers to serve than a client has slots, and
	// Served when it gave a verified piece to a witness that it had no reason to suspect.
	Crowded, Served bool
}

func (s *Sum) amounts() [5]*int64 {
	return [...]*int64{&s.Got, &s.Expected, &s.UnchokedMs, &s.UnchokedGot, &s.UnchokedClaimed}
}

// Code implements codec.Value.
func (s *Sum) Code(c *codec.Coder) {
	codec.Uint(c, &s.Host)
	for _, amount := range s.amounts() {
		codec.Int(c, amount)
	}
	codec.Flags(c, &s.Crowded, &s.Served)
}

func (s *Sum) add(other *Sum) {
	for i, amount := range s.amounts() {
		*amount = model.Add(*amount, *other.amounts()[i])
	}
	s.Crowded, s.Served = s.Crowded || other.Crowded, s.Served || other.Served
}

// Sums holds one Sum for each host, in rising order, so that a revoked host's can be dropped.
type Sums []Sum

// Add adds to its host's sum.
func (s *Sums) Add(sum *Sum) {
	i, found := slices.BinarySearchFunc(*s, sum.Host, func(s Sum, host model.HostID) int { return cmp.Compare(s.Host, host) })
	if !found {
		*s = slices.Insert(*s, i, Sum{Host: sum.Host})
	}
	(*s)[i].add(sum)
}

// Total returns the sum over the hosts. It counts as one sample, since how a client treats
// one witness says much about how it treats the next.
func (s Sums) Total() (total Sum) {
	for i := range s {
		total.add(&s[i])
	}
	return total
}

// logRateRatio returns the log of the rate while unchoked over the claimed rate.
func (s *Sum) logRateRatio() (ratio float64, timed bool) {
	const unchokedMsMin = 5_000 // measured: shorter times give wild rates
	if s.UnchokedMs < unchokedMsMin || s.UnchokedGot == 0 || s.UnchokedClaimed == 0 {
		return 0, false
	}
	return exact.Log(float64(s.UnchokedGot) / float64(s.UnchokedClaimed)), true
}

// The standard deviations of an honest logRateRatio and of log received over predicted.
// Measured: recordings have 0.56 to 0.93, and 1.15 to 1.54.
const rateSpread, bytesSpread = 0.9, 1.3

// Model says what witnesses get from an honest member of one swarm.
type Model struct {
	// unit is the bytes in which receipts vary.
	unit float64
	// rateCentre is an honest logRateRatio, if enough members were timed.
	rateCentre float64
	timed      bool
}

// Fit returns the model for a swarm whose claims are inflation times its downloads.
//
// The rate's centre depends on the swarm's upload slots, so it is estimated from the members,
// a ring among them. The ratio is tight for the honest, which lets a redescending estimate shed
// the ring, and the totals anchor it on the honest side.
func Fit(totals []Sum, pieceLength int64, inflation float64) Model {
	const blockBytes, samplesMin, inflationMax = 16 << 10, 5, 20 // the last two are fitted
	m := Model{unit: float64(max(blockBytes, pieceLength))}
	var ratios []float64
	for i := range totals {
		if ratio, timed := totals[i].logRateRatio(); timed {
			ratios = append(ratios, ratio)
		}
	}
	m.timed = len(ratios) >= samplesMin
	if m.timed {
		sample := robust.Sort(ratios)
		anchor := sample.Median() + float64(exact.Log(exact.Clamp(inflation, 1, inflationMax))/2)
		m.rateCentre = sample.Biweight(anchor, rateSpread/2)
	}
	return m
}

// Residual returns the log of predicted over received, in units of its honest spread.
func (m *Model) Residual(s *Sum) evidence.Residual {
	return evidence.NewResidual(exact.Log((float64(s.Expected)+m.unit)/(float64(s.Got)+m.unit)) / bytesSpread)
}

// Likelihood says how well each level explains a sum. The pieces received are negative
// binomial, which is the residual's sampling error: for a small claim, nothing at all is an
// ordinary outcome.
func (m *Model) Likelihood(s *Sum) belief.Weights {
	const ( // all fitted
		freedom, weight, logMax = 7, 1.25, 5
		// A newcomer may take a few pieces from anyone, whatever its speed.
		giftMax, giftShare = 0.3, 0.1
		servingFaker       = 0.1
	)
	shape := 1.0
	if s.Crowded {
		shape = 0.5
	}
	got, expected := float64(s.Got)/m.unit, float64(s.Expected)/m.unit
	ratio, timed := s.logRateRatio()
	logs := belief.Each(func(level int) float64 {
		mean := float64(belief.TrueShares[level].Middle()*expected) + min(giftMax, float64(giftShare*expected)) + 1e-9
		log := float64(got*exact.Log(mean/(mean+shape))) - float64(shape*exact.Log(1+mean/shape))
		if timed && m.timed {
			log += exact.Log(belief.Student((ratio-m.rateCentre-belief.LogShares[level])/rateSpread, freedom))
		}
		return log
	})
	likelihood := belief.Each(func(level int) float64 {
		return exact.Exp(exact.Clamp(weight*(logs[level]-logs[belief.Honest]), -logMax, logMax))
	})
	if s.Served {
		likelihood[belief.Faker] = min(likelihood[belief.Faker], servingFaker)
	}
	return likelihood
}
