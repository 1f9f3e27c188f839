package cluster

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/lanternhold/lanternhold/internal/cluster/archive"
	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/longtest"
	"github.com/lanternhold/lanternhold/internal/virtual"
)

func halve(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	return os.Truncate(path, info.Size()/2)
}

// One node meets every fault in turn, which is much cheaper than a cluster for each.
func TestEachKindOfFileIsMendedWhenCutShortOrRemoved(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for _, running := range []bool{false, true} {
		for name, harm := range map[string]func(string) error{"cut short": halve, "removed": os.Remove} {
			t.Run(fmt.Sprintf("%s, running %t", name, running), func(t *testing.T) {
				t.Parallel()
				r := newRig(t)
				l := r.loadAndStop()
				for _, pattern := range []string{
					"archive/*.sst", "archive/marker.format-version.*", "archive/marker.manifest.*", "archive/MANIFEST-*", "log/*.log", "log/watermark", "snapshots/torrent-0.*.snap", "identity",
				} {
					r.tables(0)
					if !running {
						r.kill(0)
					}
					paths, _ := filepath.Glob(filepath.Join(r.configs[0].DataDir, "store", pattern))
					for _, path := range paths {
						if err := harm(path); err != nil && !os.IsNotExist(err) { // a compaction may have taken it
							t.Fatal(err)
						}
					}
					if running {
						e := r.node(0).engine.Load()
						e.checkFiles()
						r.await("the archive replaced", func() bool { return e.store.Archive.Err() == nil || r.node(0).engine.Load() != e })
						r.awaitWhole()
						r.kill(0)
					}
					r.start(0)
					if running && (strings.HasPrefix(pattern, "log/") || pattern == "identity") && r.node(0).dir.SetAsides.Load() > 0 {
						t.Errorf("%s was not mended while the node ran", pattern)
					}
					r.awaitWhole()
					l.check(0)
				}
			})
		}
	}
}

const historyCommands = 90

// writeHistory has 30 writers add a few blocks to the directory's history, and more than the log keeps.
func (r *rig) writeHistory(first uint64) {
	var writers sync.WaitGroup
	for writer := first; writer < first+30; writer++ {
		writers.Go(func() {
			for next := (numbered{writer, 1}); next.number <= historyCommands && r.t.Context().Err() == nil; {
				if _, err := add.Call(r.node(0), fsm.Directory, &next); err == nil {
					next.number++
				}
			}
		})
	}
	writers.Wait()
	must(r.t, r.node(0).Barrier(fsm.Directory))
}

// onlyTable compacts a node's history into one table, and returns its path.
func (r *rig) onlyTable(i int) string {
	r.tables(i)
	must(r.t, r.node(i).engine.Load().store.Archive.Compact())
	r.await("one table", func() bool { return len(r.tables(i)) == 1 })
	return r.tables(i)[0]
}

// spoilBesideALostDisk damages the middle of the first of a table's equal parts on node 1, empties node 3's disk, and starts them and node 2, which is down.
func (r *rig) spoilBesideALostDisk(path string, parts int) {
	r.kill(0)
	r.kill(2)
	table, err := os.ReadFile(path)
	must(r.t, err)
	table[len(table)/parts/2] ^= 1
	must(r.t, os.WriteFile(path, table, 0o600))
	r.start(0)
	r.node(0).engine.Load().scrubSoon()
	r.await("the archive set aside", r.node(0).dir.HasSetAside)
	r.start(1)
	r.wipeAndStart(2)
}

// Node 1 finds damage in old history when node 3 has lost its disk and node 2 is behind.
func TestTwoPartialHistoriesAreJoined(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const old, late = 2000, 3000
	r, group := newRig(t), fsm.Directory
	r.found()
	r.writeHistory(old)
	r.writeHistory(old + 100) // Node 2 learns of a commit only with later entries.
	r.await("node 2 to have the old history", func() bool { return r.node(1).Barrier(group) == nil })
	r.kill(1)
	r.writeHistory(late)
	r.spoilBesideALostDisk(r.onlyTable(0), 3) // Keys sort by writer, so the old history comes first.
	r.awaitWhole()
	for _, writer := range []uint64{old, late} {
		if got, err := audit.Call(r.node(2), group, &numbered{writer: writer}); err != nil || got.number != historyCommands {
			t.Errorf("writer %d has %d commands: %v", writer, got.number, err)
		}
	}
}

// onFirstWrite runs an action before it takes its first bytes.
type onFirstWrite struct {
	bytes.Buffer
	action func()
}

func (w *onFirstWrite) Write(p []byte) (int, error) {
	if w.Len() == 0 {
		w.action()
	}
	return w.Buffer.Write(p)
}

func TestTheDirectoryIsCopiedWholeWhateverItDeletesMeanwhile(t *testing.T) {
	virtual.Run(t, func(t *testing.T) {
		r := newRig(t).found()
		write := func(from, through uint64) {
			for number := from; number <= through; number++ {
				r.await("a command", func() bool { _, err := add.Call(r.node(0), fsm.Directory, &numbered{1, number}); return err == nil })
			}
		}
		write(1, 2*keptNumbers-1)
		deleted := false
		deleteOnce := func() {
			if !deleted {
				write(2*keptNumbers, 2*keptNumbers) // which deletes the first half
			}
			deleted = true
		}
		state, history := &onFirstWrite{action: deleteOnce}, &onFirstWrite{action: deleteOnce}
		last, err := r.node(0).StateAndHistory(fsm.Directory, state, struct{ io.Writer }{history})
		must(t, err)
		var keys []string
		must(t, disk.Unpack(&history.Buffer, func(r io.Reader) error {
			return archive.Check(r, fsm.Directory, last.Index, func(key []byte) { keys = append(keys, string(key)) })
		}))
		if len(keys) != 2*keptNumbers-1 || !slices.IsSorted(keys) {
			t.Errorf("the history has %d of %d keys", len(keys), 2*keptNumbers-1)
		}
	})
}
