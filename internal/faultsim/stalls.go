package faultsim

import (
	"math/rand/v2"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
)

// RunStalling is Run with syncs that take many seconds, and with nodes that move between machines.
func RunStalling(seed uint64, options Options) (counts map[string]uint64, err error) {
	random := rand.New(rand.NewPCG(seed, 5))
	return runShape(random, drawShape(random, levelSwitch{}), options, stallFaults...)
}

// RunCombined has the faults of all the other runs together: stalls, moves, splits, zones and five replicas.
func RunCombined(seed uint64, options Options) (counts map[string]uint64, err error) {
	random := rand.New(rand.NewPCG(seed, 6))
	drawn := drawShape(random, levelSwitch{})
	drawn.addZones(random)
	drawn.addSplits(random)
	return runShape(random, drawn, options, stallFaults...)
}

var stallFaults = []fault{stallDisk, stallDisk, forgetBesideAStall, moveAndReturn}

// stallDisk outlasts elections and timeouts. The node may be killed before its write ends.
func stallDisk(t *task, n *node) {
	n.syncDelay = t.between(2*time.Second, 2*outageMax)
	t.note("stalled_disks", n.id, n.syncDelay)
	t.outage()
	n.syncDelay = 0
	if t.chance(50) {
		pick(t.world, []fault{crash, powerLoss, fillDisk})(t, n)
	}
}

func forgetBesideAStall(t *task, _ *node) { t.forgetUnsyncedCommit(t.chance(70)) }

// forgetUnsyncedCommit has A acknowledge a stalled leader's entries, and forget them. B answers A, and only then gets
// the entries, which commits them. The leader is killed before its own write, and tells A of a log that lacks them.
func (t *task) forgetUnsyncedCommit(full bool) {
	voters, _ := t.cast()
	if len(voters) != roster.VotersMin || voters[0].diskFull {
		return
	}
	leader, a, b := voters[0], voters[1], voters[2]
	copied := a.disk.synced()
	leader.syncDelay = outageMax
	t.sever(true, leader, b)
	t.sleep(t.between(100*time.Millisecond, 300*time.Millisecond))
	t.sever(true, leader, a)
	t.forget("unsynced_commits_forgotten", a, copied)
	t.sleep(t.between(100*time.Millisecond, 300*time.Millisecond))
	t.sever(true, a, b)
	t.sever(false, leader, b)
	t.sleep(t.between(150*time.Millisecond, 300*time.Millisecond))
	t.cutOff(b, true, true)
	t.sever(false, leader, a)
	leader.syncDelay = 0
	for _, leader.diskFull = range []bool{full, false} {
		leader.halt()
		leader.start()
		t.sleep(t.between(2*time.Second, 4*time.Second))
	}
	t.healNetwork()
}
