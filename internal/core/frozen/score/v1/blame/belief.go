package blame

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
)

// MemberBelief is what all swarms together have shown of one member. The zero MemberBelief is
// a newcomer's.
type MemberBelief evidence.MemberBelief

// Code implements codec.Value.
func (h *MemberBelief) Code(c *codec.Coder) { (*evidence.MemberBelief)(h).Code(c) }

// Brief returns what a swarm needs of the belief, rounded so that it compresses well.
func (h MemberBelief) Brief() MemberBelief {
	const step = exact.One / 4
	round := func(value exact.Fixed) exact.Fixed { return (value + step/2) &^ (step - 1) }
	h.Final, h.Pending = h.Final.Plus(h.Pending), Evidence{}
	for i := range h.Final {
		h.Final[i], h.Witness[i] = round(h.Final[i]), round(h.Witness[i])
	}
	h.LogSize, h.Regular = round(h.LogSize), round(h.Regular)
	return h
}

// Known is the MemberBelief of a convicted member.
func (h MemberBelief) Known() MemberBelief {
	for i := range h.Final {
		h.Final[i] = max(h.Final[i], -h.Pending[i]).Plus(12 * exact.One)
	}
	return h
}

// newcomerOdds is a newcomer's odds of each bad belief against an honest one.
const newcomerOdds = 0.02

// How a member treats witnesses persists, for innocent reasons and guilty ones.
// These are the shares of members whom witnesses see as something else, and so
// they bound how far any amount of that evidence can shift the odds.
const (
	honestButShy    = 0.1  // a blocklist or full slots: looks like a faker
	honestButStingy = 0.01 // looks like one of the levels between
	cheatServing    = 0.02 // looks honest
	cheatHiding     = 0.2  // looks like a faker
)

// Belief returns the probability of each belief.
func (h *MemberBelief) Belief() Weights {
	belief := weightsOf(h.Pending.Plus(h.Final))
	belief[Honest] /= float64(newcomerOdds * exact.Exp(h.Regular.Float()))
	if h.Witness == (Evidence{}) {
		return belief.Normalized()
	}
	looks := weightsOf(h.Witness)
	seen := looks
	seen[Honest] += float64(honestButShy * looks[Faker])
	for level := Honest + 1; level < Levels; level++ {
		seen[level] += float64(cheatServing*looks[Honest]) + float64(cheatHiding*looks[Faker])
		if level < Faker {
			seen[Honest] += float64(honestButStingy * looks[level])
		}
	}
	return belief.Times(seen).Normalized()
}

// conduct gives the probability of each level in one swarm, for each belief. An
// honest member's client may go wrong, and a cheat does not cheat everywhere.
var conduct = [Levels]Weights{
	{0.99, 0.002, 0.002, 0.002, 0.002, 0.002},
	{0.15, 0.77, 0.02, 0.02, 0.02, 0.02},
	{0.15, 0.02, 0.77, 0.02, 0.02, 0.02},
	{0.15, 0.02, 0.02, 0.77, 0.02, 0.02},
	{0.15, 0.02, 0.02, 0.02, 0.77, 0.02},
	{0.15, 0.02, 0.02, 0.02, 0.02, 0.77},
}

// Conduct turns the probability of each belief into that of each level in one swarm.
func (w Weights) Conduct() Weights {
	var expected Weights
	for memberBelief, belief := range w {
		for level, chance := range &conduct[memberBelief] {
			expected[level] += float64(belief * chance)
		}
	}
	return expected
}

// Weigh turns the likelihood of each level in one swarm into evidence on the belief.
// A claim that is small for this member counts for less, and above all in its
// favour: otherwise a little honest seeding would cover for large lies.
func (h *MemberBelief) Weigh(likelihood Weights, claimed int64) Evidence {
	// A claim counts in full from these shares of the member's typical one.
	const accusingSize, clearingSize = 1.0 / 16, 1.0 / 5
	size := 1.0
	if h.LogSize != 0 {
		size = float64(claimed) / exact.Exp(h.LogSize.Float())
	}
	var weight Evidence
	honest := likelihood.dot(&conduct[Honest])
	for i := range weight {
		value, full := exact.Log(likelihood.dot(&conduct[i+1])/honest), accusingSize
		if value < 0 {
			full = clearingSize
		}
		weight[i] = exact.Fix(value * min(1, size/full))
	}
	return weight
}
