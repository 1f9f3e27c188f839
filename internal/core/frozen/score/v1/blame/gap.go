package blame

import "math"

// Gap is by how much a swarm's claims exceed what it received, and what could
// explain that innocently. All are bytes.
type Gap struct {
	Bytes    float64 // negative for a surplus
	Received float64
	// Timing is the sampling error from claims that straddle the period's ends.
	Timing float64
	// Excuse is the most that known silences can hide: crashed leechers, missing reports.
	Excuse float64
	// Copy is the torrent's size, which one leecher unknown to the tracker can take.
	Copy float64
}

// Recorded honest swarms claim 0.1% to 1.9% more than they receive. A client also
// claims what was in flight when its receiver left.
const (
	usualExcess      = 0.004
	usualSpread      = 0.008
	inFlightBytes    = 128 << 10
	inFlightShareMax = 0.05
)

// scale is the spread of an honest gap that has no excuse.
func (g *Gap) scale() float64 {
	return float64(usualSpread*g.Received) + min(inFlightBytes, float64(inFlightShareMax*g.Received)) + g.Timing + 1
}

// Tolerance is the largest gap at which the totals count as balanced.
func (g *Gap) Tolerance() float64 { return float64(2.5 * (g.scale() - g.Timing)) }

// innocent returns the middle and the spread of an honest gap.
func (g *Gap) innocent() (middle, spread float64) {
	return float64(usualExcess*g.Received) + float64(g.Excuse/2), g.scale() + float64(g.Excuse/4)
}

// Residual returns the gap, with bytes that nobody can have received, in units
// of an honest gap's spread.
func (g *Gap) Residual(unreceived float64) float64 {
	middle, spread := g.innocent()
	return (g.Bytes + unreceived - middle) / (spread + inFlightBytes)
}

// The kinds of honest gap, and how common each is.
const (
	tightChance   = 0.6
	looseChance   = 0.26 // a few percent, from crashes that left no trace
	unknownChance = 0.04 // leechers that the tracker cannot see
	surplusChance = 0.1  // web seeds, and uploaders that crashed
	// excusedShare of the tight gaps lie anywhere within the Excuse.
	excusedShare = 0.87
	looseExcess  = 0.03
)

// below returns the probability that an honest swarm's gap is less than bytes.
func (g *Gap) below(bytes float64) float64 {
	excess, scale := bytes-float64(usualExcess*g.Received), g.scale()
	tight := student(excess / scale)
	// An excuse far above the gap is only a bound, and says nothing of the likely size.
	if quarter := float64(min(g.Excuse, float64(2*g.Bytes)+float64(4*scale)) / 4); quarter > 0 {
		humps := student((excess-quarter)/(scale+quarter)) + student((excess-float64(3*quarter))/(scale+quarter))
		tight = float64((1-excusedShare)*tight) + float64(excusedShare/2*humps)
	}
	loose := float64(looseExcess*g.Received) + float64(min(g.Excuse, max(0, g.Bytes))/2)
	chance := float64(tightChance*tight) + float64(looseChance*student((bytes-loose)/(scale+loose)))
	if bytes > 0 {
		typical := float64(0.5*min(g.Copy, g.Received)) + float64(0.05*g.Received) + 1
		return chance + surplusChance + float64(unknownChance*bytes)/(bytes+typical)
	}
	typical := float64(0.3*g.Received) + g.Excuse + 1
	return chance + float64(surplusChance*typical)/(typical-bytes)
}

// within returns the probability of an honest gap near bytes, and is never zero.
func (g *Gap) within(bytes, width float64) float64 {
	half := float64(width / 2)
	return max(g.below(bytes+half)-g.below(bytes-half), 1e-9)
}

// student is the distribution function of Student's t with two degrees of freedom.
func student(z float64) float64 { return 0.5 + z/float64(2*math.Sqrt(2+float64(z*z))) }
