package cluster

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/knownbug"
	"github.com/lanternhold/lanternhold/internal/virtual"
)

// foundAlone starts node 1 as a cluster of one. Its configuration names no other node.
func (r *rig) foundAlone() *rig {
	r.configs[0].Peers = r.configs[0].Peers[:1]
	must(r.t, Found(r.configs[0]))
	r.start(0)
	r.await("a lone node in service", r.node(0).Ready)
	return r
}

func (r *rig) admit(i int) {
	r.await("the admission", func() bool {
		_, err := roster.Add.Call(r.node(0), fsm.Roster, &r.configs[i].Peers[i])
		return err == nil
	})
}

// reboot stops a node, and gives its data directory a new path, which has no restart marker.
func (r *rig) reboot(i int) {
	r.kill(i)
	must(r.t, os.Rename(r.configs[i].DataDir, r.configs[i].DataDir+"-rebooted"))
	r.configs[i].DataDir += "-rebooted"
}

// count has a writer's commands acknowledged in every group, up to a number.
func (r *rig) count(writer, upTo uint64) {
	for _, group := range testLayout.Groups()[1:] {
		for number := uint64(1); number <= upTo; number++ {
			r.await("an acknowledgement", func() bool { _, err := add.Call(r.node(0), group, &numbered{writer, number}); return err == nil })
		}
	}
}

// grownFromOne returns three nodes on which writer 1 has 10 commands, and a copy of node 1's disk from when it was alone and had 3.
func grownFromOne(t *testing.T) (r *rig, oldDisk string) {
	r, oldDisk = newRig(t).foundAlone(), filepath.Join(t.TempDir(), "copy")
	r.count(1, 3)
	r.kill(0)
	must(t, os.CopyFS(oldDisk, os.DirFS(r.configs[0].DataDir)))
	r.start(0)
	for i := 1; i < 3; i++ {
		r.start(i)
		r.admit(i)
	}
	r.awaitWhole()
	r.count(1, 10)
	r.awaitWhole()
	return r, oldDisk
}

// requireCounts reads through every node until the cluster is whole, and then audits every replica.
func (r *rig) requireCounts(want map[int]uint64) {
	r.t.Helper()
	r.await("a whole cluster", func() bool {
		for i := 1; i < 3; i++ {
			if got, err := audit.Call(r.node(i), groupOf(1), &numbered{writer: 1}); err == nil && got.number != want[1] {
				r.t.Fatalf("node %d reads %d commands of %d", i+1, got.number, want[1])
			}
		}
		return r.statusOn(1).FullyReplicated
	})
	for i := range 3 {
		for writer, count := range want {
			if got := r.auditReplica(i, writer); got != count {
				r.t.Errorf("node %d has %d commands of writer %d, and not %d", i+1, got, writer, count)
			}
		}
	}
}

func TestADiskFromBeforeTheGrowthWaitsForTheLaterNodes(t *testing.T) {
	virtual.Run(t, func(t *testing.T) {
		r, oldDisk := grownFromOne(t)
		for i := range 3 {
			r.reboot(i)
		}
		r.configs[0].DataDir = oldDisk
		r.start(0)
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			if got, err := audit.Call(r.node(0), groupOf(1), &numbered{writer: 1}); err == nil {
				t.Fatalf("it serves alone, with %d commands of 10", got.number)
			}
		}
		if nodes := r.statusOn(0).Nodes; len(nodes) != 3 || slices.ContainsFunc(nodes, func(n replica.NodeStatus) bool { return n.NeedsVouch }) {
			t.Errorf("it should name the two silent nodes, and ask for no vouch: %+v", nodes)
		}
		r.start(1)
		r.start(2)
		r.requireCounts(map[int]uint64{1: 10})
	})
}

// Its note of the later nodes goes back too, so nothing tells it from a lone node that has rebooted.
func TestAMachineFromBeforeTheGrowthYieldsToTheLaterNodes(t *testing.T) {
	for name, history := range map[string]struct {
		othersReboot, rebootsAgain bool
		servedAlone                uint64
	}{
		"after a power cut":           {othersReboot: true, servedAlone: 2},
		"with the longer log":         {othersReboot: true, servedAlone: 90},
		"beside nodes that restart":   {servedAlone: 2},
		"and reboots before it hears": {rebootsAgain: true, servedAlone: 2},
	} {
		t.Run(name, func(t *testing.T) {
			virtual.Run(t, func(t *testing.T) {
				r, oldDisk := grownFromOne(t)
				for i := range 3 {
					if history.othersReboot {
						r.reboot(i)
					} else {
						r.kill(i)
					}
				}
				time.Sleep(time.Minute)
				r.configs[0].DataDir = oldDisk
				must(t, os.RemoveAll(r.configs[0].RemovedDir))
				r.start(0)
				r.count(2, history.servedAlone)
				if history.rebootsAgain {
					r.reboot(0)
				}
				r.start(1)
				r.start(2)
				if history.rebootsAgain {
					r.start(0)
				}
				r.requireCounts(map[int]uint64{1: 10, 2: 0})
				if kept, _ := filepath.Glob(filepath.Join(r.configs[0].DataDir, "fork-*", "log")); len(kept) != 1 {
					t.Errorf("what it acknowledged alone is kept in %v", kept)
				}
			})
		})
	}
}

func TestKnownBugAMachineFromBeforeTheGrowthServesAloneUntilItHearsAnother(t *testing.T) {
	virtual.Run(t, func(t *testing.T) {
		r, oldDisk := grownFromOne(t)
		for i := range 3 {
			r.kill(i)
		}
		r.configs[0].DataDir = oldDisk
		must(t, os.RemoveAll(r.configs[0].RemovedDir))
		r.start(0)
		time.Sleep(5 * time.Second)
		got, err := audit.Call(r.node(0), groupOf(1), &numbered{writer: 1})
		knownbug.ExpectUnsized(t, err != nil, "it reads %d commands of 10", got.number)
	})
}

func TestALoneNodeDoesNotWaitForOneThatHasNeverRun(t *testing.T) {
	virtual.Run(t, func(t *testing.T) {
		r := newRig(t)
		r.configs[0].SnapshotAfterBytes = 1 // so that its roster lists the other from the start
		r.foundAlone().admit(1)
		time.Sleep(16 * time.Minute)
		r.reboot(0)
		r.start(0)
		r.count(1, 1)
	})
}

func TestAClusterGrowsBesideAFolderThatWasNeverUsed(t *testing.T) {
	virtual.Run(t, func(t *testing.T) {
		r := newRig(t).foundAlone()
		for i := 1; i < 3; i++ {
			r.configs[i].Peers = append(slices.Clone(r.configs[i].Peers), roster.Node{ID: 9, Addr: "127.0.0.1:9"})
			r.start(i)
			r.admit(i)
		}
		r.awaitWhole()
	})
}

// besideASecondNode returns a cluster of two, whose second node has copied everything and then died.
func besideASecondNode(t *testing.T) *rig {
	r := newRig(t).foundAlone()
	r.configs[1].Peers = r.configs[1].Peers[:2]
	r.start(1)
	r.admit(1)
	r.await("a second node in service", r.node(1).Ready)
	time.Sleep(5 * time.Second)
	if r.statusOn(0).FullyReplicated {
		t.Error("two nodes are called fully replicated")
	}
	r.kill(1)
	return r
}

func TestASecondNodeGetsNoVoteAndCanBeRetired(t *testing.T) {
	virtual.Run(t, func(t *testing.T) {
		r := besideASecondNode(t)
		r.count(1, 3)
		if _, err := roster.DrainAdded.Call(r.node(0), fsm.Roster, &roster.Change{Ticket: fsm.Ticket(0).Next(time.Now().UnixMilli()), Request: roster.Node{ID: 1}}); err == nil {
			t.Error("the only voter is drained")
		}
		_, err := roster.DrainAdded.Call(r.node(0), fsm.Roster, &roster.Change{Ticket: fsm.Ticket(0).Next(time.Now().UnixMilli()), Request: roster.Node{ID: 2}})
		must(t, err)
		r.await("the drain", func() bool { return r.viewOf(0, 1).Replicas == 0 })
		_, err = roster.RemoveAdded.Call(r.node(0), fsm.Roster, &roster.Change{Ticket: fsm.Ticket(0).Next(time.Now().UnixMilli()), Request: roster.Node{ID: 2}})
		must(t, err)
		r.await("a whole cluster of one", func() bool { return r.statusOn(0).FullyReplicated })
		r.reboot(0)
		r.start(0)
		r.count(1, 4)
	})
}

// The second node might know of a third.
func TestALoneVoterThatRebootsWithoutItsSecondNodeAsksForAVouch(t *testing.T) {
	virtual.Run(t, func(t *testing.T) {
		r := besideASecondNode(t)
		r.reboot(0)
		r.start(0)
		r.await("a request for a vouch", func() bool { return r.viewOf(0, 0).NeedsVouch })
		must(t, r.node(0).Vouch())
		r.count(1, 1)
	})
}

func TestAnEmptyNodeListsTheNodesThatItCouldCopyFrom(t *testing.T) {
	virtual.Run(t, func(t *testing.T) {
		r, _ := grownFromOne(t)
		for i := range 3 {
			r.kill(i)
		}
		must(t, os.RemoveAll(r.configs[0].DataDir))
		if r.start(0); len(r.statusOn(0).Nodes) != 3 {
			t.Errorf("its status has %+v", r.statusOn(0).Nodes)
		}
	})
}

func TestALoneVoterThatIsBehindItsSecondNodeTakesNoVouch(t *testing.T) {
	virtual.Run(t, func(t *testing.T) {
		r, oldDisk := besideASecondNode(t), filepath.Join(t.TempDir(), "copy")
		r.kill(0)
		must(t, os.CopyFS(oldDisk, os.DirFS(r.configs[0].DataDir)))
		r.start(0)
		r.start(1)
		r.count(1, 10)
		time.Sleep(3 * time.Second)
		r.kill(0)
		r.configs[0].DataDir = oldDisk
		r.start(0)
		for range 50 {
			if time.Sleep(200 * time.Millisecond); r.viewOf(0, 0).NeedsVouch {
				t.Fatal("the status asks for a vouch")
			}
		}
		r.node(0).ConfirmMove()
		if r.node(0).Vouch() == nil {
			t.Error("the vouch is taken")
		}
	})
}
