package datadir

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestASurvivorIsHeldToItsRestartMarker(t *testing.T) {
	options := Options{Files: vfs.Default, Path: filepath.Join(t.TempDir(), "data"), Owner: Owner{Node: 1}, Logger: slog.New(slog.DiscardHandler)}
	dir, err := Lock(options)
	must(t, err)
	store, err := dir.Open()
	must(t, err)
	log, earlier := store.path("log"), filepath.Join(t.TempDir(), "log")
	must(t, os.CopyFS(earlier, os.DirFS(log)))
	must(t, store.Append([]replica.Record{replica.Lost(fsm.Directory)}))
	must(t, errors.Join(store.Close(), dir.Unlock()))

	survivor, err := OpenSurvivor(options)
	must(t, err)
	must(t, survivor.Close())
	must(t, errors.Join(os.RemoveAll(log), os.Rename(earlier, log)))
	if _, err := OpenSurvivor(options); !errors.Is(err, disk.ErrDamaged) {
		t.Fatalf("a log without its last frame gave %v", err)
	}
}
