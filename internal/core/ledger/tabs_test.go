package ledger

import (
	"bytes"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

func TestUsageNeitherAllocatesNorEncodesAnAccount(t *testing.T) {
	s := New(group, layout, model.DefaultPolicy(windowMs, windowMs), noArchive{})
	s.draws.key = [2]uint64{1, 2}
	usage, events := outbox.Usage{Member: 1, Uploaded: mebibyte, Downloaded: 5, SeededMs: 1000}, eventBlock{atMs: 1.8e12}
	use := func() {
		events.activity = events.activity[:0]
		s.use(&usage, &events)
	}
	for range 3 {
		use()
	}
	encoded := bytes.Clone(s.accounts.encoded.Get(s.accounts.rows[0].encoded))
	s.accounts.rows = append(s.accounts.rows, make([]row, 1000)...) // as in a table that seldom drops its stale changes
	s.accounts.changes = make([]rowChange, 0, 1000)
	if objects := testing.AllocsPerRun(96, use); objects != 0 || !bytes.Equal(encoded, s.accounts.encoded.Get(s.accounts.rows[0].encoded)) {
		t.Errorf("a usage made %v objects, or changed the encoding", objects)
	}
	if account := s.accounts.get(1); account.Claimed != 100*mebibyte || account.Downloaded != 500 || account.Storage.TotalMs() != 100_000 {
		t.Errorf("the account is %+v", account)
	}
}
