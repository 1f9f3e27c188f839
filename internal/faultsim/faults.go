package faultsim

import (
	"slices"
	"time"
)

// outageMax is longer than a request's timeout, and than some runs' deadAfter.
const outageMax = 9 * time.Second

// fault does harm, and mostly undoes it after a while. Faults overlap freely.
type fault func(t *task, victim *node)

// faults lists every kind. Each run draws a weight for each, often zero, since
// a mix of everything at once keeps a cluster too sick to reach deep states.
var faults = []fault{
	crash, crash, powerLoss, powerLoss, powerLossOfAll, restartGracefully, pause, pause,
	isolate, isolate, cutOneLink, garbleNetwork, slowDisk, fillDisk, slowApply, sicken, sicken, jumpClock, vouch,
	wipe, rollBack, rollBack, rollBackUnseen, destroy, addNode, replaceNode,
	damageFile, damageFile, damageDuringRebuild, failDuringRebuild, flakyReads, cutStreams,
	ambush, ambush, ambush,
}

// injectFaults returns once the last of them has been undone.
func (t *task) injectFaults(length time.Duration, extra []fault) {
	kinds := faults
	if t.zones > 0 {
		kinds = slices.Concat(faults, zoneFaults)
	}
	mix := []fault{pick(t.world, kinds)}
	for _, f := range kinds {
		for range pick(t.world, []int{0, 0, 1, 3}) {
			mix = append(mix, f)
		}
	}
	if t.splitsUpTo > 0 {
		mix = append(mix, slices.Repeat(splitFaults, 1+len(mix)/8)...)
	}
	mix = append(mix, slices.Repeat(extra, 1+len(mix)/16)...)
	gapMax := t.between(time.Second, 8*time.Second)
	for end := t.now + length; t.now < end; t.sleep(t.between(0, gapMax)) {
		if t.now < t.calmUntil {
			continue
		}
		t.copyDisk(pick(t.world, t.members()))
		f, victim := pick(t.world, mix), t.victim()
		t.faultsUnderWay++
		t.spawn(func(t *task) {
			f(t, victim)
			t.faultsUnderWay--
		})
	}
	t.await(outageMax*4, func() bool { return t.faultsUnderWay == 0 })
}

// victim prefers a leader, whose faults matter most.
func (w *world) victim() *node {
	group, members := pick(w, w.layout.Groups()), w.members()
	if i := slices.IndexFunc(members, func(n *node) bool { return n.process != nil && n.process.host.Leads(group) }); i >= 0 && w.chance(50) {
		return members[i]
	}
	return pick(w, members)
}

func (t *task) outage() {
	t.sleep(t.between(0, pick(t.world, []time.Duration{200 * time.Millisecond, 3 * time.Second, outageMax})))
}

// kill ends a process in mid-write. It also stands for a failed sync, which stops the server.
func (n *node) kill() {
	if p := n.process; p != nil {
		p.tearWrite()
		n.halt()
		n.world.breakConnections(n)
	}
}

// cutPower also loses what was not synced, and the clean-restart marker. Nobody is told.
func (n *node) cutPower() {
	if p := n.process; p != nil {
		p.tearWrite()
	}
	n.halt()
	n.disk, n.restartMarker, n.settled = n.disk.synced(), restartMarker{}, false
}

// awaitWrite times a crash to fall inside a sync, if one comes soon.
func (t *task) awaitWrite(n *node) {
	for i := 0; i < 100 && n.process != nil && len(n.process.writes) == 0; i++ {
		t.sleep(time.Millisecond)
	}
}

func crash(t *task, n *node) {
	t.awaitWrite(n)
	t.note("crashes", n.id)
	n.kill()
	t.outage()
	n.start()
}

func powerLoss(t *task, n *node) {
	t.awaitWrite(n)
	t.note("power_losses", n.id)
	n.cutPower()
	t.outage()
	n.start()
}

func powerLossOfAll(t *task, first *node) {
	t.awaitWrite(first)
	t.note("power_losses_of_all")
	for _, n := range t.members() {
		n.cutPower()
		t.after(t.between(0, 3*time.Second), n.start)
	}
	t.sleep(3 * time.Second)
}

func restartGracefully(t *task, n *node) {
	if p := n.process; p != nil {
		t.note("resignations", n.id)
		p.enqueue(p.host.Resign)
		t.sleep(t.between(0, time.Second))
		crash(t, n)
	}
}

func pause(t *task, n *node) {
	if p := n.process; p != nil {
		t.note("pauses", n.id)
		p.paused = true
		t.outage()
		p.resume()
	}
}

func isolate(t *task, n *node) {
	ways := pick(t.world, [][2]bool{{true, true}, {true, true}, {true, false}, {false, true}})
	t.note("partitions", n.id, ways)
	if ways[0] != ways[1] {
		t.note("one_way_partitions")
	}
	t.cutOff(n, ways[0], ways[1])
	t.outage()
	t.cutOff(n, false, false)
}

func cutOneLink(t *task, n *node) {
	other := pick(t.world, t.members())
	t.note("links_cut", n.id, other.id)
	t.network.cut[link{n.id, other.id}] = true
	if t.chance(50) {
		t.network.cut[link{other.id, n.id}] = true
	}
	t.outage()
	t.healNetwork()
}

func garbleNetwork(t *task, _ *node) {
	net := &t.network
	net.lossPercent, net.duplicatePercent, net.reorderPercent = t.random.IntN(30), t.random.IntN(30), t.random.IntN(50)
	t.note("bad_networks", net.lossPercent, net.duplicatePercent, net.reorderPercent)
	t.sleep(t.between(0, 2*outageMax))
	net.lossPercent, net.duplicatePercent, net.reorderPercent = 0, 0, 0
}

func cutStreams(t *task, _ *node) {
	t.network.streamCutPercent = 30 + t.random.IntN(60)
	t.sleep(t.between(0, 2*outageMax))
	t.network.streamCutPercent = 0
}

func slowDisk(t *task, n *node) {
	n.syncDelay = t.between(20*time.Millisecond, time.Second)
	t.note("slow_disks", n.id, n.syncDelay)
	t.sleep(t.between(0, 2*outageMax))
	n.syncDelay = 0
}

// fillDisk has a node stop writing, and run in memory if it starts meanwhile. It is
// no loss, so it may strike any number of nodes at once.
func fillDisk(t *task, n *node) {
	if n.diskFull {
		return
	}
	t.note("full_disks", n.id)
	n.diskFull = true
	if p := n.process; p != nil {
		p.enqueue(p.host.DiskFull)
	}
	t.outage()
	if t.chance(70) {
		crash(t, n)
		t.sleep(t.between(0, outageMax))
	}
	n.diskFull = false
	if n.process != nil {
		n.kill()
		n.start()
	}
}

func slowApply(t *task, n *node) {
	n.applyDelay = t.between(0, 300*time.Millisecond)
	t.note("slow_machines", n.id, n.applyDelay)
	t.outage()
	n.applyDelay = 0
}

// jumpClock always takes the first node's, since the promises allow one bad clock.
func jumpClock(t *task, _ *node) {
	n := t.nodes[0]
	n.clockOffsetMs = pick(t.world, []int64{1500, 10_000, 3_600_000, 1 << 36}) * pick(t.world, []int64{-1, 1})
	t.note("clock_jumps", n.clockOffsetMs)
	t.outage()
	n.clockOffsetMs = 0
}

// vouch is an operator who speaks the truth, needed or not.
func vouch(t *task, n *node) {
	if p := n.process; p != nil && n != t.harmed {
		t.note("vouches", n.id)
		p.enqueue(func() {
			if p.host.Vouch() != nil {
				t.note("vouches_refused", n.id)
			}
		})
	}
}

// delicate lists the events that open a window of a few milliseconds, which a
// fault at a random time would seldom hit.
var delicate = []string{
	"elections_won", "handovers", "learners_added", "learners_promoted", "swaps_ended", "removed_replicas",
	"voters_removed", "voters_demoted",
	"snapshots_taken", "snapshots_installed", "cleared_by_peers", "floors_set", "old_by_match", "old_by_proof",
}

// awaitEvent returns the node on which one of the events next happens, or nil if none does soon.
func (t *task) awaitEvent(events ...string) (victim *node) {
	before := map[*process]uint64{}
	t.onTurn = func(p *process) {
		count := p.host.Count(events...)
		if last, known := before[p]; known && count > last && victim == nil {
			victim = p.node
		}
		before[p] = count
	}
	for end := t.now + outageMax; victim == nil && t.now < end; {
		t.sleep(t.between(0, 6*time.Millisecond))
	}
	t.onTurn = nil
	return victim
}

// ambush waits for a delicate event on any node, and strikes just after it.
func ambush(t *task, _ *node) {
	events := []string{pick(t.world, delicate), pick(t.world, delicate), pick(t.world, delicate)}
	if victim := t.awaitEvent(events...); victim != nil {
		t.note("ambushes", victim.id, events)
		if t.chance(30) {
			victim = pick(t.world, t.members())
		}
		pick(t.world, []fault{crash, powerLoss, powerLoss, powerLossOfAll, pause, isolate, rollBack, wipe, destroy})(t, victim)
	}
}
