package v1

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/frozen/score/v1/blame"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/robust"
)

// observationSum sums an accounting period's observations with one member, which count as one sample.
type observationSum struct {
	// Got is what witnesses received, and Expected what the member's claims predict.
	Got      int64
	Expected int64
	// UnchokedGot came during UnchokedMs, in which its claimed rate makes UnchokedClaimed.
	UnchokedMs      int64
	UnchokedGot     int64
	UnchokedClaimed int64
	// Refused is what it claimed while Machine's witness waited in vain.
	Refused int64
	Host    model.HostID
	// Crowded is set when it had more leechers to serve than a client has slots.
	Crowded bool
	Served  bool
}

// Code implements codec.Value.
func (m *observationSum) Code(c *codec.Coder) {
	codec.Int(c, &m.Got)
	codec.Int(c, &m.Expected)
	codec.Int(c, &m.UnchokedMs)
	codec.Int(c, &m.UnchokedGot)
	codec.Int(c, &m.UnchokedClaimed)
	codec.Int(c, &m.Refused)
	codec.Uint(c, &m.Host)
	codec.Flags(c, &m.Crowded, &m.Served)
}

func (a *account) observationSum() *observationSum {
	if a.Met == nil {
		a.Met = new(observationSum)
	}
	return a.Met
}

// timedMsMin is the shortest unchoke whose rate is used.
const timedMsMin = 5_000

func (m *observationSum) time(e *evidence.Observation, claimedPerMs float64) {
	if e.UnchokedMs > 0 {
		m.UnchokedMs, m.UnchokedGot = model.Add(m.UnchokedMs, e.UnchokedMs), model.Add(m.UnchokedGot, e.Received)
		m.UnchokedClaimed = model.Add(m.UnchokedClaimed, exact.Amount(claimedPerMs*float64(e.UnchokedMs)))
	}
}

// logRateRatio returns the log of the rate while unchoked over the claimed rate.
func (m *observationSum) logRateRatio() (float64, bool) {
	if m == nil || m.UnchokedMs < timedMsMin || m.UnchokedGot == 0 || m.UnchokedClaimed == 0 {
		return 0, false
	}
	return exact.Log(float64(m.UnchokedGot) / float64(m.UnchokedClaimed)), true
}

// location is an estimate that may be missing.
type location struct {
	value float64
	known bool
}

// rateLocation returns an honest member's logRateRatio in this accounting period. That
// depends on the swarm's upload slots, so it is estimated from the members, a
// ring among them. The ratio is tight for the honest, which lets a redescending
// estimate shed the ring, and the totals anchor it on the honest side.
func rateLocation(ch *accountingPeriod, gap *periodBalance) location {
	const samplesMin = 5
	var ratios []float64
	for i := range ch.Accounts {
		if ratio, timed := ch.Accounts[i].Met.logRateRatio(); timed {
			ratios = append(ratios, ratio)
		}
	}
	if len(ratios) < samplesMin {
		return location{}
	}
	sample := robust.Sort(ratios)
	inflation := exact.Log(exact.Clamp(gap.claimed/(gap.Received+1), 1, 20))
	return location{sample.Biweight(sample.Median()+float64(inflation/2), rateSpread/2), true}
}

// rateSpread is the standard deviation of an honest logRateRatio. Recorded swarms have 0.56 and 0.93.
const rateSpread = 0.9

// pieceBytes is the unit in which a witness's receipts are counted.
func (w *window) pieceBytes() float64 { return float64(max(16<<10, w.in.PieceLength)) }

// likelihood says how well each level explains the meeting. Bytes follow a
// negative binomial, wide enough that nothing at all is an ordinary outcome.
func (m *observationSum) likelihood(pieceBytes float64, rates location) blame.Weights {
	const freedom, weight = 7, 1.25
	shape := 1.0
	if m.Crowded {
		shape = 0.5
	}
	got, expected := float64(m.Got)/pieceBytes, float64(m.Expected)/pieceBytes
	ratio, timed := m.logRateRatio()
	var logs blame.Weights
	for level := range logs {
		// A newcomer may take a few pieces from anyone, whatever its speed.
		mean := float64(blame.TrueShare(level)*expected) + min(0.3, float64(0.1*expected)) + 1e-9
		logs[level] = float64(got*exact.Log(mean/(mean+shape))) - float64(shape*exact.Log(1+mean/shape))
		if timed && rates.known {
			logs[level] += exact.Log(student((ratio-rates.value-logShares[level])/rateSpread, freedom))
		}
	}
	var likelihood blame.Weights
	for level := range likelihood {
		likelihood[level] = exact.Exp(exact.Clamp(weight*(logs[level]-logs[blame.Honest]), -5, 5))
	}
	if m.Served {
		likelihood[blame.Faker] = min(likelihood[blame.Faker], 0.1)
	}
	return likelihood
}

// witnessSpread is the standard deviation of log received over predicted, from recorded swarms.
const witnessSpread = 1.3

func (m *observationSum) residual(pieceBytes float64) evidence.Residual {
	expected := m.Expected
	if expected == 0 && !m.Served {
		expected = m.Refused / slotsMin
	}
	return evidence.NewResidual(exact.Log((float64(expected)+pieceBytes)/(float64(m.Got)+pieceBytes)) / witnessSpread)
}

// closeObservationSum reports a closing accounting period's meeting, once.
func (w *window) closeObservationSum(e *entry, seen blame.Evidence, gap *periodBalance) {
	m, f := e.Met, e.finding
	if m == nil || !gap.closing {
		return
	}
	f.BeliefUpdate.Witness, e.Met = seen, nil
	if m.Served || m.Refused > toleranceBytes && !w.scorerState.Open.Disrupted {
		f.Samples = append(f.Samples, evidence.Sample{Test: evidence.TestCrowded, Adverse: !m.Served, Host: m.Host})
	}
}
