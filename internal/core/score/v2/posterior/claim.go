package posterior

import (
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/balance"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/belief"
)

// Claim is one member's side of a gap, in bytes.
type Claim struct {
	Claimed float64
	// Least is what witnesses verified, and Most what can have been received.
	// Least <= Most <= Claimed, and the gap counts only Most.
	Least, Most float64
	// Prior is what the member's record and the other two checks say of the level.
	Prior belief.Weights
	// Repeat is set if an earlier gap in this swarm has counted the swarm effect against it.
	Repeat bool
	// Spared is set if the gap can be strangers'. A bad effect then counts for less, and does not follow the member.
	Spared bool
	// Suspected is set when its record is so bad that a clean swarm does not help it.
	Suspected bool
}

// Result is what the totals say of one claim.
type Result struct {
	// Likelihood is their evidence alone, and Posterior includes the claim's Prior.
	Likelihood, Posterior belief.Weights
}

// Score returns the weight of all the evidence that the claim is too high.
func (r *Result) Score() evidence.ClaimScore {
	return evidence.ClaimScore(exact.Fix(exact.Log(r.Posterior.OddsFalse() / belief.NewcomerOddsFalse)))
}

func (r *Result) update(likelihood belief.Weights) {
	r.Likelihood, r.Posterior = r.Likelihood.Times(likelihood), r.Posterior.Times(likelihood).Normalized()
}

// Sent returns the bytes that were really sent, if the claim is at this level.
func (c *Claim) Sent(level int) belief.Range {
	part := func(share float64) float64 { return exact.Clamp(share*c.Claimed, c.Least, c.Most) }
	return belief.Range{Low: part(belief.TrueShares[level].Low), High: part(belief.TrueShares[level].High)}
}

// Fake returns how much of the gap the claim explains at this level.
func (c *Claim) Fake(level int) belief.Range {
	if float64(belief.TrueShares[level].Low*c.Claimed) > c.honestMost() {
		// Some of it went to a leecher unknown to the tracker, so more may have.
		return belief.Range{High: c.Most - c.Least}
	}
	sent := c.Sent(level)
	return belief.Range{Low: c.Most - sent.High, High: c.Most - sent.Low}
}

// honestMost is the most that an honest client claims if Most was received.
func (c *Claim) honestMost() float64 {
	return float64((1+balance.UsualSpread)*c.Most) + balance.InFlightBytes
}

// NearlyReceived reports whether duplicate blocks can explain what nobody received.
func (c *Claim) NearlyReceived() bool {
	const duplicatesMax = 1.3 // measured: up to 26%
	return c.Claimed <= float64(duplicatesMax*c.Most)+balance.InFlightBytes
}

// bounds returns how well each level agrees with Least and Most, given the chance of a
// leecher unknown to the tracker.
func (c *Claim) bounds(copyBytes, unknownChance float64) belief.Weights {
	const refuted, duplicatesChance = 0.002, 0.1 // fitted
	if c.Least == 0 && c.Most == c.Claimed {
		return belief.Even
	}
	// An unknown leecher takes all of a claim, or any part of it alike. Each takes one copy
	// at most, and many are less likely than one.
	unseen := unknownChance / max(1, (c.Claimed-c.Most)/(copyBytes+1))
	token := float64(belief.TrueShares[belief.Faker-1].Low * c.Claimed)
	if c.Most > token {
		unseen = float64(unseen * ((c.Most-c.Least)/c.Claimed + refuted))
	}
	if c.NearlyReceived() {
		unseen = max(unseen, duplicatesChance)
	}
	return belief.Each(func(level int) float64 {
		low, high := float64(belief.TrueShares[level].Low*c.Claimed), float64(belief.TrueShares[level].High*c.Claimed)
		width := high - low + 1
		if level == belief.Faker {
			low = token // a token piece does not make a faker anything else
		}
		tooHigh, tooLow := exact.Clamp((high-c.honestMost())/width, 0, 1), exact.Clamp((c.Least-low)/width, 0, 1)
		return max(0, 1-tooHigh-tooLow) + float64(tooHigh*unseen) + float64(tooLow*refuted*refuted)
	})
}

// unknownChances returns, for each claim, the chance of a leecher unknown to the tracker.
// It rises when another member, and above all a trusted one, also sent what nobody received.
func unknownChances(claims []Claim) func(i int) float64 {
	const chanceMax = 0.6 // fitted
	bestAt, best, second := -1, 1.0, 1.0
	for i := range claims {
		if c := &claims[i]; c.Claimed > c.Most+c.honestMost() {
			trust := 1 / (c.Prior.OddsFalse() + 1e-9)
			second = max(second, min(trust, best))
			if trust > best {
				bestAt, best = i, trust
			}
		}
	}
	return func(i int) float64 {
		others := best
		if i == bestAt {
			others = second
		}
		return min(chanceMax, balance.UnknownChance*others)
	}
}
