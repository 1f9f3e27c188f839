package ledger

import (
	"bytes"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Every account grows, so the table is compacted too.
func TestAFrozenLedgerIgnoresLaterDeliveries(t *testing.T) {
	const members, rounds = 10_000, 5
	at, policy := fsm.Stamp{AtMs: 1.8e12}, model.DefaultPolicy(windowMs, windowMs)
	s, restored := New(group, layout, policy, noArchive{}), New(group, layout, policy, noArchive{})
	first := s.accounts.encoded
	for round := range rounds {
		want, frozen := s.Snapshot(nil), s.Freeze()
		if err := restored.Restore(want); err != nil {
			t.Fatal(err)
		}
		for from := 0; from < members; from += 1000 {
			batch := verdictsFor(s, from, members)
			s.Apply(at, batch, false)
			restored.Apply(at, batch, false)
		}
		if !bytes.Equal(codec.Join(nil, frozen), want) || !bytes.Equal(s.Snapshot(nil), restored.Snapshot(nil)) {
			t.Fatalf("round %d changed a frozen ledger, or a restored one differently", round)
		}
	}
	if s.accounts.encoded == first || s.verdicts != members*rounds {
		t.Errorf("%d verdicts, and compacted: %v", s.verdicts, s.accounts.encoded != first)
	}
}
