package faultsim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
)

// RunReplacing is RunOutliving where a dead voter is replaced, its shard splits, or it is dead for a disk that hangs.
func RunReplacing(seed uint64, options Options) (counts map[string]uint64, err error) {
	random := rand.New(rand.NewPCG(seed, 10))
	drawn := drawShape(random, levelSwitch{})
	drawn.nodes, drawn.deadAfter = roster.VotersMin+random.IntN(2), time.Duration(2+random.IntN(3))*time.Second
	extra := []fault{replaceTheDead, replaceTheDead, replaceTheDead, outliveAHungDisk, outlive}
	if random.IntN(3) == 0 {
		drawn.addSplits(random)
		extra = append(extra, splitBesideTheDead, splitBesideTheDead, splitBesideTheDead)
	}
	return runShape(random, drawn, options, slices.Concat(extra, extra, stallFaults)...)
}

// replaceTheDead strikes around the swap in which a spare, or the dead node's empty disk, takes a suspended vote.
func replaceTheDead(t *task, dead *node) {
	t.strikeBeside(dead, t.takeAway, func(bringBack func()) {
		if len(t.members()) == roster.VotersMin {
			t.awaitCount("voters_suspended", t.deadAfter+2*time.Second)
			if t.chance(70) {
				t.spawn(func(t *task) { addNode(t, dead) })
			} else if bringBack(); t.harm(dead) {
				dead.kill()
				dead.disk = newDisk()
				dead.start()
			}
		}
		t.awaitCount(pick(t.world, []string{"learners_promoted", "swaps_ended"}), t.deadAfter+4*time.Second)
	})
}

func splitBesideTheDead(t *task, dead *node) {
	t.strikeBeside(dead, t.takeAway, func(func()) {
		t.awaitCount("voters_suspended", t.deadAfter+2*time.Second)
		t.spawn((*task).askForSplit)
		t.awaitCount("splits_applied", 3*time.Second)
	})
}

// outliveAHungDisk lets the write end at any time after the node has begun to answer from memory.
func outliveAHungDisk(t *task, dead *node) {
	hangs := max(t.deadAfter, 4*time.Second) + time.Second
	hang := func([]*node) func() {
		t.note("hung_disks", dead.id)
		dead.syncDelay = hangs + t.between(0, 4*time.Second)
		return func() { dead.syncDelay = 0 }
	}
	t.strikeBeside(dead, hang, func(func()) { t.sleep(hangs) })
}

// strikeBeside takes a node away, and harms a survivor within moments of something. The survivor may first go on apart from another.
func (t *task) strikeBeside(dead *node, takeAway func([]*node) func(), await func(bringBack func())) {
	if t.outliving {
		return
	}
	t.outliving = true
	defer func() { t.outliving = false }()
	survivors := t.except(dead)
	victim := pick(t.world, survivors)
	copied, bringBack := victim.disk.synced(), takeAway([]*node{dead})
	await(bringBack)
	t.sleep(t.between(0, pick(t.world, []time.Duration{0, 3 * time.Millisecond, 100 * time.Millisecond})))
	if t.chance(50) {
		copied = victim.disk.synced()
	}
	if other := pick(t.world, survivors); other != victim && t.chance(70) {
		t.cutOff(other, true, true)
		if t.chance(50) {
			bringBack()
		}
		t.sleep(t.between(0, 3*time.Second))
		t.cutOff(pick(t.world, t.except(victim, other)), true, true)
		t.sever(false, victim, other)
	}
	forget := func(t *task, n *node) { t.forget("disks_rolled_back_beside_the_dead", n, copied) }
	pick(t.world, []fault{forget, forget, forget, forget, powerLoss, powerLossOfAll, wipe, destroy})(t, victim)
	t.sleep(t.between(2*time.Second, 5*time.Second))
	bringBack()
	t.healNetwork()
}
