package evidence

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// The guesses and orders in the packed forms were fitted to simulated traffic. They
// decide only how short a value is, but they are part of the stored format.

const (
	// usualBytes is about the median of what a peer moves between two announces.
	usualBytes = 16 << 20
	// memberOrder suits ids of up to about a million.
	memberOrder = 18
	// usualLogRate and usualLogSpread describe most swarms' uploads.
	usualLogRate   = 10 * exact.One
	usualLogSpread = 3 * exact.One / 2
)

// Pack codes a finding for a member's history, which holds its member, torrent and window apart.
// It does not code Version either, which the caller sets before decoding.
func (f *Finding) Pack(b *codec.Bits, intervalMs int64) {
	if !codec.Guess(b, &f.Claimed, 0) {
		codec.Amount(b, &f.Claimed, usualBytes)
	}
	PackShare(b, &f.Closed, f.Claimed)
	if b.Is(f.Backed != f.Claimed || f.Hold != HoldNone || f.Released != 0) {
		PackShare(b, &f.Backed, f.Claimed)
		codec.Small(b, &f.Hold, 0)
		PackShare(b, &f.Released, 0)
	} else if b.Decoding() {
		f.Backed = f.Claimed
	}
	if b.Is(f.ReportsMissing || f.Weighted != f.Claimed || f.ReleasedWeighted != f.Released || f.Excused != 0 || len(f.Free)+len(f.Partners) > 0) {
		f.packRare(b)
	} else if b.Decoding() {
		f.Weighted, f.ReleasedWeighted = f.Claimed, f.Released
	}
	b.Flag(&f.Seen)
	f.packRates(b, intervalMs)
	f.BalanceResidual.Pack(b, 5)
	f.WitnessResidual.Pack(b, 0)
	packBeliefUpdate(b, &f.BeliefUpdate)
	if f.Version >= Version2 {
		f.packV2(b)
		return
	}
	codec.Few(b, &f.Samples, 0, func(sample *Sample) { sample.pack(b) })
}

func (f *Finding) packRare(b *codec.Bits) {
	b.Flag(&f.ReportsMissing)
	PackShare(b, &f.Weighted, f.Claimed)
	PackShare(b, &f.ReleasedWeighted, f.Released)
	if !codec.Guess(b, &f.Excused, 0) {
		codec.Int(b.Coder, &f.Excused)
	}
	codec.Few(b, &f.Free, 0, func(part *Part) {
		codec.Small(b, &part.Member, memberOrder)
		PackShare(b, &part.Bytes, f.Backed)
	})
	codec.Few(b, &f.Partners, 0, func(partner *model.MemberID) { partner.Code(b.Coder) })
}

// PackShare codes an amount that is usually all of another, or none of it.
func PackShare(b *codec.Bits, amount *int64, whole int64) {
	if !codec.Guess(b, amount, whole) && !codec.Guess(b, amount, 0) {
		codec.Amount(b, amount, max(whole, usualBytes))
	}
}

func (f *Finding) packRates(b *codec.Bits, intervalMs int64) {
	if f.Claimed > 0 || !b.Is(f.LogRate == 0 && f.Baseline == Baseline{}) {
		evenRate := exact.Log(max(1, float64(f.Claimed)*1000/float64(max(1, intervalMs))))
		codec.Around(b, &f.LogRate, exact.Fix(evenRate), 3)
		codec.Around(b, &f.Baseline.LogRate, usualLogRate, 7)
		codec.Around(b, &f.Baseline.Spread, usualLogSpread, 0)
	}
	if !codec.Guess(b, &f.ProvenLogRate, 0) {
		codec.Around(b, &f.ProvenLogRate, f.LogRate, 0)
	}
}

// Pack codes a residual whose size is usually below 2^(order-1).
func (r *Residual) Pack(b *codec.Bits, order int) {
	b.Flag(&r.Known)
	if r.Known {
		codec.Around(b, &r.Value, 0, order)
	}
}

func packBeliefUpdate(b *codec.Bits, l *BeliefUpdate) {
	if codec.Guess(b, l, BeliefUpdate{}) {
		return
	}
	packEvidence(b, &l.Revised, 6)
	if !codec.Guess(b, &l.Final, l.Revised) {
		packEvidence(b, &l.Final, 6)
	}
	packEvidence(b, &l.Witness, 6)
	b.Flag(&l.GapSwarm)
	b.Flag(&l.CleanSwarm)
	if !codec.Guess(b, &l.Regular, 0) {
		codec.Around(b, &l.Regular, 0, 6)
	}
}

// packEvidence relies on each level saying much the same as the one before, and ever more so.
func packEvidence(b *codec.Bits, e *Likelihoods, order int) {
	if codec.Guess(b, e, Likelihoods{}) {
		return
	}
	var previous exact.Fixed
	for i := range e {
		codec.Around(b, &e[i], previous, max(0, order-i))
		previous = e[i]
	}
}

func (s *Sample) pack(b *codec.Bits) {
	if !codec.Guess(b, s, Sample{Test: TestBalance}) {
		s.Code(b.Coder)
	}
}
