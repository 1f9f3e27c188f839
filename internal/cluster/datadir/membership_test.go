package datadir

import (
	"errors"
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAnAddressThatWasTakenOverIsNotForgottenWithItsFormerNode(t *testing.T) {
	const address, former, present = "192.0.2.4:7003", 4, 5
	dir, err := Lock(Options{Files: vfs.Default, Path: t.TempDir(), Owner: Owner{Node: 1}, Logger: slog.New(slog.DiscardHandler)})
	must(t, err)
	store, err := dir.Open()
	must(t, err)
	must(t, errors.Join(store.NoteAddress(former, address), store.NoteRemoved(former), store.NoteAddress(present, address)))
	must(t, store.NoteAddress(former, address)) // as when a restart loads the roster's last snapshot
	if known := store.Membership(); len(known.Addresses) != 1 || slices.Contains(known.Removed, known.Addresses[address]) {
		t.Errorf("after a reboot this would not be dialled: %+v", known)
	}
	must(t, errors.Join(store.Close(), dir.Unlock()))
}
