package archive

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sync/errgroup"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/yield"
)

const (
	largeRowBytes = 16 << 10
	// longRun is so many entries that an Import of them makes a table.
	longRun = 3 * runBytesMin / largeRowBytes
)

// applyLargeRows has each entry put a row that does not compress. Each fiftieth first deletes a sixteenth of all keys.
func applyLargeRows(g *Group, from, to uint64) {
	for index := from; index <= to; index++ {
		row := make([]byte, largeRowBytes)
		_, _ = rand.NewChaCha8([32]byte{byte(index), byte(index >> 8)}).Read(row)
		if g.Enter(index); index%50 == 0 {
			g.DeleteRange([]byte{row[4] &^ 15}, []byte{row[4] | 15})
		}
		g.Put(row[:4], row)
		g.Commit()
	}
}

func withLargeRows(t testing.TB, files vfs.FS, entries uint64) (*Store, *Group) {
	t.Helper()
	store, err := Open(files, "a", slog.New(slog.DiscardHandler), Stepped)
	must(t, err)
	t.Cleanup(func() { _ = store.Close() }) // Some are meant to fail.
	group, err := store.Group(fsm.Directory)
	must(t, err)
	applyLargeRows(group, 1, entries)
	return store, group
}

// requireSame compares all that two archives would pass on after an entry.
func requireSame(t *testing.T, got, want *Group, after uint64) {
	t.Helper()
	if got.Mark() != want.Mark() || sha256.Sum256(export(t, got, after)) != sha256.Sum256(export(t, want, after)) {
		t.Fatalf("the archives at %d and %d differ after entry %d", got.Mark(), want.Mark(), after)
	}
}

func TestALongImportBecomesTablesOfItsOwn(t *testing.T) {
	const had, entries = 100, 5 * tableBytes / largeRowBytes
	_, sender := withLargeRows(t, vfs.NewMem(), entries)
	store, receiver := withLargeRows(t, vfs.NewMem(), had)
	changes := export(t, sender, had)
	must(t, receiver.Import(bytes.NewReader(changes), had))
	if tables := store.db.Metrics().Ingest.Count; tables < 1 || int(tables) > 1+len(changes)/tableBytes {
		t.Errorf("%d bytes became %d tables", len(changes), tables)
	}
	requireSame(t, receiver, sender, 0)
	requireSame(t, receiver, sender, entries-20)
	must(t, store.Verify(io.Discard))
	must(t, store.Compact())
	requireSame(t, receiver, sender, 0)
}

// A continuous backup's history has such parts.
func TestALaterPartOfAnImportDeletesFromTheTablesOfAnEarlierOne(t *testing.T) {
	_, sender := withLargeRows(t, vfs.NewMem(), longRun)
	var parts bytes.Buffer
	must(t, sender.ExportPart(&parts, Since(0)))
	applyLargeRows(sender, longRun+1, 2*longRun)
	must(t, sender.Export(&parts, Since(longRun)))
	store, receiver := withLargeRows(t, vfs.NewMem(), 0)
	must(t, receiver.Import(&parts, 0))
	if tables := store.db.Metrics().Ingest.Count; tables != 2 {
		t.Errorf("two parts became %d tables", tables)
	}
	requireSame(t, receiver, sender, 0)
}

// lastReader calls before when only the closing record is left.
type lastReader struct {
	*bytes.Reader
	before func()
}

func (r lastReader) Read(p []byte) (int, error) {
	if r.Len() <= binary.MaxVarintLen64 {
		r.before()
	}
	return r.Reader.Read(p)
}

func TestNoTableIsImportedIntoAnArchiveThatWasClearedMeanwhile(t *testing.T) {
	_, sender := withLargeRows(t, vfs.NewMem(), longRun)
	_, receiver := withLargeRows(t, vfs.NewMem(), 0)
	_, empty := withLargeRows(t, vfs.NewMem(), 0)
	changes := lastReader{bytes.NewReader(export(t, sender, 0)), func() { must(t, receiver.Clear()) }}
	if err := receiver.Import(changes, 0); !errors.Is(err, ErrOvertaken) {
		t.Fatalf("got %v", err)
	}
	if rows, none := contents(t, receiver, nil, []byte{0xff, 0xff}), contents(t, empty, nil, []byte{0xff, 0xff}); !slices.Equal(rows, none) {
		t.Errorf("%d rows are left", len(rows))
	}
}

// The disk fills at each change in turn, and the power then fails or not. Both the log and another Import make up for it.
func TestAnImportMayFailAtAnyChangeOfTheDisk(t *testing.T) {
	const had = 60
	_, sender := withLargeRows(t, vfs.NewMem(), had+longRun)
	changes := export(t, sender, had)
	for step := int64(0); ; step++ {
		var left atomic.Int64
		left.Store(1 << 40)
		files := vfs.NewCrashableMem()
		store, receiver := withLargeRows(t, errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
			counts := op.Kind != errorfs.OpFileWrite || strings.Contains(op.Path, "MANIFEST") || strings.Contains(op.Path, importSuffix)
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && counts && left.Add(-1) < 0 {
				return syscall.ENOSPC
			}
			return nil
		})), had)
		must(t, store.Flush())
		left.Store(step)
		err := receiver.Import(bytes.NewReader(changes), had)
		if err == nil && store.db.Metrics().Ingest.Count == 1 {
			return
		}
		if !errors.Is(err, syscall.ENOSPC) || store.Err() == nil {
			t.Fatalf("step %d: the import gave %v, and the store %v", step, err, store.Err())
		}
		after := files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: int(step % 2 * 100), RNG: rand.New(rand.NewPCG(1, 1))})
		_, receiver = withLargeRows(t, after, 0)
		if names, _ := after.List("a"); slices.ContainsFunc(names, func(name string) bool { return strings.Contains(name, importSuffix) }) {
			t.Errorf("step %d leaves %v", step, names)
		}
		if step%4 < 2 {
			applyLargeRows(receiver, 1, had+longRun)
		} else {
			must(t, receiver.Import(bytes.NewReader(changes), had))
		}
		requireSame(t, receiver, sender, 0)
	}
}

// BenchmarkImport takes four groups' history at once, as a node does that returns: a million rows of 100 bytes each.
func BenchmarkImport(b *testing.B) {
	sender, _ := withLargeRows(b, vfs.NewMem(), 0)
	var exports [4]bytes.Buffer
	noise, row := rand.NewChaCha8([32]byte{}), make([]byte, 100)
	for i := range exports {
		group, err := sender.Group(fsm.NewGroup(fsm.KindMember, i))
		must(b, err)
		for index := range uint64(1_000_000) {
			_, _ = noise.Read(row[20:])
			group.Enter(1 + index/100)
			group.Put(row[12:44], row[:68])
		}
		group.Commit()
		must(b, group.Export(&exports[i], Since(0)))
	}
	began := yield.ProcessCPU()
	for b.Loop() {
		store, err := Open(vfs.Default, b.TempDir(), slog.New(slog.DiscardHandler), Serving)
		must(b, err)
		var imports errgroup.Group
		for i := range exports {
			group, err := store.Group(fsm.NewGroup(fsm.KindMember, i))
			must(b, err)
			imports.Go(func() error { return group.Import(bytes.NewReader(exports[i].Bytes()), 0) })
		}
		must(b, errors.Join(imports.Wait(), store.Flush(), store.Close()))
	}
	b.ReportMetric((yield.ProcessCPU()-began).Seconds()/float64(b.N), "cpu-s/op")
}
