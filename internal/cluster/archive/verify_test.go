package archive

import (
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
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

func TestATableThatIsCutShortIsDamage(t *testing.T) {
	for name, find := range map[string]func(*Store, *Group) error{
		"a check": func(s *Store, _ *Group) error { return s.CheckFiles() },
		"a scan": func(_ *Store, g *Group) error {
			return g.Scan(nil, []byte{0xff}, func(_, _ []byte) bool { return true })
		},
		"an export": func(_ *Store, g *Group) error { return g.Export(io.Discard, Since(0)) },
	} {
		dir := t.TempDir()
		store, err := Open(vfs.Default, dir, slog.New(slog.DiscardHandler), Stepped) // so that nothing else reads the table
		must(t, err)
		t.Cleanup(func() { must(t, store.Close()) })
		g, err := store.Group(fsm.Directory)
		must(t, err)
		applyLog(g, 1, 1, 200)
		must(t, store.Flush())
		tables, _ := filepath.Glob(filepath.Join(dir, "*.sst"))
		must(t, os.Truncate(tables[0], 100))
		if err := find(store, g); !errors.Is(err, disk.ErrDamaged) || !errors.Is(store.Err(), disk.ErrDamaged) {
			t.Errorf("%s gave %v, and the store has %v", name, err, store.Err())
		}
	}
}
