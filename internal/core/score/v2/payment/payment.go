// Package payment turns posteriors into bytes.
//
// Cutting all claims alike would pay the cheat, and paying each its posterior mean would
// short every slightly doubtful honest member. So each claim is cut into layers, one for
// each level, and the likeliest layers are paid first, until the budget is spent. Credit
// cannot be taken back, so a layer must also reach a bar, which falls with time.
package payment

import (
	"math"

	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/balance"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/belief"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/posterior"
)

// Input is one accounting period. Its three lists are in the same order.
type Input struct {
	Claims  []posterior.Claim
	Results []posterior.Result
	Payees  []Payee
	Gap     *balance.Gap
	// Budget is the most that downloads back, earlier payments included.
	Budget float64
	// Unlikely is the downloads that Budget counts and Gap does not.
	Unlikely float64
	// Age is the number of intervals since the period closed.
	Age int64
	// Witnessed is set if audits go on, and most of the bytes are claimed by members that hold data.
	Witnessed bool
	// Level3 selects that level's bar.
	Level3 bool
	// Patient keeps the bar from falling sooner where convicted members explain the gap. What those really sent is known
	// only roughly, and the cheats that no trial can convict hid in that error. See journal/owners-evidence.md.
	Patient bool
	// BesideRing is set if a crowd has a large gap, and witnesses are at work on it.
	BesideRing bool
}

// Payee is what payment needs to know of a member.
type Payee struct {
	// Paid is what it has had from this Budget.
	Paid float64
	// Convicted members are credited nothing, so they take nothing from the others.
	Convicted bool
	// Inflates is set if it bears the gap first, with the convicted.
	Inflates bool
	// HoldsData is set if it has sent a witness good data.
	HoldsData bool
}

// Share is what a claim gets beyond its Least.
type Share struct {
	// Backed is at least Paid. Apart from the convicted, the shares' Backed add up to no more
	// than the Budget, unless their Paid already did.
	Backed float64
	// Believed may exceed it, for the member's allowance to cover.
	Believed float64
}

// A bar is the odds that a layer needs while its period is under an age.
type bar struct {
	untilAge int64
	odds     float64
}

// Both are fitted. A ring's members that lie at ordinary speeds look honest until audits have reached them. See journal/patient-bar.md.
var (
	usualBars = []bar{{4, 30}, {24, 12}, {64, 5}}
	ringBars  = []bar{{16, 100}, {24, 12}, {64, 5}}
)

func (in *Input) bars() []bar {
	if in.BesideRing {
		return ringBars
	}
	return usualBars
}

// BarFallsAt returns the next age at which the bar falls, and false once it has for the last time.
func (in *Input) BarFallsAt(age int64) (int64, bool) {
	for _, bar := range in.bars() {
		if age < bar.untilAge {
			return bar.untilAge, true
		}
	}
	return 0, false
}

// Bar returns how much likelier to be true than false a byte must be to be paid. Where
// there is a gap it starts high, and falls as further waiting promises less.
func (in *Input) Bar() float64 {
	const ( // all fitted
		explainedShare, explainedHaste        = 0.8, 4
		tieOdds, dilutionScale, dilutionFloor = 1.3, 1.2, 0.05
	)
	if in.Gap.Balanced() {
		return 1
	}
	age, convicted := in.Age, in.convictedPart()
	if !in.Patient && convicted >= explainedShare*in.Gap.Bytes {
		age = max(usualBars[1].untilAge, explainedHaste*age)
	}
	for _, bar := range in.bars() {
		if age < bar.untilAge {
			return bar.odds
		}
	}
	// A tie between two claims stays unpaid. Where false claims dwarf the swarm, the budget
	// already denies nearly all of them, and the honest get the benefit of the doubt.
	rivals := in.Gap.Bytes
	if in.Level3 {
		rivals = max(1, rivals-convicted) // the convicted take nothing from the budget, so it denies nobody for them
	}
	return tieOdds * min(1, float64(dilutionScale*(in.Gap.Received+in.Unlikely))/rivals+dilutionFloor)
}

// convictedPart returns how much of the gap the convicted members are expected to make up.
func (in *Input) convictedPart() (bytes float64) {
	for i := range in.Claims {
		if in.Payees[i].Convicted {
			fakes := belief.Each(func(level int) float64 { return in.Claims[i].Fake(level).Middle() })
			bytes += in.Results[i].Posterior.Dot(&fakes)
		}
	}
	return bytes
}

// layer is the bytes that are true at one level and at no worse one.
type layer struct{ bytes, odds float64 }

type layers [belief.Faker]layer

func (in *Input) layersOf(c *posterior.Claim, weights *belief.Weights) (l layers) {
	// A cheat's true part is taken low in its level's range, which leaves room for the honest.
	const caution = 0.15 // fitted
	// Whatever the others sent, this member sent what their claims leave over. A known cheat
	// does not get the benefit of the totals' noise. With no others' claims there is none.
	leftOver, noise := c.Most-in.Gap.Bytes, in.Gap.Tolerance()
	if in.Level3 && len(in.Claims) == 1 {
		noise = 0
	}
	if c.Suspected {
		leftOver -= noise + in.Gap.Timing
	}
	below, worse := c.Least, 0.0
	for level := belief.Faker - 1; level >= belief.Honest; level-- {
		sent := c.Sent(level)
		upTo := max(below, exact.Clamp(leftOver, sent.Low+float64(caution*(sent.High-sent.Low)), sent.High))
		worse += weights[level+1]
		l[level], below = layer{upTo - below, (1 - worse) / (worse + 1e-9)}, upTo
	}
	return l
}

// reaching returns the bytes of the layers whose odds reach the bar.
func (l *layers) reaching(bar float64) (bytes float64) {
	for _, layer := range l {
		if layer.odds >= bar {
			bytes += layer.bytes
		}
	}
	return bytes
}

// Layers whose odds are within a factor of softness share what the budget has for them,
// and so do all beyond sureOdds. Both fitted.
const softness, sureOdds = 4, 1000

// rationed is reaching for a cut that spends the budget.
func (l *layers) rationed(cut float64) (bytes float64) {
	for _, layer := range l {
		bytes += float64(layer.bytes * exact.Clamp((min(layer.odds, sureOdds)*softness/cut-1)/(softness-1), 0, 1))
	}
	return bytes
}

// Pay returns one share for each claim.
func Pay(in *Input) []Share {
	// Bytes that nobody can have received are believed only of a member with a good record.
	const unreceivedOddsMin = 10 // fitted
	shares, all, bar := make([]Share, len(in.Claims)), make([]layers, len(in.Claims)), in.Bar()
	rank, left := in.rank(), in.inflatersShare()
	for i := range in.Claims {
		c, s := &in.Claims[i], &shares[i]
		all[i] = in.layersOf(c, &in.Results[i].Posterior)
		rank(i, &all[i])
		s.Backed = all[i].reaching(bar)
		s.Believed = s.Backed
		if odds := all[i][belief.Honest].odds; odds >= bar {
			s.Backed, s.Believed = c.Most-c.Least, c.Most-c.Least // exactly, where the layers' sum would round
			if odds >= unreceivedOddsMin || c.NearlyReceived() {
				s.Believed = c.Claimed - c.Least
			}
		}
		if in.Payees[i].Inflates && left < 1 {
			most := float64(left * (c.Most - c.Least))
			all[i].limit(most)
			s.Backed, s.Believed = min(s.Backed, most), min(s.Believed, most)
		}
	}
	ration(in, shares, all)
	return shares
}

// ration finds, by bisection, the lowest cut at which the shares fit in the budget.
func ration(in *Input, shares []Share, all []layers) {
	const rounds, cutMin = 24, 0.01
	backed := func(i int, cut float64) float64 {
		bytes := shares[i].Backed
		if cut > cutMin {
			bytes = min(bytes, all[i].rationed(cut))
		}
		return max(bytes, in.Payees[i].Paid)
	}
	fits := func(cut float64) bool {
		var spent float64
		for i := range shares {
			if !in.Payees[i].Convicted {
				spent += backed(i, cut)
			}
		}
		return spent <= in.Budget
	}
	low, high := cutMin, float64(softness*sureOdds)
	if fits(low) {
		high = low
	}
	for round := 0; round < rounds && low < high; round++ {
		if cut := math.Sqrt(low * high); fits(cut) {
			high = cut
		} else {
			low = cut
		}
	}
	for i := range shares {
		shares[i].Backed = backed(i, high)
	}
}
