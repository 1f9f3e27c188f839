package cluster

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/longtest"
	"github.com/lanternhold/lanternhold/internal/virtual"
)

// tables flushes a node's archive, and lists its files.
func (r *rig) tables(i int) []string {
	must(r.t, r.node(i).engine.Load().store.Archive.Flush())
	tables, _ := filepath.Glob(filepath.Join(r.configs[i].DataDir, "store", "archive", "*.sst"))
	if len(tables) == 0 {
		r.t.Fatal("there is no table")
	}
	return tables
}

// spoilTables spoils every table, since the node may have some blocks in its cache.
func (r *rig) spoilTables(i int) {
	for _, path := range r.tables(i) {
		if err := spoil(path); !errors.Is(err, fs.ErrNotExist) { // a compaction may have taken it
			must(r.t, err)
		}
	}
}

// loadAndStop leaves each archive with a few tables, too few for a compaction. One that had
// read them just before they were damaged would leave no damage to find.
func (r *rig) loadAndStop() *load {
	l := r.found().startLoad()
	l.advance(100)
	for i := range r.configs {
		must(r.t, r.node(i).engine.Load().store.Archive.Compact())
	}
	l.advance(50)
	l.stop()
	return l
}

func (r *rig) awaitLeading(i int) {
	r.await("the node lead a shard", func() bool { return slices.ContainsFunc(testLayout.Groups()[2:], r.node(i).Leads) })
}

func (r *rig) wipeAndStart(i int) {
	must(r.t, os.RemoveAll(r.configs[i].DataDir))
	r.start(i)
}

// badSector makes a node's present tables unreadable at their start, as a lost sector does.
// With period, only every so many of those reads fail.
func (r *rig) badSector(i int, period int64) (strike func()) {
	var bad atomic.Pointer[[]string]
	var reads atomic.Int64
	r.configs[i].files = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRename && filepath.Base(op.Path) == "archive" {
			bad.Store(nil) // the next archive has the same names, on other sectors
		}
		paths := bad.Load()
		if paths == nil || op.Kind != errorfs.OpFileReadAt || op.Offset != 0 || !slices.Contains(*paths, op.Path) || (reads.Add(1)-1)%period != 0 {
			return nil
		}
		return &fs.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
	}))
	return func() { bad.Store(new(r.tables(i))) }
}

// forgetBlocks restarts a node, so that it has to read its tables from the disk. It does so until
// they stay the same, since one more table can start a compaction, which would delete the damage unread.
func (r *rig) forgetBlocks(i int) {
	r.await("tables that stay", func() bool {
		before := r.tables(i)
		r.kill(i)
		r.start(i)
		r.awaitWhole()
		for _, group := range testLayout.Groups() {
			r.await("a current replica", func() bool { return r.node(i).Barrier(group) == nil })
		}
		return slices.Equal(before, r.tables(i))
	})
}

// scrubSoon does nothing if a compaction has met the damage first, and stopped the engine.
func (e *engine) scrubSoon() { e.inbox.enqueue(func() { e.tasks.Go(e.scrub) }) }

func TestScrubNoticesAnUnreadableSector(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	r := newRig(t)
	strike := r.badSector(2, 1)
	l := r.loadAndStop()
	r.forgetBlocks(2)
	e := r.node(2).engine.Load()
	strike()
	e.scrubSoon()
	r.await("a new archive", func() bool { return r.node(2).engine.Load() != e })
	if last := r.node(2).engine.Load().store.LastScrub(); last.Unix() != 0 {
		t.Errorf("a scrub that met damage counts as finished at %v", last)
	}
	r.awaitWhole()
	l.check(2)
}

func TestAPassingReadErrorIsNoDamageAndTheScrubIsRecorded(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	r := newRig(t)
	strike := r.badSector(2, 1000)
	r.loadAndStop()
	r.forgetBlocks(2)
	strike()
	began := time.Now().Truncate(time.Millisecond)
	r.node(2).engine.Load().scrub()
	r.kill(2)
	r.start(2)
	if last := r.node(2).engine.Load().store.LastScrub(); last.Before(began) || r.node(2).dir.HasSetAside() {
		t.Fatalf("the last scrub finished at %v, or the archive was set aside", last)
	}
}

// A rebuild reads all of a leader's history, which is when old damage comes to light.
// The damaged node's vote is then one of only two.
func TestDamageFoundDuringARebuildCostsNoVote(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for name, prepare := range map[string]func(*rig) (strike func()){
		"unreadable sector": func(r *rig) func() { return r.badSector(0, 1) },
		"bad block":         func(r *rig) func() { return func() { r.spoilTables(0) } },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			strike := prepare(r)
			l := r.loadAndStop()
			r.forgetBlocks(0)
			r.awaitLeading(0)
			damaged := r.node(0).engine.Load()
			r.kill(2)
			strike()
			r.wipeAndStart(2)
			damaged.scrubSoon() // in case the bad block is of a shard that another node leads
			r.await("a new archive", func() bool { return r.node(0).engine.Load() != damaged })
			r.awaitWhole()
			l.check(0, 1, 2)
			if r.counter(0, "snapshots_installed") > 0 {
				t.Error("the damaged node's replicas were rebuilt")
			}
		})
	}
}

// restoreWatcher is a tally that tells when its state is replaced.
type restoreWatcher struct {
	fsm.StateMachine
	restoredAt *atomic.Pointer[time.Time]
}

func (m restoreWatcher) Restore(snapshot []byte) error {
	m.restoredAt.Store(new(time.Now()))
	return m.StateMachine.Restore(snapshot)
}

// A front end would otherwise accept a passkey that was revoked since the last snapshot.
func TestTheDirectoryIsNotSetBackUnderALease(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const lease = 2 * time.Second
	var restoredAt atomic.Pointer[time.Time]
	r := newRig(t)
	r.factory = func(group fsm.Group, archive fsm.Archive) fsm.StateMachine {
		if group == fsm.Directory {
			return restoreWatcher{newTally(group, archive), &restoredAt}
		}
		return newTally(group, archive)
	}
	r.configs[2].DirectoryLease = lease
	strike := r.badSector(2, 1)
	l := r.loadAndStop()
	r.forgetBlocks(2)
	began, e := time.Now(), r.node(2).engine.Load()
	must(t, r.node(2).Barrier(fsm.Directory))
	restoredAt.Store(nil)
	strike()
	e.scrubSoon()
	r.await("the directory loaded again", func() bool { return restoredAt.Load() != nil })
	if after := restoredAt.Load().Sub(began); after < lease {
		t.Errorf("the directory was set back %v after a barrier", after)
	}
	r.awaitWhole()
	l.check(2)
}

// The other node that runs can commit only with this one's vote.
func TestANodeThatLostItsArchiveVotesAndFetchesItUnderLoad(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	virtual.Run(t, func(t *testing.T) {
		r := newRig(t)
		r.configs[1].files, r.configs[2].files = vfs.NewMem(), vfs.NewMem()
		l := r.found().startLoad()
		l.advance(250)
		r.kill(2)
		r.kill(0)
		must(t, os.RemoveAll(filepath.Join(r.configs[0].DataDir, "store", "archive")))
		r.start(0)
		l.advance(250)
		r.await("all history back", func() bool {
			e := r.node(0).engine.Load()
			return !slices.ContainsFunc(testLayout.Groups(), func(g fsm.Group) bool { return !e.groups[g].archive.Complete() })
		})
		l.check(0, 1)
	})
}

func TestALostLogCostsNoHistory(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	virtual.Run(t, func(t *testing.T) {
		r := newRig(t)
		l := r.loadAndStop()
		l.check(0) // so that it applies nothing between the flush and the mark
		r.tables(0)
		mark := r.node(0).engine.Load().groups[groupOf(1)].archive.Mark()
		for i := range 3 {
			r.kill(i)
		}
		must(t, os.RemoveAll(filepath.Join(r.configs[0].DataDir, "store", "log")))
		r.start(0)
		if now := r.node(0).engine.Load().groups[groupOf(1)].archive.Mark(); now != mark || mark == 0 {
			t.Fatalf("the archive had reached entry %d, and now reaches %d", mark, now)
		}
		r.start(1)
		r.start(2)
		r.awaitWhole()
		l.check(0, 1, 2)
	})
}

func TestHistoryFailsWhenItsHolderSendsNothing(t *testing.T) {
	virtual.Run(t, func(t *testing.T) {
		r := newRig(t)
		r.describeNode()
		for i := range r.configs {
			r.configs[i].Peers = r.configs[3].Peers
			must(t, Found(r.configs[i]))
			r.start(i)
		}
		r.awaitWhole()
		group := groupOf(1)
		holders := func(i int) []replica.MemberStatus {
			status, err := r.node(i).Status()
			must(t, err)
			return status.Groups[slices.Index(testLayout.Groups(), group)].Replicas
		}
		asker := 0
		for slices.ContainsFunc(holders(0), func(m replica.MemberStatus) bool { return int(m.Node) == asker+1 }) {
			asker++
		}
		r.await("a copy", func() bool { return r.node(asker).History(group, 1<<40, io.Discard) == nil })

		// The lead may move while a node stops, so the one to be spared is chosen once.
		leader := -1
		r.await("a leader", func() bool {
			leader = slices.IndexFunc([]int{0, 1, 2, 3}, func(i int) bool { return r.node(i).Leads(group) })
			return leader >= 0
		})
		for _, m := range holders(asker) {
			if i := int(m.Node) - 1; i != leader {
				r.kill(i) // so the holder's barrier fails
			}
		}
		var packed bytes.Buffer
		if err := r.node(asker).History(group, 1<<40, &packed); !errors.Is(err, fsm.ErrUnavailable) {
			t.Fatalf("History gave %d bytes and %v", packed.Len(), err)
		}
	})
}
