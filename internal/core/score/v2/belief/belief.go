// Package belief is what all swarms together have shown of one member: a probability
// for each level that its claims may usually be at. It decides credit and suspicion,
// and never a conviction.
//
// One swarm seldom shows whose claim is false, but the same members meet different
// company in the next. So a swarm takes each member's belief without its own earlier
// message, works out what its own gap adds, and sends back the change. This is loopy
// belief propagation on the graph of members and swarms.
//
// Messages that a swarm may still revise are summed exactly, since withdrawing one that
// had been clamped away would leave its opposite behind. Final ones are bounded, so that
// a long clean record buys little cover and a member can recover from a bad one.
package belief

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Belief is kept in a member's record. The zero Belief is a newcomer's, and a plain
// copy is a snapshot.
type Belief struct {
	sums evidence.MemberBelief
	// hosts has a bit, by id modulo 64, for each witness host that sums.Witness rests on.
	hosts uint64
	// audits is kept apart from sums.Witness, because its errors do not persist.
	audits audits
}

// FromV1 converts version 1's belief, which did not record every host that it rested on.
func FromV1(memberBelief evidence.MemberBelief) Belief {
	b := Belief{sums: memberBelief}
	if memberBelief.Witness != (evidence.Likelihoods{}) {
		b.hosts = ^uint64(0)
	}
	return b
}

// FromPrior returns the belief that Fill described, less a message that it contains.
func FromPrior(prior *evidence.Prior, sent evidence.Likelihoods) Belief {
	b := Belief{sums: prior.MemberBelief}
	b.sums.Pending = b.sums.Pending.Minus(sent)
	return b
}

// Code implements codec.Value.
func (b *Belief) Code(c *codec.Coder) {
	b.sums.Code(c)
	codec.Uint(c, &b.hosts)
	b.audits.Code(c)
}

// Fill sets a prior's MemberBelief, rounded so that it compresses well. Set Convicted first.
func (b *Belief) Fill(prior *evidence.Prior) {
	const (
		step = exact.One / 4
		// convictedLogOdds is derived: it outweighs the most trust that a member can earn.
		convictedLogOdds = 12 * exact.One
	)
	round := func(value exact.Fixed) exact.Fixed { return (value + step/2) &^ (step - 1) }
	h := b.sums
	h.Final, h.Pending = h.Final.Plus(h.Pending).Plus(b.audits.evidence()), evidence.Likelihoods{}
	for i := range h.Final {
		h.Final[i], h.Witness[i] = round(h.Final[i]), round(h.Witness[i])
		if prior.Convicted {
			h.Final[i] = max(h.Final[i], 0).Plus(convictedLogOdds)
		}
	}
	h.LogSize, h.Regular = round(h.LogSize), round(h.Regular)
	prior.MemberBelief = h
}

// Learn adds a finding of either version.
func (b *Belief) Learn(f *evidence.Finding) {
	const swarmsRememberedMax = 64 * exact.One // fitted
	h, update := &b.sums, &f.BeliefUpdate
	h.Pending = h.Pending.Plus(update.Revised).Minus(update.Final)
	h.Final = bounded(h.Final.Plus(update.Final))
	if update.Witness != (evidence.Likelihoods{}) {
		h.Witness = bounded(h.Witness.Plus(update.Witness))
		b.hosts |= hostsOf(f)
	}
	if update.GapSwarm {
		h.GapSwarms = h.GapSwarms.Plus(exact.One)
	}
	if update.CleanSwarm {
		// Once the gaps stop no new opinion comes, so the old one has to fade.
		h.CleanSwarms, h.Regular = h.CleanSwarms.Plus(exact.One), h.Regular-h.Regular/16
	}
	if h.GapSwarms.Plus(h.CleanSwarms) > swarmsRememberedMax {
		h.GapSwarms, h.CleanSwarms = h.GapSwarms/2, h.CleanSwarms/2
	}
	if update.Regular != 0 {
		h.Regular = h.Regular.Plus(update.Regular.Plus(-h.Regular) / 2)
	}
	if f.Closed > 0 {
		b.learnSize(f.Closed)
	}
	b.audits.learn(f)
}

func hostsOf(f *evidence.Finding) (hosts uint64) {
	if f.Version < evidence.Version2 {
		return ^hosts
	}
	for i := range f.Hosts {
		hosts |= hostBit(f.Hosts[i].Host)
	}
	return hosts
}

func hostBit(host model.HostID) uint64 { return 1 << (host % 64) }

// bounded limits trust and doubt.
func bounded(logs evidence.Likelihoods) evidence.Likelihoods {
	const trustMax, suspicionMax = 5 * exact.One, 25 * exact.One // fitted
	over := max(0, slices.Max(logs[:]).Plus(-suspicionMax))
	for i, value := range logs {
		// Lowering the suspected levels together keeps the odds between them.
		logs[i] = max(value.Plus(-over), min(value, 0), -trustMax)
	}
	return logs
}

// learnSize follows the member's large claims quickly and its small ones slowly. Trust
// that was earned on small claims shrinks as the claims grow.
func (b *Belief) learnSize(claimed int64) {
	const gainMin, gainMax = 1.0 / 64, 0.5 // fitted
	h, size := &b.sums, exact.Log(float64(claimed))
	if h.LogSize == 0 {
		h.LogSize = exact.Fix(size)
		return
	}
	rise := size - h.LogSize.Float()
	step := float64(rise * exact.Clamp(exact.Exp(rise)/4, gainMin, gainMax))
	h.LogSize = h.LogSize.Plus(exact.Fix(step))
	for i, value := range h.Final {
		if value < 0 && step > 0 {
			h.Final[i] = exact.Fix(value.Float() * exact.Exp(-step))
		}
	}
}

// Void drops the witness evidence if a host had a part in it, and reports whether it
// had. That evidence is a sum over hosts, and cheap to gather again.
func (b *Belief) Void(host model.HostID) bool {
	observed, audited := b.hosts&hostBit(host) != 0, b.audits.hosts&hostBit(host) != 0
	if observed {
		b.sums.Witness, b.hosts = evidence.Likelihoods{}, 0
	}
	if audited {
		b.audits = audits{}
	}
	return observed || audited
}

// TypicalClaim returns the bytes that the member claims in one swarm, weighted toward
// its large claims. It is 1 while that is unknown.
func (b *Belief) TypicalClaim() float64 { return exact.Exp(b.sums.LogSize.Float()) }

// Honest returns the probability that the member's claims are usually true.
func (b *Belief) Honest() float64 { return b.Usual()[Honest] }

// BackedRatio returns the share of the member's claims that is expected to be true.
func (b *Belief) BackedRatio() float64 {
	usual, shares := b.Usual(), Each(func(level int) float64 { return TrueShares[level].Middle() })
	return usual.Dot(&shares)
}
