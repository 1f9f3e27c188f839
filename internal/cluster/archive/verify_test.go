package archive

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
)

func TestVerifyFindsDamageBehindTheCache(t *testing.T) {
	dir := t.TempDir()
	store, g := open(t, vfs.Default, dir)
	applyLog(g, 1, 1, 200)
	must(t, store.Flush())
	requireLog(t, g, 1, 200) // which caches every block
	must(t, store.Verify(io.Discard))

	tables, _ := filepath.Glob(filepath.Join(dir, "*.sst"))
	file, err := os.OpenFile(tables[0], os.O_WRONLY, 0)
	must(t, err)
	_, err = file.WriteAt([]byte("spoilt"), 40)
	must(t, errors.Join(err, file.Close()))
	requireLog(t, g, 1, 200)
	if err := store.Verify(io.Discard); !errors.Is(err, disk.ErrDamaged) || !errors.Is(store.Err(), disk.ErrDamaged) {
		t.Fatalf("Verify returned %v, and the store has %v", err, store.Err())
	}
}
