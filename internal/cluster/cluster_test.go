package cluster

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternhold/lanternhold/internal/cluster/datadir"
	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/cluster/transfer"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/longtest"
	"github.com/lanternhold/lanternhold/internal/virtual"
)

func TestKillingEachNodeLosesNothing(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	virtual.Run(t, func(t *testing.T) {
		r := newRig(t).found()
		l := r.startLoad()
		for i := range 3 {
			l.advance(50)
			r.kill(i)
			l.advance(50)
			r.start(i)
			r.awaitWhole()
		}
		l.check(0, 1, 2)
	})
}

// With one node gone for good, only their proofs can take the other two out of doubt.
func TestRestartNeedsNoPeerWhenTheRestartMarkerSurvives(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	virtual.Run(t, func(t *testing.T) {
		r := newRig(t).found()
		l := r.startLoad()
		l.advance(50)
		for i := range 3 {
			r.kill(i)
		}
		r.start(0)
		r.start(1)
		l.advance(50)
		l.check(0, 1)
	})
}

func TestPowerCutOfAllLosesNothing(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	virtual.Run(t, func(t *testing.T) {
		r := newRig(t)
		var disks [3]*vfs.MemFS
		for i := range disks {
			disks[i] = vfs.NewCrashableMem()
			must(t, disk.MakeDir(disks[i], "/before"))
			r.configs[i].files, r.configs[i].DataDir = disks[i], "/before/"+filepath.Base(t.TempDir())+r.ports[i].Addr().String()
		}
		l := r.found().startLoad()
		l.advance(250)
		for i := range disks {
			r.node(i).engine.Load().stop(errStopped)
		}
		for i := range disks {
			after := disks[i].CrashClone(vfs.CrashCloneCfg{})
			r.kill(i)
			// A new path has no proof, like a machine that has rebooted.
			must(t, after.Rename(r.configs[i].DataDir, r.configs[i].DataDir+"-rebooted"))
			r.configs[i].files, r.configs[i].DataDir = after, r.configs[i].DataDir+"-rebooted"
		}
		for i := range disks {
			r.start(i)
		}
		l.advance(50)
		l.check(0, 1, 2)
	})
}

// A and B acknowledge while C is down. A returns with an old or empty disk, and
// B is away. A and C must not serve, and everything is there once B is back.
func TestOldOrEmptyDiskCannotMakeAMajority(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for _, name := range []string{"old", "empty"} {
		t.Run(name, func(t *testing.T) {
			virtual.Run(t, func(t *testing.T) {
				const a, b, c = 0, 1, 2
				r := newRig(t).found()
				l := r.startLoad()
				l.advance(20)
				r.kill(a)
				copied := filepath.Join(t.TempDir(), "copy")
				must(t, os.CopyFS(copied, os.DirFS(r.configs[a].DataDir)))
				r.start(a)
				r.awaitWhole()
				r.kill(c)
				l.advance(150)
				r.kill(a)
				r.kill(b)
				must(t, os.RemoveAll(r.configs[a].DataDir))
				if name == "old" {
					must(t, os.Rename(copied, r.configs[a].DataDir))
				}
				r.start(a)
				r.start(c)
				for _, i := range []int{a, c} {
					if count, err := audit.Call(r.node(i), groupOf(1), &numbered{writer: 1}); !errors.Is(err, fsm.ErrUnavailable) {
						t.Fatalf("node %d answered %v, %v without the only current copy", i+1, count, err)
					}
				}
				r.start(b)
				r.awaitWhole()
				l.advance(20)
				l.check(a, b, c)
			})
		})
	}
}

func TestLaggingNodeCatchesUpBySnapshot(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	virtual.Run(t, func(t *testing.T) {
		r := newRig(t).found()
		l := r.startLoad()
		l.advance(150)
		r.kill(2)
		l.advance(700)
		r.start(2)
		r.awaitWhole()
		l.check(0, 1, 2)
		if r.counter(2, "snapshots_installed") == 0 {
			t.Fatal("the node caught up without a snapshot")
		}
	})
}

// spoil overwrites a few bytes near the start of a file.
func spoil(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt([]byte("spoilt"), 40)
	return errors.Join(err, file.Close())
}

func TestScrubFindsDamageAndTheNodeCarriesOn(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	r := newRig(t).found()
	l := r.startLoad()
	l.advance(150)
	l.stop()
	node := r.node(2)
	damaged := node.engine.Load()
	r.spoilTables(2)
	damaged.scrubSoon()
	r.await("a new store", func() bool { return node.engine.Load() != damaged })
	r.awaitWhole()
	l.check(2)
	r.await("the damaged store go", func() bool { return !node.dir.HasSetAside() })
}

// It is not parallel, so no other test's goroutines are running.
func TestCloseLeavesNoGoroutine(t *testing.T) {
	r := newRig(t)
	before := runtime.NumGoroutine()
	l := r.found().startLoad()
	l.advance(20)
	l.stop()
	for i := range 3 {
		must(t, r.node(i).Close())
	}
	r.await("the goroutines end", func() bool { return runtime.NumGoroutine() <= before })
}

func TestDamageIsRebuiltUnasked(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for pattern, harm := range map[string]func(string) error{
		"identity": spoil, "log/*": spoil, "snapshots/*": spoil, "archive/*.sst": spoil, "archive/MANIFEST*": spoil,
		"snapshots/torrent*": os.Remove, "archive": os.RemoveAll, "archive/0*.sst": os.Remove,
	} {
		t.Run(pattern, func(t *testing.T) {
			t.Parallel()
			r := newRig(t).found()
			l := r.startLoad()
			r.awaitCount("snapshots of all shards", 8, func() uint64 { return r.counter(2, "snapshots_taken") })
			r.kill(2)
			paths, _ := filepath.Glob(filepath.Join(r.configs[2].DataDir, "store", pattern))
			for _, path := range paths {
				must(t, harm(path))
			}
			r.start(2)
			r.await("a rebuild", func() bool {
				counters, _ := ask(r.node(2).engine.Load(), (*replica.Host).Counters)
				return counters["damaged_replicas"] > 0 || r.node(2).dir.HasSetAside()
			})
			r.awaitWhole()
			l.advance(20)
			l.check(2)
		})
	}
}

func TestNodeJoinsAndAnotherLeaves(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	virtual.Run(t, func(t *testing.T) {
		r := newRig(t).found()
		l := r.startLoad()
		l.advance(150)
		fourth := r.describeNode()
		r.start(3)
		r.await("the roster change", func() bool {
			_, added := roster.Add.Call(r.node(1), fsm.Roster, &fourth)
			_, drained := roster.Drain.Call(r.node(1), fsm.Roster, &roster.Node{ID: 1})
			return added == nil && drained == nil
		})
		r.await("the shards' files leave node 1", func() bool {
			left, _ := filepath.Glob(filepath.Join(r.configs[0].DataDir, "store", "snapshots", "*-*"))
			return len(left) == 0
		})
		l.advance(20)
		l.check(1, 2, 3)
		// Node 1 has no copy of a shard now, so a backup through it reads another's.
		var packed bytes.Buffer
		last, err := r.node(0).State(groupOf(1), &packed)
		copied := new(tally)
		must(t, errors.Join(err, disk.Unpack(&packed, func(r io.Reader) error {
			stampErr := transfer.ReadValue(r, new(stampValue))
			snapshot, err := disk.ReadRecord(r, nil, datadir.SnapshotBytesMax)
			return errors.Join(stampErr, err, copied.Restore(snapshot))
		})))
		if copied.counts[1] < l.acknowledged[1].Load() {
			t.Fatalf("the state at %v has %d commands of %d", last, copied.counts[1], l.acknowledged[1].Load())
		}
	})
}

// A removed node keeps its certificate, and with it could otherwise copy every passkey.
func TestRemovedNodeIsShutOut(t *testing.T) {
	virtual.Run(t, func(t *testing.T) {
		r := newRig(t).found()
		fourth := r.describeNode()
		r.start(3)
		change := func(op *fsm.Op[*roster.StateMachine, roster.Node, roster.Plan], node roster.Node) {
			r.await("the roster change", func() bool {
				_, err := op.Call(r.node(1), fsm.Roster, &node)
				return err == nil
			})
		}
		change(roster.Add, fourth)
		change(roster.Drain, roster.Node{ID: 1})
		r.await("a drained node", func() bool {
			status, err := r.node(1).Status()
			return err == nil && status.FullyReplicated && status.Nodes[0].Draining && status.Nodes[0].Replicas == 0
		})
		change(roster.Remove, roster.Node{ID: 1})
		links := func(i int) int { return r.node(i).engine.Load().mesh.Connected() }
		r.await("node 1 lose its links", func() bool { return links(0) == 0 })

		r.kill(1)
		r.start(1)
		r.await("node 2 back, and linked to the other two alone", func() bool { return r.node(1).Ready() && links(1) == 2 && links(0) == 0 })
		if _, err := r.node(0).State(groupOf(1), io.Discard); err == nil {
			t.Error("the removed node copied a shard")
		}
	})
}

func TestEverySubmitIsAnsweredOnceThroughClose(t *testing.T) {
	virtual.Run(t, func(t *testing.T) {
		r := newRig(t).found()
		const count = 20000
		var answers [count]atomic.Int32
		var answered, closing sync.WaitGroup
		answered.Add(count)
		for i := range count {
			if i == count/2 {
				closing.Go(func() { r.kill(0) })
			}
			r.node(0).Submit(groupOf(i), add.Encode(&numbered{uint64(i), 1}), func([]byte, error) {
				if answers[i].Add(1) > 1 {
					t.Errorf("command %d was answered twice", i)
				}
				answered.Done()
			})
		}
		answered.Wait()
		closing.Wait()
		if _, err := r.node(0).Status(); !errors.Is(err, fsm.ErrUnavailable) {
			t.Fatalf("a stopped node's status gave %v", err)
		}
	})
}

func TestWrongDirectoryIsRefusedAndLeftAlone(t *testing.T) {
	virtual.Run(t, func(t *testing.T) {
		r := newRig(t).found()
		if err := r.tryStart(0); err == nil || !strings.Contains(err.Error(), "another node running") {
			t.Fatalf("a second start gave %v", err)
		}
		r.kill(0)
		right := r.configs[0]
		if err := Found(right); !errors.Is(err, fs.ErrExist) {
			t.Fatalf("founding again gave %v", err)
		}
		for want, change := range map[string]func(*Config){
			"belongs to node 1":  func(c *Config) { c.Identity = r.configs[1].Identity },
			"belongs to cluster": func(c *Config) { c.Identity = newRig(t).configs[0].Identity },
			"other shard counts": func(c *Config) { c.Layout.MemberShards++ },
			"founding policy":    func(c *Config) { c.Genesis = []byte("other") },
			"not among them":     func(c *Config) { c.Peers = c.Peers[1:] },
		} {
			change(&r.configs[0])
			if err := r.tryStart(0); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("got %v, want %q", err, want)
			}
			r.configs[0] = right
		}
		registry := prometheus.NewPedanticRegistry()
		r.configs[0].Metrics = registry
		r.start(0)
		r.awaitWhole()
		families, err := registry.Gather()
		must(t, err)
		var names []string
		for _, family := range families {
			names = append(names, family.GetName())
		}
		if r.counter(0, "snapshots_installed") > 0 || !slices.Contains(names, "lanternhold_cluster_fully_replicated") {
			t.Fatalf("the node had to be rebuilt, or lacks metrics: %v", names)
		}
	})
}
