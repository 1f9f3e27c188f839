package ledger

import (
	"math"
	"math/bits"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Sums adds up a shard's accounts. Each stops at the largest amount.
type Sums struct {
	Claimed, Credited, Pending, Doubted, Forfeited, Awarded, Charged int64
	// partial says that some accounts are yet to be added.
	partial bool
}

// Code implements codec.Value.
func (t *Sums) Code(c *codec.Coder) {
	for _, n := range []*int64{&t.Claimed, &t.Credited, &t.Pending, &t.Doubted, &t.Forfeited, &t.Awarded, &t.Charged} {
		codec.Int(c, n)
	}
	codec.Bool(c, &t.partial)
}

// runningSums is the exact sums of the table's first rows, and follows each change of those. Reads
// extend it a page at a time, so a replica that nobody asks pays nothing. It is no part of a snapshot.
type runningSums struct {
	rows int

	claimed, credited, pending, doubted, forfeited, awarded, charged wideSum
}

func (r *runningSums) add(a *Account, sign int64) {
	r.claimed.add(sign * a.Claimed)
	r.credited.add(sign * a.Credited)
	r.pending.add(sign * a.Pending())
	r.doubted.add(sign * a.JudgedHeld())
	r.forfeited.add(sign * a.Forfeited)
	r.awarded.add(sign * a.Awarded)
	r.charged.add(sign * a.Charged)
}

func (r *runningSums) addUsage(before, after *Amounts) {
	r.claimed.add(after.Claimed - before.Claimed)
	r.pending.add(after.Claimed - before.Claimed)
	r.charged.add(after.Charged - before.Charged)
}

// wideSum is a signed sum of 128 bits, since a sum of amounts can pass the largest one.
type wideSum struct {
	high int64
	low  uint64
}

func (w *wideSum) add(amount int64) {
	var carry uint64
	w.low, carry = bits.Add64(w.low, uint64(amount), 0)
	w.high += amount>>63 + int64(carry)
}

// amount returns the nearest amount.
func (w *wideSum) amount() int64 {
	switch {
	case w.high < 0:
		return 0
	case w.high > 0:
		return math.MaxInt64
	}
	return int64(min(w.low, math.MaxInt64))
}

// addUp extends the running sums by a page of accounts, and returns them.
var addUp = fsm.Query(61, func(s *Shard, _ *codec.Empty) (Sums, error) {
	t, r := &s.accounts, &s.accounts.sums
	for end := min(len(t.rows), r.rows+PageRowsMax); r.rows < end; r.rows++ {
		t.totalsAt(&t.rows[r.rows], &t.decoded)
		r.add(&t.decoded, 1)
	}
	return Sums{
		Claimed: r.claimed.amount(), Credited: r.credited.amount(), Pending: r.pending.amount(), Doubted: r.doubted.amount(),
		Forfeited: r.forfeited.amount(), Awarded: r.awarded.amount(), Charged: r.charged.amount(), partial: r.rows < len(t.rows),
	}, nil
}).Since(model.Level4)

// ReadSums adds up all of a shard's accounts.
func ReadSums(caller fsm.Caller, shard fsm.Group) (Sums, error) {
	for {
		if sums, err := addUp.Call(caller, shard, &codec.Empty{}); err != nil || !sums.partial {
			return sums, err
		}
	}
}
