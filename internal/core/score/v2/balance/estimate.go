package balance

import (
	"math"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Straddle sums the transfers that were reported after a window's end.
type Straddle struct {
	all float64
	// begun is those that can have begun before the end, and before is their likely part before it.
	begun, before, variance float64
}

// Add counts a transfer. One that starts within graceMs of the end may have begun before it.
func (s *Straddle) Add(t Transfer, endMs, graceMs int64) {
	s.all += t.Bytes
	if t.FromMs < endMs+graceMs {
		before := t.Within(model.Period{FromMs: min(t.FromMs, endMs), ToMs: endMs})
		s.begun, s.before = s.begun+t.Bytes, s.before+before
		s.variance += float64(before * (t.Bytes - before))
	}
}

// Estimate is what some claims really sent, by the downloads.
type Estimate struct {
	Sent float64
	// Timing is the sampling error of Sent, and Most its bound by any reading of the times.
	Timing, Most float64
}

// Sent compares what was claimed and received until a window's end.
//
// Uploads and downloads that straddle the end can be read in two ways: at an even rate
// up to the end, or in full. Steady traffic balances under the first and a finished burst
// under the second, so it takes the one nearer to balance.
func Sent(claimed, received float64, up, down *Straddle) Estimate {
	// Real rates are steadier than all-or-nothing, which the variance assumes. Both fitted.
	const unevenness, begunError = 0.3, 0.03
	steady, whole := max(0, received+down.before)/max(1, claimed+up.before), max(0, received+down.all)/max(1, claimed+up.all)
	ratio := steady
	if math.Abs(whole-1) < math.Abs(steady-1) {
		ratio = whole
	}
	trueShare, most := min(1, ratio), max(0, received+down.begun)
	variance := down.variance + float64(float64(trueShare*trueShare)*up.variance)
	return Estimate{
		Sent: min(float64(ratio*claimed), most), Most: most,
		Timing: float64(unevenness*math.Sqrt(variance)) + float64(begunError*down.begun),
	}
}
