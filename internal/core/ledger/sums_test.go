package ledger

import (
	"math"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

// Accounts change and arrive between the pages, and a restore starts the sums again.
func TestRunningSumsEqualTheAccountsAddedUp(t *testing.T) {
	const members, rounds, restoreRound, hugeRound = 3000, 20, 8, 14
	at := fsm.Stamp{AtMs: 1.8e12}
	s, partial := New(group, layout, model.DefaultPolicy(windowMs, windowMs), noArchive{}), 0
	var want Sums
	for round := range rounds {
		s.Apply(at, verdictsFor(s, 700*round, members), false)
		doubted, bytes := outbox.Batch{Source: source, Seq: s.cursors[source] + 1}, int64(1<<40)
		if round == hugeRound {
			bytes = math.MaxInt64 / 2
		}
		for member := model.MemberID(1); member <= 5; member++ {
			doubted.Usage = append(doubted.Usage, outbox.Usage{Member: member, Uploaded: bytes + 7})
			doubted.Findings = append(doubted.Findings, evidence.Finding{Version: evidence.Version2, Member: member, Claimed: bytes, Weighted: bytes})
		}
		s.Apply(at, Deliver.Encode(&doubted), false)
		if round == restoreRound {
			if err := s.Restore(s.Snapshot(nil)); err != nil {
				t.Fatal(err)
			}
		}
		got, err := addUp.Decode(s.Query(addUp.Encode(&codec.Empty{})))
		if got.partial {
			partial++
			continue
		}
		want = Sums{}
		for i := range s.accounts.rows {
			a := s.accounts.get(s.accounts.rows[i].member)
			want.Claimed, want.Credited = model.Add(want.Claimed, a.Claimed), model.Add(want.Credited, a.Credited)
			want.Pending, want.Doubted = model.Add(want.Pending, a.Pending()), model.Add(want.Doubted, a.JudgedHeld())
			want.Awarded, want.Charged = model.Add(want.Awarded, a.Awarded), model.Add(want.Charged, a.Charged)
			want.Forfeited = model.Add(want.Forfeited, a.Forfeited)
		}
		if got != want || err != nil {
			t.Fatalf("round %d: got %+v, %v, want %+v", round, got, err, want)
		}
	}
	if partial == 0 || want.Claimed != math.MaxInt64 || want.Pending == 0 {
		t.Errorf("%d reads were partial, and the last gave %+v", partial, want)
	}
}
