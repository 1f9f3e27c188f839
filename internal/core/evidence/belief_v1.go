package evidence

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/exact"
)

// Likelihoods holds the log-likelihood of each of version 1's dishonest beliefs, less
// that of the honest one. Those from different swarms add up.
type Likelihoods [5]exact.Fixed

// Code implements codec.Value.
func (e *Likelihoods) Code(c *codec.Coder) {
	present := *e != Likelihoods{}
	codec.Bool(c, &present)
	if c.Decoding() {
		*e = Likelihoods{}
	}
	if present {
		codec.Ints(c, e[:])
	}
}

// Plus returns the sum of two pieces of evidence.
func (e Likelihoods) Plus(other Likelihoods) Likelihoods {
	for i := range e {
		e[i] = e[i].Plus(other[i])
	}
	return e
}

// Minus returns e without other.
func (e Likelihoods) Minus(other Likelihoods) Likelihoods {
	for i := range e {
		e[i] = e[i].Plus(-other[i])
	}
	return e
}

// MemberBelief is what all swarms together have shown of one member. The zero MemberBelief is
// a newcomer's.
type MemberBelief struct {
	// Pending and Final come from the swarms' totals. Pending is an exact sum,
	// because swarms revise their part of it, and only Final is bounded.
	Pending Likelihoods
	Final   Likelihoods
	// Witness comes from what witnesses received.
	Witness Likelihoods
	// LogSize is the log of the bytes that the member typically claims in one
	// swarm, weighted toward its large claims. Zero is unknown.
	LogSize exact.Fixed
	// GapSwarms and Calms count the crowded swarms that it joined lately, with a large
	// gap and without one. Regular is the log odds that this adds.
	GapSwarms   exact.Fixed
	CleanSwarms exact.Fixed
	Regular     exact.Fixed
}

// Code implements codec.Value.
func (h *MemberBelief) Code(c *codec.Coder) {
	h.Pending.Code(c)
	h.Final.Code(c)
	h.Witness.Code(c)
	codec.Int(c, &h.LogSize)
	codec.Int(c, &h.GapSwarms)
	codec.Int(c, &h.CleanSwarms)
	codec.Int(c, &h.Regular)
}

// BeliefUpdate is what one window adds to a MemberBelief.
type BeliefUpdate struct {
	// Revised is the change in what the swarm's totals say.
	Revised Likelihoods
	// Final is the part of what they have said that will not be revised again.
	Final   Likelihoods
	Witness Likelihoods
	// GapSwarm and Calm each count one more swarm. Regular, unless zero, is a new
	// opinion on MemberBelief.Regular.
	GapSwarm, CleanSwarm bool
	Regular              exact.Fixed
}

// Code implements codec.Value.
func (l *BeliefUpdate) Code(c *codec.Coder) {
	l.Revised.Code(c)
	// Periods that close at once make final all that they say.
	rest := l.Final.Minus(l.Revised)
	rest.Code(c)
	if c.Decoding() {
		l.Final = l.Revised.Plus(rest)
	}
	l.Witness.Code(c)
	codec.Bool(c, &l.GapSwarm)
	codec.Bool(c, &l.CleanSwarm)
	codec.Int(c, &l.Regular)
}

// Baseline describes the logs of a swarm's honest upload rates.
type Baseline struct {
	LogRate exact.Fixed
	Spread  exact.Fixed
}

// Code implements codec.Value.
func (b *Baseline) Code(c *codec.Coder) {
	codec.Int(c, &b.LogRate)
	codec.Int(c, &b.Spread)
}
