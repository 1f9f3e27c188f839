package blame

import "github.com/lanternhold/lanternhold/internal/core/exact"

// Claim is one member's side of a Gap, in bytes.
type Claim struct {
	Claimed float64
	// Least is what witnesses verified, and Most is what the others can have
	// received. Least <= Most <= Claimed, and Gap.Bytes counts only Most.
	Least, Most float64
	// Prior is what is known of the level apart from these totals.
	Prior Weights
	// Newcomer is set unless an earlier gap in this swarm has counted its company against it.
	Newcomer bool
	// Suspected is set when its record is so bad that good company does not help it.
	Suspected bool
	// Convicted is set when it is known to cheat.
	Convicted bool

	// Likelihood and Posterior are Apportion's results.
	Likelihood Weights
	Posterior  Weights
}

// truth returns the bytes that were really sent, if the claim is at this level.
func (c *Claim) truth(level int) span {
	share := trueShares[level]
	return span{exact.Clamp(share.low*c.Claimed, c.Least, c.Most), exact.Clamp(share.high*c.Claimed, c.Least, c.Most)}
}

// fake returns how much of the gap the claim explains at this level.
func (c *Claim) fake(level int) span {
	if float64(trueShares[level].low*c.Claimed) > c.Most+c.leeway() {
		// Some of it went to a leecher unknown to the tracker, so more may have.
		return span{0, c.Most - c.Least}
	}
	truth := c.truth(level)
	return span{c.Most - truth.high, c.Most - truth.low}
}

// leeway is by how much an honest claim may pass Most.
func (c *Claim) leeway() float64 { return inFlightBytes + float64(usualSpread*c.Most) }

// fits returns how well each level agrees with the claim's own bounds, given the
// chance of a leecher unknown to the tracker.
func (c *Claim) fits(gap *Gap, unknown float64) Weights {
	const refuted = 0.002
	fits := Even
	if c.Least == 0 && c.Most == c.Claimed {
		return fits
	}
	// An unknown leecher takes all of a claim, or any part of it alike.
	// Each takes one copy at most, and many are less likely than one.
	unseen, token := unknown/max(1, (c.Claimed-c.Most)/(gap.Copy+1)), float64(trueShares[Faker-1].low*c.Claimed)
	if c.Most > token {
		unseen = float64(unseen * ((c.Most-c.Least)/c.Claimed + refuted))
	}
	for level, share := range trueShares {
		low, high := float64(share.low*c.Claimed), float64(share.high*c.Claimed)
		width := high - low + 1
		if level == Faker {
			low = token // a token piece does not make a faker anything else
		}
		above := exact.Clamp((high-c.Most-c.leeway())/width, 0, 1)
		below := exact.Clamp((c.Least-low)/width, 0, 1)
		fits[level] = max(0, 1-above-below) + float64(above*unseen) + float64(below*refuted*refuted)
	}
	return fits
}

// unknownLeecher returns, for each claim, the chance of a leecher unknown to the
// tracker. It rises when another member, and above all a trusted one, also sent
// what nobody received.
func unknownLeecher(claims []Claim) func(i int) float64 {
	const chanceMax = 0.6
	bestAt, best, second := -1, 1.0, 1.0
	for i := range claims {
		if c := &claims[i]; c.Claimed > float64(2*c.Most)+c.leeway() {
			honest := c.Prior.Normalized()[Honest]
			odds := honest / (1 - honest + 1e-9)
			second = max(second, min(odds, best))
			if odds > best {
				bestAt, best = i, odds
			}
		}
	}
	return func(i int) float64 {
		if i == bestAt {
			return min(chanceMax, unknownChance*second)
		}
		return min(chanceMax, unknownChance*best)
	}
}

// Explained returns how much of the gap the convicted members are expected to make up.
func Explained(claims []Claim) float64 {
	var sum float64
	for i := range claims {
		for level := 0; claims[i].Convicted && level < Levels; level++ {
			sum += float64(claims[i].Posterior[level] * claims[i].fake(level).middle())
		}
	}
	return sum
}
