package archive

import (
	"errors"
	"log/slog"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// failingTables is a disk on which each write to a table waits for a signal, and then finds it full.
func failingTables(files vfs.FS, full <-chan struct{}, tries *atomic.Int64) vfs.FS {
	return errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpFileWrite || filepath.Ext(op.Path) != ".sst" {
			return nil
		}
		<-full
		tries.Add(1)
		return syscall.ENOSPC
	}))
}

func TestAWriteThatWaitsForASlowDiskEndsWhenThatFills(t *testing.T) {
	files, full := vfs.NewMem(), make(chan struct{})
	store, err := Open(failingTables(files, full, new(atomic.Int64)), "a", slog.New(slog.DiscardHandler), Stepped)
	must(t, err)
	group, err := store.Group(fsm.Directory)
	must(t, err)
	written := make(chan struct{})
	go func() {
		defer close(written)
		value := make([]byte, spillBytes)
		for index := uint64(1); store.Err() == nil; index++ {
			group.Enter(index)
			group.Put(fsm.Key('h', index), value)
			group.Commit()
		}
	}()
	for !store.stalled.Load() {
		runtime.Gosched()
	}
	close(full)
	select {
	case <-written:
	case <-time.After(time.Minute):
		t.Fatal("the machine still waits")
	}
	if err := store.Close(); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("closing gave %v", err)
	}
	_, again := open(t, files, "a")
	applyLog(again, 1, 1, 50)
	must(t, again.Flush())
}

// A slow machine only makes the tries slower.
func TestAFailedFlushIsNotRepeatedAtOnce(t *testing.T) {
	var tries atomic.Int64
	full := make(chan struct{})
	close(full)
	store, group := open(t, failingTables(vfs.NewMem(), full, &tries), "a")
	applyLog(group, 1, 1, 50)
	began := time.Now()
	if err := store.Flush(); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("got %v", err)
	}
	const enough = 20 // A flush gives up at its first or second write.
	for tries.Load() < enough {
		runtime.Gosched()
	}
	if took := time.Since(began); took < enough/4*retryPause {
		t.Errorf("%d writes were tried in %v", enough, took)
	}
}
