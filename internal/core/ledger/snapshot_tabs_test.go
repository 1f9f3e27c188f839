package ledger

import (
	"bytes"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm/fsmtest"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

// Usage without a finding changes only a member's tab, in place.
func TestALedgerSnapshotIgnoresLaterUsage(t *testing.T) {
	s := New(group, layout, model.DefaultPolicy(windowMs, windowMs), noArchive{})
	useAll := func() {
		for member := range model.MemberID(2 * tabsPerPage) {
			s.use(&outbox.Usage{Member: 1 + member, Uploaded: mebibyte}, &eventBlock{atMs: 1.8e12})
		}
	}
	for range 3 {
		useAll()
	}
	want, taken := s.Snapshot(nil), s.LazySnapshot()
	if useAll(); !s.accounts.rows[0].behind || !bytes.Equal(fsmtest.Join(nil, taken), want) {
		t.Error("the usage went to no tab, or has entered the snapshot")
	}
}
