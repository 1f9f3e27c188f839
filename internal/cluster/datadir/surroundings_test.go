package datadir

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// runAt opens a store as a node does, and returns whether it was found to have moved.
func runAt(t *testing.T, path string) bool {
	t.Helper()
	dir, err := Lock(Options{
		Files: vfs.Default, Path: path, Layout: fsm.Layout{TorrentShards: 1, MemberShards: 1}, Logger: slog.New(slog.DiscardHandler), SegmentBytes: 16 << 10,
		OpenRestartMarker: func() (RestartMarker, []byte, error) { return nil, nil, errors.ErrUnsupported },
	})
	if err != nil {
		t.Fatal(err)
	}
	store, err := dir.Open()
	if err != nil {
		t.Fatal(err)
	}
	store.SetSurroundings(store.Boot.Surroundings)
	if err := errors.Join(store.Append([]replica.Record{{Group: fsm.Directory, State: []byte{1}}}), store.Close(), dir.Unlock()); err != nil {
		t.Fatal(err)
	}
	return store.Boot.Surroundings.Moved
}

func TestACopyHasMovedAndARenamedFolderHasNot(t *testing.T) {
	root := t.TempDir()
	first, renamed, copied := filepath.Join(root, "first"), filepath.Join(root, "renamed"), filepath.Join(root, "copied")
	if runAt(t, first) || os.Rename(first, renamed) != nil || runAt(t, renamed) {
		t.Error("a new or a renamed folder has moved")
	}
	if err := os.CopyFS(copied, os.DirFS(renamed)); err != nil {
		t.Fatal(err)
	}
	for start := range 2 {
		if !runAt(t, copied) {
			t.Errorf("at start %d, a copy passes for its original", start+1)
		}
	}
}
