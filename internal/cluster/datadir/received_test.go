package datadir

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternhold/lanternhold/internal/cluster/archive"
	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

const lentIndex = 9

func storeOn(t *testing.T, files vfs.FS) *Store {
	t.Helper()
	dir, err := Lock(Options{Files: files, Path: "/data", Owner: Owner{Node: 1}, Logger: slog.New(slog.DiscardHandler)})
	must(t, err)
	store, err := dir.Open()
	must(t, err)
	t.Cleanup(func() { must(t, errors.Join(store.Close(), dir.Unlock())) })
	return store
}

func historyOf(t *testing.T, store *Store) *archive.Group {
	t.Helper()
	history, err := store.Archive.Group(fsm.Directory)
	must(t, err)
	return history
}

// lent returns a snapshot of three short blocks, its file, and the history behind it.
func lent(t *testing.T) (snapshot, file []byte, history *archive.Group) {
	t.Helper()
	sender, random := storeOn(t, vfs.NewMem()), rand.New(rand.NewPCG(1, 2))
	for len(snapshot) < 150_000 {
		snapshot = append(snapshot, bytes.Repeat([]byte{byte(random.Uint32())}, random.IntN(3000))...)
	}
	history = historyOf(t, sender)
	history.Enter(lentIndex)
	history.Put([]byte("key"), []byte("value"))
	history.Commit()
	must(t, sender.SaveSnapshot(fsm.Directory, lentIndex, slices.Values([][]byte{snapshot})))
	must(t, sender.LendSnapshot(fsm.Directory, lentIndex, func(r *io.SectionReader) (err error) {
		file, err = io.ReadAll(r)
		return err
	}))
	return snapshot, file, history
}

func TestOnlyAWholeAndSoundFileIsStaged(t *testing.T) {
	snapshot, file, _ := lent(t)
	receiver := storeOn(t, vfs.NewMem())
	check := func(what string, at int, index uint64, sent io.Reader, claimed int) {
		t.Helper()
		err := receiver.StageSnapshot(fsm.Directory, index, sent, claimed)
		if err == nil { // Some changes, such as to the distance of a copy within a run, leave the contents as they were.
			must(t, receiver.AdoptSnapshot(fsm.Directory, index))
			if got, _, err := receiver.readSnapshot(fsm.Directory, index); err != nil || !bytes.Equal(got, snapshot) {
				t.Fatalf("a file that was %s at byte %d was taken, and then gave %v", what, at, err)
			}
			must(t, receiver.PruneSnapshots(fsm.Directory, index+1))
		} else if !errors.Is(err, ErrNotReceived) || errors.Is(err, disk.ErrDamaged) {
			t.Fatalf("a file that was %s at byte %d gave %v", what, at, err)
		}
		if left, err := receiver.dir.Files.List(receiver.snapshotDir()); err != nil || len(left) > 0 {
			t.Fatalf("a file that was %s at byte %d left %v, %v", what, at, left, err)
		}
	}
	for at := range file {
		flipped, repeated := slices.Clone(file), slices.Concat(file[:at+1], file[at/2:])
		flipped[at] ^= 1 << (at % 8)
		check("flipped", at, lentIndex, bytes.NewReader(flipped), len(file))
		check("ended", at, lentIndex, bytes.NewReader(file[:at]), len(file))
		check("said to end", at, lentIndex, bytes.NewReader(file), at)
		check("broken off", at, lentIndex, io.MultiReader(bytes.NewReader(file[:at]), iotest.ErrReader(disk.ErrDamaged)), len(file))
		check("repeated", at, lentIndex, bytes.NewReader(repeated), len(repeated))
	}
	check("of another entry", 0, lentIndex+1, bytes.NewReader(file), len(file))
	check("said to be longer", 0, lentIndex, bytes.NewReader(file), len(file)+1)
}

func TestAPowerCutLeavesAnAdoptedSnapshotWithItsHistoryAndNoStagedOne(t *testing.T) {
	snapshot, file, history := lent(t)
	files := vfs.NewCrashableMem()
	receiver := storeOn(t, files)
	must(t, receiver.StageSnapshot(fsm.Directory, lentIndex, iotest.OneByteReader(bytes.NewReader(file)), len(file)))
	var export bytes.Buffer
	must(t, history.Export(&export, archive.Since(0)))
	must(t, historyOf(t, receiver).Import(&export, 0))

	early := storeOn(t, files.CrashClone(vfs.CrashCloneCfg{}))
	if left, err := early.dir.Files.List(early.snapshotDir()); err != nil || len(left) > 0 {
		t.Errorf("a start left %v, %v", left, err)
	}
	must(t, receiver.AdoptSnapshot(fsm.Directory, lentIndex))
	late := storeOn(t, files.CrashClone(vfs.CrashCloneCfg{}))
	got, mark, err := late.readSnapshot(fsm.Directory, lentIndex)
	if kept := historyOf(t, late).Mark(); err != nil || !bytes.Equal(got, snapshot) || mark != lentIndex || kept != lentIndex {
		t.Errorf("the snapshot needs history up to %d and has it up to %d, or differs; the error is %v", mark, kept, err)
	}
}
