package cluster

import (
	"context"
	"crypto/tls"
	"io"
	"iter"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/longtest"
	"github.com/lanternhold/lanternhold/internal/virtual"
)

// logWatcher calls a function for each line that a node logs.
type logWatcher struct {
	slog.Handler
	call func(line string)
}

func (h logWatcher) Handle(ctx context.Context, record slog.Record) error {
	line := record.Message
	record.Attrs(func(a slog.Attr) bool { line += " " + a.String(); return true })
	h.call(line)
	return h.Handler.Handle(ctx, record)
}

func (r *rig) watchLog(i int, call func(line string)) {
	r.configs[i].Logger = slog.New(logWatcher{r.configs[i].Logger.Handler(), call})
}

func (r *rig) statusOn(i int) replica.Status {
	status, err := r.node(i).Status()
	must(r.t, err)
	return status
}

// awaitService fails unless a group acknowledges a command within a few elections.
func (r *rig) awaitService(group fsm.Group) {
	r.t.Helper()
	for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(20 * time.Millisecond) {
		_, err := add.Call(r.node(0), group, &numbered{writer: 1000, number: 1})
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			r.t.Fatalf("%v refuses: %v; %+v", group, err, r.statusOn(0))
		}
	}
}

func TestTwoSoundNodesServeWhenTheThirdDiesDuringItsRebuild(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, step := range []string{"learners_promoted", "swaps_ended"} {
		t.Run(step, func(t *testing.T) {
			virtual.Run(t, func(t *testing.T) {
				r, group, died := newRig(t), groupOf(1), make(chan struct{})
				die := sync.OnceFunc(func() { r.node(2).engine.Load().stop(errStopped); close(died) })
				for i := range 2 {
					r.watchLog(i, func(line string) {
						if strings.Contains(line, "shard="+group.String()+" change="+step) {
							die()
						}
					})
				}
				l := r.found().startLoad()
				l.advance(20)
				l.stop()
				r.kill(2)
				must(t, os.RemoveAll(r.configs[2].DataDir))
				r.start(2)
				<-died
				must(t, r.node(2).Close())
				time.Sleep(3 * time.Second) // A leader without a majority has stepped down by then.
				r.awaitService(group)

				must(t, os.RemoveAll(r.configs[2].DataDir))
				r.start(2)
				r.awaitWhole()
				l.check(0, 1, 2)
			})
		})
	}
}

// A dead machine is replaced from the same node-N folder. The old one may then boot again.
func TestAReplacedMachineThatComesBackIsRefusedAndReported(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	virtual.Run(t, func(t *testing.T) {
		r := newRig(t)
		var linksLost atomic.Int64
		r.watchLog(0, func(line string) {
			if strings.HasPrefix(line, "link lost peer=3") {
				linksLost.Add(1)
			}
		})
		l := r.found().startLoad()
		l.advance(20)
		r.awaitPins()
		r.kill(2)
		old, oldPort := r.configs[2], r.ports[2]
		r.ports[2] = r.newPort()
		moved := roster.Node{ID: 3, Addr: r.ports[2].Addr().String()}
		r.configs[2].DataDir, r.configs[2].Peers = filepath.Join(t.TempDir(), "data"), append(slices.Clone(old.Peers[:2]), moved)
		r.start(2)
		r.await("the new address", func() bool { _, err := roster.Add.Call(r.node(0), fsm.Roster, &moved); return err == nil })
		r.awaitWhole()
		l.advance(20)
		l.stop()
		r.awaitPins()

		linksLost.Store(0)
		old.Listener, old.Logger = &tenancy{oldPort, make(chan struct{})}, old.Logger.With("old", true)
		ghost, err := Start(old, r.factory)
		must(t, err)
		t.Cleanup(func() { _ = ghost.Close() })
		r.await("a report of the duplicate", func() bool { return r.statusOn(0).Nodes[2].Refused != nil })
		if linksLost.Load() > 0 || r.statusOn(0).Nodes[2].Refused.Outdated {
			t.Fatalf("node 1 lost its link %d times, and reports %+v", linksLost.Load(), r.statusOn(0).Nodes[2].Refused)
		}

		// Nor does it slip in while its successor restarts.
		r.kill(2)
		time.Sleep(time.Second)
		r.start(2)
		r.awaitWhole()
		if installed := r.counter(2, "snapshots_installed"); installed > 0 || ghost.Ready() {
			t.Fatalf("the successor needed %d snapshots, and the old machine is ready: %t", installed, ghost.Ready())
		}
		l.check(0, 1, 2)
	})
}

func (r *rig) awaitPins() {
	for i := range r.configs {
		r.await("the store to be pinned", func() bool {
			plan, err := roster.SetDead.Call(r.node(0), fsm.Roster, &roster.Node{}) // It changes nothing.
			return err == nil && plan.Stores[roster.NodeID(i+1)].Current == r.node(i).engine.Load().store.ID
		})
	}
}

func TestTheLevelRisesOnlyWhenEveryNodeInTheRosterHasIt(t *testing.T) {
	virtual.Run(t, func(t *testing.T) {
		r := newRig(t)
		r.describeNode()
		for i := range r.configs {
			r.configs[i].FoundingLevel, r.configs[i].Peers = model.Level1, r.configs[3].Peers
			must(t, Found(r.configs[i]))
		}
		for i := range 3 {
			r.start(i)
			must(t, r.node(i).Vouch())
		}
		r.await("a roster", func() bool { return r.node(0).Barrier(fsm.Roster) == nil })
		time.Sleep(3 * levelCheckEvery)
		for i := range 3 {
			if level := r.node(i).Level(); level != model.LevelMin {
				t.Fatalf("node %d is at level %d while node 4 is unknown", i+1, level)
			}
		}
		l := r.startLoad()
		r.start(3)
		raised := func(i int) bool { return r.node(i).engine.Load().store.Level() == model.LevelMax }
		r.await("the switch", func() bool { return raised(0) && raised(1) && raised(2) && raised(3) })
		l.advance(20)

		r.kill(3)
		must(t, os.RemoveAll(r.configs[3].DataDir))
		r.start(3)
		r.awaitWhole()
		if !raised(3) {
			t.Fatal("a wiped node was rebuilt on a store that an older build would open")
		}
	})
}

func TestARemovedNodeIsRefusedBeforeTheRosterIsLoaded(t *testing.T) {
	virtual.Run(t, func(t *testing.T) {
		if greetsRemovedNode(t, "store/log") { // Without its log the node has no roster at all.
			t.Fatal("the removed node was greeted")
		}
	})
}

func TestAnEmptyNodeRefusesARemovedOne(t *testing.T) {
	virtual.Run(t, func(t *testing.T) {
		if greetsRemovedNode(t, "store") {
			t.Fatal("the removed node was greeted")
		}
	})
}

func TestTheStatusLeavesOutARemovedNodeThatAnOldRosterLists(t *testing.T) {
	virtual.Run(t, func(t *testing.T) {
		r := newRig(t).found()
		added := r.describeNode()
		listed := func() bool {
			return slices.ContainsFunc(r.statusOn(0).Nodes, func(n replica.NodeStatus) bool { return n.ID == added.ID })
		}
		r.await("a change of the roster", func() bool { _, err := roster.Add.Call(r.node(0), fsm.Roster, &added); return err == nil })
		r.await("the new node", listed)
		must(t, r.node(0).engine.Load().store.NoteRemoved(uint64(added.ID)))
		r.kill(0)
		r.start(0)
		r.await("the roster", func() bool { return len(r.statusOn(0).Nodes) >= 3 && r.node(0).Ready() })
		if listed() {
			t.Error("the removed node is listed")
		}
	})
}

// greetsRemovedNode starts a node alone, without a part of its data directory, and calls it with a removed node's certificate.
func greetsRemovedNode(t *testing.T, lost string) bool {
	r := newRig(t).found()
	added := r.describeNode()
	for _, op := range []*fsm.Op[*roster.StateMachine, roster.Node, roster.Plan]{roster.Add, roster.Drain, roster.Remove} {
		r.await("a change of the roster", func() bool { _, err := op.Call(r.node(0), fsm.Roster, &added); return err == nil })
	}
	r.await("the removal to be noted", func() bool { return len(r.node(0).engine.Load().store.Membership().Removed) > 0 })
	for i := range 3 {
		r.kill(i)
	}
	must(t, os.RemoveAll(filepath.Join(r.configs[0].DataDir, lost)))
	r.start(0)
	raw, err := r.base.dial(t.Context(), r.configs[0].Peers[0].Addr)
	must(t, err)
	conn := tls.Client(raw, r.configs[3].Identity.TLS())
	defer conn.Close()
	_, err = conn.Read(make([]byte, 1))
	return err == nil
}

// emptyBackup is the Source of a cluster that holds nothing.
type emptyBackup struct{}

func (emptyBackup) Stamps() map[fsm.Group]fsm.Stamp { return map[fsm.Group]fsm.Stamp{} }
func (emptyBackup) MomentMs() int64                 { return 0 }
func (emptyBackup) State(fsm.Group, fsm.Archive) (iter.Seq[[]byte], error) {
	return fsm.Whole(nil), nil
}
func (emptyBackup) History(fsm.Group, func(io.Reader) error) error {
	return nil
}

func TestEachRestoreHasItsOwnEpochOnEveryNode(t *testing.T) {
	virtual.Run(t, func(t *testing.T) {
		r := newRig(t)
		var epochs []uint64
		for range 2 {
			for i := range 3 {
				must(t, os.RemoveAll(r.configs[i].DataDir))
				r.configs[i].FoundingLevel = model.Level2
				must(t, Restore(r.configs[i], emptyBackup{}))
				r.start(i)
			}
			r.awaitWhole()
			epoch := r.node(0).Epoch()
			r.kill(0)
			r.wipeAndStart(0)
			r.awaitWhole()
			for i := range 3 {
				r.kill(i)
			}
			for i := range 3 {
				r.start(i)
				if got := r.node(i).Epoch(); got != epoch {
					t.Errorf("node %d has epoch %x, and the cluster %x", i+1, got, epoch)
				}
				r.kill(i)
			}
			epochs = append(epochs, epoch)
		}
		if epochs[0] == epochs[1] {
			t.Error("two restores with the same credentials and backup have one epoch")
		}
	})
}

func TestAFounderThatStartsLateKeepsTheEpoch(t *testing.T) {
	virtual.Run(t, func(t *testing.T) {
		r := newRig(t)
		for i := range 3 {
			must(t, Restore(r.configs[i], emptyBackup{}))
		}
		for i := 1; i < 3; i++ {
			r.start(i)
			must(t, r.node(i).Vouch())
		}
		for i := 1; i < 3; i++ {
			r.await("a settled epoch", func() bool { return r.node(i).engine.Load().mesh.Origin().Settled() })
		}
		epoch := r.node(1).Epoch()
		r.kill(1)
		r.start(1)
		r.start(0)
		r.awaitWhole()
		for i := range 3 {
			if got := r.node(i).Epoch(); got != epoch {
				t.Errorf("node %d has epoch %x, and the cluster had %x", i+1, got, epoch)
			}
		}
	})
}

func TestANodeThatIsLeftFromAnEarlierRestoreIsRefused(t *testing.T) {
	virtual.Run(t, func(t *testing.T) {
		r := newRig(t)
		for i := range 3 {
			must(t, Restore(r.configs[i], emptyBackup{}))
			r.start(i)
		}
		r.awaitWhole()
		earlier := r.node(0).Epoch()
		for i := range 3 {
			r.kill(i)
		}
		r.start(0)
		for i := 1; i < 3; i++ {
			must(t, os.RemoveAll(r.configs[i].DataDir))
			must(t, Restore(r.configs[i], emptyBackup{}))
			r.start(i)
			must(t, r.node(i).Vouch())
		}
		r.await("the new founders to serve", func() bool { return r.node(1).Barrier(fsm.Directory) == nil })
		if r.node(0).engine.Load().mesh.Connected() > 0 || r.node(1).Epoch() == earlier {
			t.Error("the new founders have joined the earlier restore")
		}
		r.await("a report of the refusal", func() bool { refused := r.statusOn(1).Nodes[0].Refused; return refused != nil && refused.Foreign })

		r.kill(0)
		must(t, os.RemoveAll(r.configs[0].DataDir))
		r.start(0)
		r.await("the emptied node", func() bool { return r.statusOn(1).Nodes[0].Reachable })
		if refused := r.statusOn(1).Nodes[0].Refused; refused != nil {
			t.Errorf("a node that has joined is refused: %+v", refused)
		}
	})
}
