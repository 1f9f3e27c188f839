package belief

import (
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
)

// newcomerOdds is a newcomer's odds of each dishonest level against Honest. Fitted.
const newcomerOdds = 0.02

// How a member treats witnesses persists, for innocent reasons and guilty ones. These
// are the shares of members whom witnesses see as something else, and so they bound
// how far any amount of that evidence can shift the odds. All are fitted.
const (
	honestLookingFake     = 0.1 // a blocklist, or full slots
	honestLookingInflated = 0.01
	cheatLookingHonest    = 0.02
	cheatLookingFake      = 0.2
)

// Usual returns the probability of each level being the member's usual one.
func (b *Belief) Usual() Weights {
	h := &b.sums
	usual := weightsOf(h.Pending.Plus(h.Final).Plus(b.audits.evidence()))
	usual[Honest] /= float64(newcomerOdds * exact.Exp(h.Regular.Float()))
	if h.Witness == (evidence.Likelihoods{}) {
		return usual.Normalized()
	}
	looks := weightsOf(h.Witness)
	honestMistaken := Weights{0, honestLookingInflated, honestLookingInflated, honestLookingInflated, honestLookingInflated, honestLookingFake}
	cheatMistaken := Weights{Honest: cheatLookingHonest, Faker: cheatLookingFake}
	return usual.Times(Each(func(level int) float64 {
		if level == Honest {
			return looks[level] + looks.Dot(&honestMistaken)
		}
		return looks[level] + looks.Dot(&cheatMistaken)
	})).Normalized()
}

// levelGivenUsual holds the probability of each level in one swarm, for each usual level.
// An honest member's client may go wrong, and a cheat does not cheat everywhere. Fitted.
var levelGivenUsual = func() (table [Levels]Weights) {
	const honestStraying, cheatHonest, cheatStraying = 0.002, 0.15, 0.02
	for usual := range table {
		row := &table[usual]
		*row = Each(func(int) float64 { return cheatStraying })
		row[Honest] = cheatHonest
		if usual == Honest {
			*row = Each(func(int) float64 { return honestStraying })
		}
		row[usual] = 0
		row[usual] = 1 - row.Dot(&Even)
	}
	return table
}()

// Expected turns the result of Usual into the probability of each level for one claim.
func Expected(usual Weights) (expected Weights) {
	for i, weight := range usual {
		for level, chance := range &levelGivenUsual[i] {
			expected[level] += float64(weight * chance)
		}
	}
	return expected
}

// NewcomerOddsFalse is the odds that a claim is too high before anything is known.
var NewcomerOddsFalse = new(Expected(new(Belief).Usual())).OddsFalse()

// Update turns the likelihood of each level for one claim into evidence on the member's
// usual level. A claim that is small for this member counts for less, and above all in
// its favour: otherwise a little honest seeding would cover for large lies.
func (b *Belief) Update(likelihood Weights, claimed float64) (update evidence.Likelihoods) {
	// A claim counts in full from these shares of the member's typical one. Fitted.
	const accusingSize, clearingSize = 1.0 / 16, 1.0 / 5
	size, honest := claimed/b.TypicalClaim(), likelihood.Dot(&levelGivenUsual[Honest])
	for i := range update {
		value, full := exact.Log(likelihood.Dot(&levelGivenUsual[i+1])/honest), accusingSize
		if value < 0 {
			full = clearingSize
		}
		update[i] = exact.Fix(value * min(1, size/full))
	}
	return update
}

// Observe adds witness evidence that the member's record does not have yet.
func (b *Belief) Observe(update evidence.Likelihoods) { b.sums.Witness = b.sums.Witness.Plus(update) }
