package faultsim

import (
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

const (
	// nodesMax bounds the nodes that a run ever has. Each zone allows one more.
	nodesMax = 7
	// newsDelay is how long after a loss every report from before it has been replaced.
	newsDelay = stragglerDelayMax + time.Second
)

// loss is the one loss of data that the cluster is built to survive at a time.
type loss struct {
	// harmed is the node, if any, that has lost data and is not yet made whole.
	harmed   *node
	harmedAt time.Duration
	// companions lost their disks together with that node, which zones or five replicas allow.
	companions []*node
	// intact is set if that node has lost nothing, and is only being replaced.
	intact bool
	// repeatable is set if that node may lose its data again. Level 1 does not survive that.
	repeatable bool
	// unfinished counts the faults that have yet to show the damage that they did.
	unfinished int
}

// harm claims the loss for a node. The claim ends when the cluster is whole again.
func (t *task) harm(n *node) bool {
	if n.gone || t.harmed != nil && (t.harmed != n || !t.repeatable || t.retiring != nil) {
		return false
	}
	t.harmedAt, t.intact = t.now, false
	if t.harmed == n {
		t.note("losses_repeated", n.id)
		return true
	}
	t.harmed, t.repeatable = n, t.upgraded()
	t.spawn(func(t *task) {
		for !t.mended() {
			t.sleep(500 * time.Millisecond)
		}
		t.note("losses_mended", n.id)
		t.harmed, t.companions = nil, nil
	})
	return true
}

func (w *world) mended() bool {
	if w.now < w.harmedAt+newsDelay || w.unfinished > 0 || w.retiring != nil || !w.whole() {
		return false
	}
	if w.zones > 0 && slices.ContainsFunc(w.members(), func(n *node) bool { return n.joining }) {
		return false
	}
	return !slices.ContainsFunc(w.members(), func(n *node) bool { return !n.process.scrub() })
}

// whole reports whether every node runs, and finds the cluster fully replicated
// without the nodes that are gone.
func (w *world) whole() bool {
	return !slices.ContainsFunc(w.members(), func(n *node) bool {
		if n.process == nil || n.process.paused || n.diskFull {
			return true
		}
		status := n.process.host.Status()
		w.checkStatus(&status)
		return !status.FullyReplicated || !status.Ready ||
			slices.ContainsFunc(status.Nodes, func(s replica.NodeStatus) bool { return w.nodes[s.ID-1].gone && s.Replicas > 0 })
	})
}

// noteSettled keeps node.settled up to date.
func (t *task) noteSettled() {
	for ; ; t.sleep(time.Second) {
		if unsettled := slices.DeleteFunc(t.members(), func(n *node) bool { return n.settled }); len(unsettled) > 0 && t.whole() {
			for _, n := range unsettled {
				n.settled = true
			}
		}
	}
}

func wipe(t *task, n *node) {
	if !t.harm(n) {
		return
	}
	t.note("disks_wiped", n.id)
	n.kill()
	n.disk = newDisk()
	t.outage()
	n.start()
}

func (w *world) copyDisk(n *node) { n.copies = append(n.copies, n.disk.synced()) }

// restoreCopy stops a node and gives it an earlier copy of its disk.
func (n *node) restoreCopy(copied *disk, reboot bool) {
	n.world.note("disks_rolled_back", n.id, reboot)
	n.kill()
	if reboot {
		n.cutPower()
	}
	n.disk = copied.synced()
}

func rollBack(t *task, n *node) {
	if t.chance(50) {
		t.copyDisk(n)
		t.outage()
	}
	if len(n.copies) > 0 && t.harm(n) {
		n.restoreCopy(pick(t.world, n.copies), t.chance(70))
		t.outage()
		n.start()
	}
}

// rollBackUnseen is the case that no peer can detect: the one node that knows
// what the victim acknowledged is away when the victim comes back without it.
func rollBackUnseen(t *task, n *node) {
	others := slices.DeleteFunc(t.members(), func(other *node) bool { return other == n })
	t.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	lagging, knowing, copied := others[0], others[1], n.disk.synced()
	t.cutOff(lagging, true, true)
	t.sleep(t.between(time.Second, 4*time.Second))
	if t.harm(n) {
		t.note("rollbacks_unseen", n.id, lagging.id, knowing.id)
		n.restoreCopy(copied, t.chance(70))
		if t.chance(50) {
			knowing.cutPower()
			t.after(t.between(0, outageMax), knowing.start)
		} else {
			t.cutOff(knowing, true, true)
		}
		n.start()
	}
	t.cutOff(lagging, false, false)
	t.cutOff(knowing, t.network.cut[link{knowing.id, n.id}], t.network.cut[link{knowing.id, n.id}])
	t.outage()
	t.healNetwork()
}

// failDuringRebuild strikes a node again just as its replicas are being replaced.
func failDuringRebuild(t *task, n *node) {
	wipe(t, n)
	if t.harmed == n && t.awaitEvent(pick(t.world, []string{"learners_added", "snapshots_installed", "learners_promoted"})) != nil {
		t.note("failures_during_rebuilds", n.id)
		pick(t.world, []fault{crash, powerLoss, wipe, wipe, rollBack, destroy})(t, n)
	}
}

// destroy takes a machine away for good. Nobody is asked to rebuild its replicas.
func destroy(t *task, n *node) {
	if t.zones > 0 && len(t.nodes) >= nodesMax+t.zones {
		return
	}
	if len(t.members()) > roster.VotersMin && t.harm(n) {
		t.note("nodes_destroyed", n.id)
		n.cutPower()
		n.gone = true
		if t.zones > 0 {
			t.growZone(n.zone, t.outage) // or its zone may have no room for them
		}
	}
}

// administer sends an operator's command until it is answered.
func (t *task) administer(op *fsm.Op[*roster.StateMachine, roster.Node, roster.Plan], n *node) {
	t.insist(func() error {
		_, err := op.Call(t.anywhere(), fsm.Roster, new(n.entry()))
		return err
	})
}

// addNode adds one to a node's zone.
func addNode(t *task, beside *node) {
	if len(t.nodes) < nodesMax+t.zones {
		t.growZone(beside.zone, func() {})
	}
}

func (t *task) growZone(zone string, beforeAdmission func()) {
	n := t.addNode(zone)
	t.checks.refusal.noteCuts()
	t.note("nodes_added", n.id)
	n.joining = true
	n.start()
	beforeAdmission()
	t.administer(roster.Add, n)
	n.joining = false
}

// replaceNode follows the operator's procedure: add, drain, wait, remove.
func replaceNode(t *task, n *node) {
	intact := t.harmed == nil
	if len(t.nodes) >= nodesMax+t.zones || n.joining || !t.harm(n) {
		return
	}
	t.retiring, t.intact = n, intact
	addNode(t, n)
	t.administer(roster.Drain, n)
	t.note("nodes_drained", n.id)
	for !t.whole() || slices.ContainsFunc(n.process.host.Status().Nodes, func(s replica.NodeStatus) bool {
		return s.ID == n.id && (!s.Draining || s.Replicas > 0)
	}) {
		t.sleep(500 * time.Millisecond)
	}
	t.administer(roster.Remove, n)
	t.note("nodes_removed", n.id)
	n.kill()
	n.gone, t.retiring = true, nil
}
