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

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// fillable is a disk on which writes to some files fail while it is full.
type fillable struct {
	vfs.FS
	full atomic.Bool
	// showsSpace makes it fail as a quota or a lack of inodes does.
	showsSpace bool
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
	if d.full.Load() && !d.showsSpace {
		return vfs.DiskUsage{TotalBytes: 1 << 30}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 29}, nil
}

// allFiles is a part of every file's name.
const allFiles = ""

func forEachKindOfFile(t *testing.T, cause error, showsSpace bool, test func(*testing.T, *load, *fillable)) {
	forFilesNamed(t, []string{".log", ".snap", ".sst"}, cause, showsSpace, test)
}

func forFilesNamed(t *testing.T, parts []string, cause error, showsSpace bool, test func(*testing.T, *load, *fillable)) {
	for _, part := range parts {
		t.Run(part, func(t *testing.T) {
			t.Parallel()
			r, files := newRig(t), newFillable(part, cause)
			r.configs[0].files, files.showsSpace = files, showsSpace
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
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	forEachKindOfFile(t, syscall.EROFS, false, func(t *testing.T, l *load, files *fillable) {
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
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	forEachKindOfFile(t, syscall.ENOSPC, false, func(_ *testing.T, l *load, files *fillable) {
		l.awaitPassingOn()
		l.expectNoVote()
		l.makeSpace(files)
	})
}

// awaitPassingOn waits until the first node serves without its disk.
func (l *load) awaitPassingOn() {
	l.t.Helper()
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
}

// expectNoVote checks that the first node does not count toward a majority.
func (l *load) expectNoVote() {
	l.t.Helper()
	l.kill(2)
	if _, err := add.Call(l.node(0), fsm.Directory, &numbered{writer: 1001, number: 1}); err == nil {
		l.t.Fatal("a command was acknowledged that only one disk holds")
	}
	l.start(2)
}

func (l *load) makeSpace(files *fillable) {
	l.t.Helper()
	files.full.Store(false)
	l.await("the node to take part again", func() bool {
		// An engine whose archive has just failed hands its groups over before it notes the full disk.
		e := l.node(0).engine.Load()
		return !e.diskFull.Load() && e.store.Archive.Err() == nil
	})
	must(l.t, l.node(0).Err())
}

func TestADiskThatShowsSpaceButTakesNoWriteStopsNoNode(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	forEachKindOfFile(t, syscall.ENOSPC, true, func(t *testing.T, l *load, files *fillable) {
		l.awaitPassingOn()
		l.await("another try of the disk", func() bool {
			must(t, l.node(0).Err())
			return l.node(0).diskRetries.Load() > 0
		})
		l.advance(20)
		l.makeSpace(files)
	})
}

func TestANodeRestartsOnceItsFullDiskHasSpace(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	forEachKindOfFile(t, syscall.ENOSPC, false, func(_ *testing.T, l *load, files *fillable) {
		l.awaitPassingOn()
		l.crash(0)
		l.advance(20)
		files.full.Store(false)
		l.start(0)
	})
}

func TestANodeStartsOnAFullDisk(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	forFilesNamed(t, []string{allFiles, "MANIFEST"}, syscall.ENOSPC, false, func(_ *testing.T, l *load, files *fillable) {
		l.awaitPassingOn()
		l.crash(0)
		l.advance(20)
		l.start(0)
		l.awaitPassingOn()
		l.expectNoVote()
		l.awaitPassingOn()
		l.makeSpace(files)
	})
}

// crash is kill for a node whose store may report the failed write again as it closes.
func (r *rig) crash(i int) {
	r.t.Helper()
	r.await("the node to stop", func() bool {
		r.node(i).engine.Load().stop(errStopped)
		select {
		case <-r.node(i).Done():
			return true
		default:
			return false
		}
	})
	if err := r.node(i).Close(); err != nil && !errors.Is(err, syscall.ENOSPC) {
		r.t.Fatal(err)
	}
}

func TestASnapshotThatWasAskedForOnAFullDiskIsTakenOnceThereIsSpace(t *testing.T) {
	t.Parallel()
	r, files := newRig(t), newFillable(".log", syscall.ENOSPC)
	r.configs[0].files = files
	r.found().awaitWhole()
	full := r.node(0).engine.Load()
	files.full.Store(true)
	r.await("the disk to be found full", func() bool {
		_, _ = add.Call(r.node(1), fsm.Directory, &numbered{writer: 1, number: 1}) // its leader may be the full node
		return full.diskFull.Load()
	})
	r.node(0).SnapshotDirectorySoon()
	files.full.Store(false)
	r.await("a snapshot", func() bool {
		e := r.node(0).engine.Load()
		counters, err := ask(e, (*replica.Host).Counters)
		return err == nil && !e.diskFull.Load() && counters["snapshots_taken"] > 0
	})
}
