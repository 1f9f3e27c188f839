package faultsim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
)

// RunOutliving is Run with three replicas, and with nodes that stay away until they count as dead while the others fail too.
// Nothing can replace such a node, since there are only three, or its whole zone is away.
func RunOutliving(seed uint64, options Options) (counts map[string]uint64, err error) {
	random := rand.New(rand.NewPCG(seed, 8))
	drawn := drawShape(random, levelSwitch{})
	drawn.nodes, drawn.deadAfter = roster.VotersMin, time.Duration(2+random.IntN(3))*time.Second
	switch random.IntN(6) {
	case 0:
		drawn.nodes, drawn.zones, drawn.replicas, drawn.upgrades = roster.VotersMax, 3, roster.VotersMin, levelSwitch{}
	case 1:
		drawn.addSplits(random)
	}
	return runShape(random, drawn, options, slices.Concat(slices.Repeat([]fault{outlive}, 8), stallFaults)...)
}

// outlive takes a node and its zone away, and strikes a survivor around the suspension of the votes, or around their return.
func outlive(t *task, dead *node) {
	if t.outliving {
		return
	}
	t.outliving = true
	defer func() { t.outliving = false }()
	away := []*node{dead}
	if t.zones > 0 {
		away, _ = t.splitZone(dead)
	}
	survivors := t.except(away...)
	victim := pick(t.world, survivors)
	early, bringBack := victim.disk.synced(), t.takeAway(away)
	t.awaitCount("voters_suspended", t.deadAfter+2*time.Second)
	if t.chance(70) {
		t.outage()
	}
	if t.chance(30) {
		early = victim.disk.synced()
		t.sleep(t.between(0, time.Second))
	}
	switch t.random.IntN(4) {
	case 0:
		t.meetTheDeadAlone(victim, away, bringBack)
	case 1:
		if t.chance(50) {
			t.sever(true, pick(t.world, survivors), away...)
		}
		bringBack()
		t.awaitCount("voters_reinstated", time.Second)
		t.sleep(t.between(0, pick(t.world, []time.Duration{0, 3 * time.Millisecond, 300 * time.Millisecond})))
		if t.chance(60) {
			t.cutOff(pick(t.world, t.except(victim)), true, true)
			t.sleep(t.between(0, 500*time.Millisecond))
			t.sever(true, victim, away...)
			t.sever(false, victim, survivors...)
		}
	}
	forget := func(t *task, n *node) { t.forget("disks_rolled_back_beside_the_dead", n, early) }
	t.spawn(func(t *task) {
		t.sleep(t.between(0, outageMax))
		bringBack()
	})
	pick(t.world, []fault{forget, forget, forget, powerLoss, powerLossOfAll, wipe, wipe, destroy, damageFile, fillDisk, moveAndReturn})(t, victim)
	t.sleep(t.between(3*time.Second, 5*time.Second))
	bringBack()
	t.healNetwork()
}

// meetTheDeadAlone lets one survivor meet the nodes that were away while the others are cut off, and then only those others.
func (t *task) meetTheDeadAlone(survivor *node, away []*node, bringBack func()) {
	others := t.except(append([]*node{survivor}, away...)...)
	bringBack()
	for _, n := range others {
		t.cutOff(n, true, true)
	}
	t.sleep(t.between(2*time.Second, 4*time.Second))
	for _, n := range away {
		t.cutOff(n, true, true)
	}
	t.sever(false, survivor, others...)
}

// takeAway returns what brings the nodes back.
func (t *task) takeAway(nodes []*node) (bringBack func()) {
	how, thaws := t.random.IntN(4), []func(){}
	for _, n := range nodes {
		t.note("long_absences", n.id, how)
		switch how {
		case 0:
			n.kill()
		case 1:
			n.cutPower()
		case 2:
			t.cutOff(n, true, true)
			thaws = append(thaws, func() { t.cutOff(n, false, false) })
		default:
			thaws = append(thaws, n.freeze())
		}
		thaws = append(thaws, n.start)
	}
	return func() {
		for _, thaw := range thaws {
			thaw()
		}
		thaws = nil
	}
}

// awaitCount returns within two milliseconds of an event on any node, or at a limit.
func (t *task) awaitCount(event string, limit time.Duration) {
	total := func() uint64 {
		sum := t.counts[event]
		for _, n := range t.nodes {
			if n.process != nil {
				sum += n.process.host.Count(event)
			}
		}
		return sum
	}
	for before, end := total(), t.now+limit; total() == before && t.now < end; {
		t.sleep(t.between(0, 2*time.Millisecond))
	}
}

// writeOffWhereAsked writes a node off on each other one whose own status asks for that.
func (t *task) writeOffWhereAsked(lost *node) {
	for _, n := range t.members() {
		p := n.process
		if slices.ContainsFunc(p.host.Status().Nodes, func(s replica.NodeStatus) bool { return s.ID == n.id && s.NeedsWriteOff == lost.id }) {
			t.note("write_offs_needed", n.id, lost.id)
			p.enqueue(func() { _ = p.host.WriteOff(lost.id) }) // If it is refused, nothing waits any more.
		}
	}
}
