package v1

import (
	"math"

	"github.com/lanternhold/lanternhold/internal/core/frozen/score/v1/blame"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// periodBalance is one accounting period's balance.
type periodBalance struct {
	blame.Gap
	// claimed sums the claims as far as downloads reach them.
	claimed float64
	// receivable is the most that can have been received, by any reading of the times.
	receivable float64
	// extra is the part of Received that backs no credit.
	extra   float64
	closing bool
}

func (b *periodBalance) balanced() bool { return b.Bytes <= b.Tolerance() }

// budget returns the most that can be paid: what was received, with the usual excess.
func (b *periodBalance) budget() float64 {
	return (b.Received + b.Tolerance()) * max(0, b.Received-b.extra) / max(1, b.Received)
}

// proves reports whether the totals balance, and would not without this account's upload.
func (b *periodBalance) proves(a *account) bool {
	slack := math.Abs(b.Bytes) + b.Tolerance() + b.Timing + b.Excuse
	return a.Paid == a.Claimed && a.Claimed > toleranceBytes && float64(a.Claimed) > 2*slack
}

// most returns how much of the account's claim can have been received.
func (a *account) most(ch *accountingPeriod) float64 {
	return min(float64(a.Claimed), max(a.reach(ch), float64(a.Verified)))
}

func (ch *accountingPeriod) most() (sum float64) {
	for i := range ch.Accounts {
		sum += ch.Accounts[i].most(ch)
	}
	return sum
}

// straddle sums transfers that were reported after the window's end.
type straddle struct {
	all float64
	// begun is those that can have begun before the end, and before is their likely part before it.
	begun, before, variance float64
}

func (s *straddle) add(t transfer, endMs, graceMs int64) {
	s.all += t.bytes
	if t.FromMs < endMs+graceMs {
		share := t.share(model.Period{FromMs: min(t.FromMs, endMs), ToMs: endMs})
		s.begun, s.before = s.begun+t.bytes, s.before+float64(share*t.bytes)
		s.variance += float64(float64(t.bytes*t.bytes) * float64(share*(1-share)))
	}
}

// estimate returns what the open accounting period's claims really sent, and that figure's
// sampling error.
//
// Claims and downloads that straddle the window's end can be read in two ways: at
// an even rate up to the end, or in full. Steady traffic balances under the first
// and a finished burst under the second, so it takes the one nearer to balance.
func (w *window) estimate(claimed float64) (sent, timing, receivable float64) {
	var down, up straddle
	end, received := w.in.Window.ToMs, float64(w.scorerState.Open.Received)
	for _, t := range w.later {
		down.add(t, end, w.in.Policy.GraceMs())
	}
	for i := range w.in.Later {
		if claim := &w.in.Later[i]; claim.Uploaded > 0 {
			earlier, _ := w.scorerState.earlier(claim.FromMs)
			up.add(transfer{claim.Member, claim.Period, min(float64(claim.Uploaded), float64(1.02*(w.timeline.most(claim.Period)+earlier)))}, end, 0)
		}
	}
	ratio := max(0, received+down.before) / max(1, claimed+up.before)
	if whole := max(0, received+down.all) / max(1, claimed+up.all); math.Abs(whole-1) < math.Abs(ratio-1) {
		ratio = whole
	}
	trueShare := min(1, ratio)
	timing = float64(0.3*math.Sqrt(down.variance+float64(float64(trueShare*trueShare)*up.variance))) + float64(0.03*down.begun)
	receivable = max(0, received+down.begun)
	return min(float64(ratio*claimed), receivable), timing, receivable
}

// bar is the odds that a byte needs while its accounting period is under an age, in periods.
type bar struct {
	untilAge int64
	odds     float64
}

var bars = [...]bar{{4, 30}, {24, 12}, {128, 5}}

// barAt returns nil once the last bar has passed.
func barAt(age int64) *bar {
	for i := range bars {
		if age < bars[i].untilAge {
			return &bars[i]
		}
	}
	return nil
}

// oddsMin is how much likelier to be true than false a byte must be to be paid.
// Credit cannot be taken back, so where there is a gap the bar starts high, and
// falls as further waiting promises less.
func oddsMin(gap *periodBalance, claims []blame.Claim, age int64) float64 {
	if gap.balanced() {
		return 1
	}
	if blame.Explained(claims) >= 0.8*gap.Bytes {
		age = max(bars[1].untilAge, 4*age) // convictions have shown whose gap it is
	}
	if bar := barAt(age); bar != nil {
		return bar.odds
	}
	// A tie between two claims stays unpaid. Where false claims dwarf the swarm, the
	// budget already denies nearly all of them, and the honest get the benefit of the doubt.
	return 1.3 * min(1, float64(1.2*gap.Received)/gap.Bytes+0.05)
}
