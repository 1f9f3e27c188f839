package archive

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, files vfs.FS, dir string) (*Store, *Group) {
	t.Helper()
	store, err := Open(files, dir, slog.New(slog.DiscardHandler), Serving)
	must(t, err)
	t.Cleanup(func() { must(t, store.Close()) })
	group, err := store.Group(fsm.Directory)
	must(t, err)
	return store, group
}

// randomKey favours the bytes that escaping must get right.
func randomKey(random *rand.Rand) []byte {
	key := make([]byte, random.IntN(6))
	for i := range key {
		key[i] = []byte{0, 1, 2, 0xfe, 0xff}[random.IntN(5)]
	}
	return key
}

// applyEntry makes the writes of one entry of an imagined log.
func applyEntry(a fsm.Archive, seed, index uint64) {
	random := rand.New(rand.NewPCG(seed, index))
	for range random.IntN(6) {
		key := randomKey(random)
		if random.IntN(8) == 0 {
			a.DeleteRange(key, append(slices.Clone(key), randomKey(random)...))
		} else {
			a.Put(key, fmt.Appendf(nil, "%*d", random.IntN(4000), index))
		}
	}
}

func applyLog(g *Group, seed, from, to uint64) {
	for index := from; index <= to; index++ {
		g.Enter(index)
		applyEntry(g, seed, index)
		g.Commit()
	}
}

func contents(t *testing.T, a fsm.Archive, from, to []byte) (pairs []string) {
	t.Helper()
	must(t, a.Scan(from, to, func(key, value []byte) bool {
		pairs = append(pairs, fmt.Sprintf("%x=%s", key, bytes.TrimSpace(value)))
		return true
	}))
	return pairs
}

// requireLog compares an archive with the in-memory one after the same entries.
func requireLog(t *testing.T, g *Group, seed, last uint64) {
	t.Helper()
	twin := new(fsm.MemoryArchive)
	for index := uint64(1); index <= last; index++ {
		applyEntry(twin, seed, index)
	}
	random := rand.New(rand.NewPCG(seed, 0))
	from, to := []byte(nil), bytes.Repeat([]byte{0xff}, 7)
	for range 10 {
		if got, want := contents(t, g, from, to), contents(t, twin, from, to); !slices.Equal(got, want) {
			t.Fatalf("seed %d, entry %d, [%x, %x):\ngot  %v\nwant %v", seed, last, from, to, got, want)
		}
		from, to = randomKey(random), append([]byte{0xff}, randomKey(random)...)
	}
}

func export(t *testing.T, g *Group, after uint64) []byte {
	t.Helper()
	var out bytes.Buffer
	must(t, g.Export(&out, Since(after)))
	return out.Bytes()
}

func TestCrashLeavesTheArchiveAtItsMark(t *testing.T) {
	for seed := range uint64(5) {
		files := vfs.NewCrashableMem()
		store, group := open(t, files, "a")
		applyLog(group, seed, 1, 200)
		must(t, store.Flush())
		flushed := group.Mark()
		applyLog(group, seed, 201, 300)
		requireLog(t, group, seed, 300)

		_, group = open(t, files.CrashClone(vfs.CrashCloneCfg{}), "a")
		if group.Mark() < flushed {
			t.Fatalf("mark %d is before the flushed %d", group.Mark(), flushed)
		}
		requireLog(t, group, seed, group.Mark())
		applyLog(group, seed, 100, 400)
		requireLog(t, group, seed, 400)
	}
}

func TestTransfersConverge(t *testing.T) {
	for seed := range uint64(8) {
		store, sender := open(t, vfs.NewMem(), "a")
		_, receiver := open(t, vfs.NewMem(), "a")
		_, third := open(t, vfs.NewMem(), "a")
		for from := uint64(1); from < 900; from += 300 {
			applyLog(sender, seed, from, from+299)
			must(t, store.Flush())
		}
		applyLog(receiver, seed, 1, 100*seed)
		applyLog(third, seed, 1, 50)

		from := receiver.Mark()
		changes := export(t, sender, from)
		if err := receiver.Import(bytes.NewReader(changes[:len(changes)*9/10]), from); err == nil || receiver.Mark() != from {
			t.Fatalf("a broken transfer gave %v and moved the mark from %d to %d", err, from, receiver.Mark())
		}
		if seed%2 == 0 {
			must(t, receiver.Import(bytes.NewReader(changes), from))
			requireLog(t, receiver, seed, 900)
		}
		applyLog(receiver, seed, from+1, 1000)
		requireLog(t, receiver, seed, 1000)

		must(t, third.Import(bytes.NewReader(export(t, receiver, third.Mark())), third.Mark()))
		requireLog(t, third, seed, 1000)
	}
}

func TestTransferReadsAndSendsOnlyWhatIsNew(t *testing.T) {
	store, group := open(t, vfs.NewMem(), "a")
	for index := uint64(1); index <= 2000; index++ {
		group.Enter(index)
		group.Put(fmt.Appendf(nil, "%08d", index), make([]byte, 2000))
	}
	group.Commit()
	must(t, store.Flush())
	changes, err := group.changesAfter(1990)
	must(t, err)
	var out bytes.Buffer
	must(t, writePages(&out, changes, Since(1990)))
	read := changes.Stats().InternalStats.PointCount
	must(t, changes.Close())
	if out.Len() > 11*2000 || read > 100 {
		t.Fatalf("ten new values of 2000 cost %d bytes and %d keys read", out.Len(), read)
	}
}

func TestExportStopsAtAnEntry(t *testing.T) {
	_, sender := open(t, vfs.NewMem(), "a")
	_, receiver := open(t, vfs.NewMem(), "a")
	applyLog(sender, 1, 1, 100)
	sender.Enter(101)
	sender.Put([]byte("later"), nil)
	sender.Commit()
	var out bytes.Buffer
	must(t, sender.Export(&out, Span{Through: 100, Exact: true}))
	must(t, receiver.Import(&out, 0))
	requireLog(t, receiver, 1, 100)
	applyLog(receiver, 1, 101, 150) // another future, as after a restore
	requireLog(t, receiver, 1, 150)
	if err := receiver.Export(io.Discard, Span{Through: 100, Exact: true}); !errors.Is(err, ErrDeletedSince) {
		t.Fatalf("an exact export from before a delete gave %v", err)
	}
}

func TestImportYieldsToTheLog(t *testing.T) {
	_, sender := open(t, vfs.NewMem(), "a")
	_, receiver := open(t, vfs.NewMem(), "a")
	applyLog(sender, 1, 1, 50)
	changes := export(t, sender, 0)
	applyLog(receiver, 1, 1, 80)
	if err := receiver.Import(bytes.NewReader(changes), 0); !errors.Is(err, ErrOvertaken) {
		t.Fatalf("got %v, want ErrOvertaken", err)
	}
	requireLog(t, receiver, 1, 80)
}

func TestGroupsAreApart(t *testing.T) {
	store, group := open(t, vfs.NewMem(), "a")
	other, err := store.Group(fsm.Directory + 1)
	must(t, err)
	applyLog(group, 1, 1, 50)
	applyLog(other, 2, 1, 50)
	if err := other.Import(bytes.NewReader(export(t, group, 0)), other.Mark()); !errors.Is(err, errForeignKey) {
		t.Fatalf("importing another group's keys gave %v", err)
	}
	must(t, other.Clear())
	requireLog(t, other, 2, 0)
	requireLog(t, group, 1, 50)
	applyLog(other, 3, 1, 20)
	requireLog(t, other, 3, 20)
}

func TestFullDiskFailsTheFlush(t *testing.T) {
	var full atomic.Bool
	store, group := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpFileWrite && filepath.Ext(op.Path) == ".sst" {
			return syscall.ENOSPC
		}
		return nil
	})), "a")
	applyLog(group, 1, 1, 50)
	full.Store(true)
	for range 4 * memTablesMax { // Each group's snapshot asks for one, and none may wait for room.
		if err := store.Flush(); !errors.Is(err, syscall.ENOSPC) || errors.Is(err, disk.ErrDamaged) {
			t.Fatalf("got %v, want a full disk and no damage", err)
		}
	}
	if waiting := store.db.Metrics().MemTable.Count; waiting > 2 {
		t.Errorf("%d memtables wait for the full disk", waiting)
	}
}

func TestAStoreThatDropsCommitsExportsNothing(t *testing.T) {
	store, group := open(t, vfs.NewMem(), "a")
	applyLog(group, 1, 1, 20)
	store.fail(syscall.ENOSPC)
	applyLog(group, 1, 21, 40)
	if err := group.Export(io.Discard, Span{Through: 40}); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("a history without its last 20 entries was exported with %v", err)
	}
}

func TestFlippedBitIsDamage(t *testing.T) {
	dir := t.TempDir()
	store, group := open(t, vfs.Default, dir)
	applyLog(group, 1, 1, 300)
	must(t, store.Flush())
	tables, _ := filepath.Glob(filepath.Join(dir, "*.sst"))
	data, err := os.ReadFile(tables[0])
	must(t, err)
	data[len(data)/3] ^= 1
	must(t, os.WriteFile(tables[0], data, 0o600))

	if err := group.Export(io.Discard, Since(0)); err == nil || !errors.Is(store.Err(), disk.ErrDamaged) {
		t.Fatalf("the read gave %v and the store says %v", err, store.Err())
	}
}

// A machine that waited for a flush would hold up its shard, or the directory's barriers.
func TestWritesGoOnWhileAFlushIsStuck(t *testing.T) {
	var stuck atomic.Bool
	freed := make(chan struct{})
	_, group := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if stuck.Load() && op.Kind == errorfs.OpCreate {
			<-freed
		}
		return nil
	})), "archive")
	stuck.Store(true)
	free := sync.OnceFunc(func() { close(freed) })
	giveUp := time.AfterFunc(10*time.Second, free)
	value := make([]byte, 64<<10)
	for index := range uint64(40 << 20 / len(value)) {
		group.Enter(index + 1)
		group.Put(fmt.Append(nil, index), value)
		group.Commit()
	}
	free()
	if !giveUp.Stop() {
		t.Error("40 MiB of writes waited for the disk")
	}
}
