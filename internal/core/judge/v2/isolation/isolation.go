// Package isolation weighs drawn isolations, which find the cheats who know every witness.
// Real leechers take the witness's place: each interval, a draw either shows a suspect seeder
// to the swarm's leechers or keeps them apart.
//
// An excess multiplies the e-value by 3.1 if the interval was open and by 0.1 if it was closed.
// An honest member's excess comes from peers that the tracker does not see, and so is no likelier
// in an open interval than the draw's 0.3. The mean factor is then at most 1.
//
// That assumes that no leecher is the member's enemy, since each sees the draw, and that its
// client serves no outside peer because it was shown leechers. Neither is safe, so the result is
// only shown to staff. It holds no bytes, changes no standing and never convicts.
package isolation

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// Derived: 0.3 × 3.1 + 0.7 × 0.1 = 1.
	openFactor, closedFactor = 3.1, 0.1
	// leechersMax bounds the accounts that are remembered. Past it there are no more bets.
	leechersMax = 512
)

// Record is one member's bets. A plain copy is a snapshot.
type Record struct {
	open, closed int64
	// peak is the log of the highest e-value so far.
	peak exact.Fixed
	// leechers lists, in rising order, the accounts that were present in a bet.
	leechers []model.MemberID
}

// Code implements codec.Value.
func (r *Record) Code(c *codec.Coder) {
	bet := r.open+r.closed > 0
	codec.Bool(c, &bet)
	if bet {
		codec.Int(c, &r.open)
		codec.Int(c, &r.closed)
		codec.Int(c, &r.peak)
		codec.Slice(c, &r.leechers)
	}
}

// Observe bets on a finding's intervals. It skips one with a leecher from an earlier bet, so
// that an enemy needs another account for each win.
func (r *Record) Observe(trials []evidence.Trial) {
	for i := range trials {
		t := &trials[i]
		if !t.ExceedsIsolation() || len(r.leechers) >= leechersMax || slices.ContainsFunc(t.Leechers, r.knows) {
			continue
		}
		r.leechers = slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.leechers, t.Leechers))))
		if t.Shown {
			r.open++
		} else {
			r.closed++
		}
		r.peak = max(r.peak, exact.Fix(float64(float64(r.open)*exact.Log(openFactor))+float64(float64(r.closed)*exact.Log(closedFactor))))
	}
}

func (r *Record) knows(member model.MemberID) bool {
	_, found := slices.BinarySearch(r.leechers, member)
	return found
}

// Summary returns what staff are shown, or nil if there has been no bet.
func (r *Record) Summary() *ruling.Isolations {
	if r.open+r.closed == 0 {
		return nil
	}
	return &ruling.Isolations{Confidence: 1 - exact.Exp(-r.peak.Float()), Open: r.open, Closed: r.closed, Leechers: r.leechers}
}
