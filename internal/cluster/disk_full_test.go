package cluster

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// fillable is a disk on which writes to some files fail while it is full.
type fillable struct {
	vfs.FS
	full atomic.Bool
}

func newFillable(part string, cause error) *fillable {
	d := new(fillable)
	d.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		writes := op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt
		if d.full.Load() && writes && strings.Contains(filepath.Base(op.Path), part) {
			return cause
		}
		return nil
	}))
	return d
}

func (d *fillable) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.full.Load() {
		return vfs.DiskUsage{TotalBytes: 1 << 30}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 29}, nil
}

func forEachKindOfFile(t *testing.T, cause error, test func(*testing.T, *load, *fillable)) {
	for _, part := range []string{".log", ".snap", ".sst"} {
		t.Run(part, func(t *testing.T) {
			t.Parallel()
			r, files := newRig(t), newFillable(part, cause)
			r.configs[0].files = files
			l := r.found().startLoad()
			l.advance(20)
			files.full.Store(true)
			test(t, l, files)
			r.awaitWhole()
			l.check(0, 1, 2)
			if r.node(0).dir.HasSetAside() {
				t.Fatal("a failed write was taken for damage")
			}
		})
	}
}

func TestAFailedWriteStopsTheNodeUntilItIsMended(t *testing.T) {
	t.Parallel()
	forEachKindOfFile(t, syscall.EROFS, func(t *testing.T, l *load, files *fillable) {
		l.await("the node stop", func() bool { return l.node(0).Err() != nil })
		if err := l.node(0).Err(); !errors.Is(err, syscall.EROFS) || l.node(0).Ready() {
			t.Fatalf("the node stopped with %v", err)
		}
		l.advance(20)
		files.full.Store(false)
		l.start(0)
	})
}

func TestANodeWithAFullDiskPassesRequestsOnAndRecovers(t *testing.T) {
	t.Parallel()
	forEachKindOfFile(t, syscall.ENOSPC, func(t *testing.T, l *load, files *fillable) {
		full := l.node(0)
		l.await("the node to step back", func() bool {
			status := l.statusOn(1)
			return status.Nodes[0].DiskFull && !status.FullyReplicated && !slices.ContainsFunc(testLayout.Groups(), full.Leads)
		})
		l.advance(20)
		for _, group := range testLayout.Groups()[1:] {
			l.awaitService(group)
		}
		l.await("its directory to follow", func() bool { return full.Barrier(fsm.Directory) == nil && full.InService() })

		// It must not count toward a majority.
		l.kill(2)
		if _, err := add.Call(full, fsm.Directory, &numbered{writer: 1001, number: 1}); err == nil {
			t.Fatal("a command was acknowledged that only one disk holds")
		}
		l.start(2)
		files.full.Store(false)
		l.await("the node to take part again", func() bool { return !full.engine.Load().diskFull.Load() })
		must(t, full.Err())
	})
}
