package api

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

func TestTheWatchForgetsTheBatchesOfAStoreThatWasSetAside(t *testing.T) {
	layout, store := fsm.Layout{TorrentShards: 1, MemberShards: 1}, uint64(1)
	w := NewOutboxWatch(nil, layout.Fixed(), nil)
	w.Store = func() uint64 { return store }
	w.forgetOtherStore()
	w.watermarks.NoteMarks(layout.TorrentGroups()[0], outbox.Seqs{1000}, 1)
	for _, next := range []uint64{1, 2} {
		store = next
		if w.forgetOtherStore(); w.watermarks.Waits(layout.MemberGroups()[0]) != (store == 1) {
			t.Errorf("with store %d it waits for the first one's batches: %t", store, store != 1)
		}
	}
}
