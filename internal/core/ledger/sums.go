package ledger

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Sums adds up a shard's first Accounts.
type Sums struct{ Accounts, Claimed, Credited, Pending, Doubted, Forfeited, Awarded, Charged int64 }

// Code implements codec.Value.
func (t *Sums) Code(c *codec.Coder) {
	for _, n := range []*int64{&t.Accounts, &t.Claimed, &t.Credited, &t.Pending, &t.Doubted, &t.Forfeited, &t.Awarded, &t.Charged} {
		codec.Int(c, n)
	}
}

// addUp adds the next page of accounts.
var addUp = fsm.Query(61, func(s *Shard, t *Sums) (Sums, error) {
	for end := min(int64(len(s.accounts.rows)), t.Accounts+PageRowsMax); t.Accounts >= 0 && t.Accounts < end; t.Accounts++ {
		a := s.accounts.at(&s.accounts.rows[t.Accounts])
		t.Claimed, t.Credited, t.Forfeited = model.Add(t.Claimed, a.Claimed), model.Add(t.Credited, a.Credited), model.Add(t.Forfeited, a.Forfeited)
		t.Pending, t.Doubted = model.Add(t.Pending, a.Pending()), model.Add(t.Doubted, a.JudgedHeld())
		t.Awarded, t.Charged = model.Add(t.Awarded, a.Awarded), model.Add(t.Charged, a.Charged)
	}
	return *t, nil
}).Since(model.Level4)

// ReadSums adds up all of a shard's accounts.
func ReadSums(caller fsm.Caller, shard fsm.Group) (sums Sums, _ error) {
	for {
		more, err := addUp.Call(caller, shard, &sums)
		if err != nil || more.Accounts < sums.Accounts+PageRowsMax {
			return more, err
		}
		sums = more
	}
}
