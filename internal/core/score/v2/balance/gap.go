// Package balance is the check that compares a swarm's claims with what it received.
//
// An upload and its download are reported at different times, so no single window
// balances. Timeline bounds what each claim can have sent, Sent estimates what all of
// them did, with a sampling error, and Gap says how likely the difference is among
// honest members.
package balance

import "math"

// Slack is by how much uploads may exceed the downloads that back them. Measured:
// honest swarms claim 0.1% to 1.9% more than they receive.
const Slack = 1.02

// InFlightBytes is what a client claims beyond receipt when its receiver leaves. Measured.
const InFlightBytes = 128 << 10

// Gap is by how much a swarm's claims exceed what it received, and what could explain
// that innocently. All are bytes.
type Gap struct {
	Bytes    float64 // negative for a surplus
	Received float64
	// Timing is the sampling error from transfers that straddle the period's ends.
	Timing float64
	// Excuse is the most that known causes can hide.
	Excuse float64
	// Copy is the torrent's size, which one leecher unknown to the tracker can take.
	Copy float64
}

// The honest excess, as a share of what was received. Measured.
const (
	usualExcess = 0.004
	UsualSpread = 0.008
)

// noise is the spread of an honest gap that has no excuse and no sampling error.
func (g *Gap) noise() float64 {
	const inFlightShareMax = 0.05 // fitted
	return float64(UsualSpread*g.Received) + min(InFlightBytes, float64(inFlightShareMax*g.Received)) + 1
}

// Scale is the spread of an honest gap that has no excuse.
func (g *Gap) Scale() float64 { return g.noise() + g.Timing }

// Tolerance is the largest gap at which the totals count as balanced.
func (g *Gap) Tolerance() float64 { return float64((Slack - 1) / UsualSpread * g.noise()) }

// Balanced reports whether the gap is within the Tolerance.
func (g *Gap) Balanced() bool { return g.Bytes <= g.Tolerance() }

// Innocent returns the middle and the spread of an honest gap.
func (g *Gap) Innocent() (middle, spread float64) {
	return float64(usualExcess*g.Received) + float64(g.Excuse/2), g.Scale() + float64(g.Excuse/4)
}

// Residual returns the gap, with bytes that nobody can have received, in units of an
// honest gap's spread.
func (g *Gap) Residual(unreceived float64) float64 {
	middle, spread := g.Innocent()
	return (g.Bytes + unreceived - middle) / (spread + InFlightBytes)
}

// The kinds of honest gap, and how common each is. All are fitted.
const (
	tightChance = 0.6
	// looseChance is that of a few percent, from crashes that left no trace.
	looseChance, looseExcess = 0.26, 0.03
	// UnknownChance is that of a leecher whom the tracker cannot see.
	UnknownChance = 0.04
	// surplusChance is that of web seeds, and of uploaders that crashed.
	surplusChance = 0.1
	// excusedShare of the tight gaps lie anywhere within the Excuse.
	excusedShare = 0.87
)

// Near returns the probability of an honest gap within a width around bytes. It is never zero.
func (g *Gap) Near(bytes, width float64) float64 {
	half := float64(width / 2)
	return max(g.below(bytes+half)-g.below(bytes-half), 1e-9)
}

// below returns the probability that an honest swarm's gap is less than bytes.
func (g *Gap) below(bytes float64) float64 {
	loose := float64(looseExcess*g.Received) + float64(min(g.Excuse, max(0, g.Bytes))/2)
	return float64(tightChance*g.tightBelow(bytes)) + float64(looseChance*studentBelow((bytes-loose)/(g.Scale()+loose))) + g.tailsBelow(bytes)
}

func (g *Gap) tightBelow(bytes float64) float64 {
	excess, scale := bytes-float64(usualExcess*g.Received), g.Scale()
	unexcused := studentBelow(excess / scale)
	// An excuse far above the gap is only a bound, and says nothing of the likely size.
	quarter := float64(min(g.Excuse, float64(2*g.Bytes)+float64(4*scale)) / 4)
	if quarter <= 0 {
		return unexcused
	}
	lower, upper := studentBelow((excess-quarter)/(scale+quarter)), studentBelow((excess-float64(3*quarter))/(scale+quarter))
	return float64((1-excusedShare)*unexcused) + float64(excusedShare/2*(lower+upper))
}

func (g *Gap) tailsBelow(bytes float64) float64 {
	// The typical sizes, as shares of a copy and of what was received. Fitted.
	const unknownOfCopy, unknownOfReceived, surplusOfReceived = 0.5, 0.05, 0.3
	if bytes <= 0 {
		typical := float64(surplusOfReceived*g.Received) + g.Excuse + 1
		return float64(surplusChance*typical) / (typical - bytes)
	}
	typical := float64(unknownOfCopy*min(g.Copy, g.Received)) + float64(unknownOfReceived*g.Received) + 1
	return surplusChance + float64(UnknownChance*bytes)/(bytes+typical)
}

// studentBelow is the distribution function of Student's t with two degrees of freedom.
func studentBelow(z float64) float64 { return 0.5 + z/float64(2*math.Sqrt(2+float64(z*z))) }
