package cluster

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/knownbug"
	"github.com/lanternhold/lanternhold/internal/longtest"
	"github.com/lanternhold/lanternhold/internal/virtual"
)

func (r *rig) changeRoster(op *fsm.Op[*roster.StateMachine, roster.Node, roster.Plan], node roster.Node) {
	r.t.Helper()
	r.await("a change of the roster", func() bool { _, err := op.Call(r.node(0), fsm.Roster, &node); return err == nil })
}

// viewOf returns what one node's status says of another, which may be nothing.
func (r *rig) viewOf(viewer, i int) (view replica.NodeStatus) {
	for _, node := range r.statusOn(viewer).Nodes {
		if int(node.ID) == i+1 {
			view = node
		}
	}
	return view
}

// Node 4 was removed while it was down. It and node 2's new machine then run before any other node.
func withAFourthNode(t *testing.T) (*rig, roster.Node) {
	r := newRig(t)
	removed := r.describeNode()
	for i := range r.configs {
		r.configs[i].Peers = r.configs[3].Peers
		must(t, Found(r.configs[i]))
		r.start(i)
	}
	r.awaitWhole()
	return r, removed
}

func TestKnownBugANodeThatMissedARemovalLinksWithTheRemovedNode(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	virtual.Run(t, func(t *testing.T) {
		r, removed := withAFourthNode(t)
		r.changeRoster(roster.Drain, removed)
		r.await("the drain", func() bool { return r.viewOf(0, 3).Replicas == 0 })
		r.awaitWhole()
		r.kill(3)
		r.kill(1)
		r.changeRoster(roster.Remove, removed)
		r.kill(0)
		r.kill(2)
		r.start(1)
		r.start(3)
		r.await("a link or a lasting refusal", func() bool { return r.viewOf(3, 1).Reachable || r.viewOf(3, 1).Refused != nil })
		knownbug.ExpectUnsized(t, r.viewOf(3, 1).Refused != nil, "the removed node is not refused")
	})
}

func TestANewMachineLinksWithNoRemovedNode(t *testing.T) {
	virtual.Run(t, func(t *testing.T) {
		r, removed := withAFourthNode(t)
		r.kill(3)
		r.changeRoster(roster.Drain, removed)
		r.await("the drain", func() bool { return r.viewOf(0, 3).Replicas == 0 })
		r.changeRoster(roster.Remove, removed)
		r.awaitWhole()
		for i := range 3 {
			r.kill(i)
		}
		must(t, os.RemoveAll(r.configs[1].DataDir))
		must(t, os.RemoveAll(r.configs[1].RemovedDir))
		r.start(1)
		r.start(3)
		r.await("a link or a lasting refusal", func() bool { return r.viewOf(3, 1).Reachable || r.viewOf(3, 1).Refused != nil })
		if r.node(1).engine.Load().mesh.ReceivedBytes.Load() > 0 {
			t.Fatal("the new machine has linked with the removed node")
		}
		r.kill(3)
		r.start(0)
		r.start(2)
		r.awaitWhole()
	})
}

func TestAReplacedMachineWithAnEmptyDiskStaysRefused(t *testing.T) {
	virtual.Run(t, func(t *testing.T) {
		r := newRig(t).found()
		r.awaitPins()
		r.kill(2)
		old, oldPort := r.configs[2], r.ports[2]
		r.ports[2] = r.newPort()
		moved := roster.Node{ID: 3, Addr: r.ports[2].Addr().String()}
		r.configs[2].DataDir, r.configs[2].Peers = filepath.Join(t.TempDir(), "data"), append(slices.Clone(old.Peers[:2]), moved)
		r.start(2)
		r.changeRoster(roster.Add, moved)
		r.awaitPins()
		r.awaitWhole()
		r.kill(2)

		must(t, os.RemoveAll(old.DataDir))
		r.configs[2], r.ports[2] = old, oldPort
		r.start(2)
		var view replica.NodeStatus
		r.await("service or a lasting refusal", func() bool { view = r.viewOf(0, 2); return r.node(2).Ready() || view.Refused != nil })
		if view.Refused == nil || view.Refused.Elsewhere != oldPort.Addr().String() {
			t.Fatalf("node 1 reports %+v of the replaced machine", view.Refused)
		}
	})
}
