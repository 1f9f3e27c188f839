package faultsim

import (
	"bytes"
	"time"
)

// move stops a node, and gives a copy of its disk to another machine. It returns what puts the node back on the first one.
func (n *node) move() (moveBack func()) {
	n.world.note("moves", n.id)
	n.kill()
	left, marker, place := n.disk, bytes.Clone(n.restartMarker.record), n.place
	n.place.Machine += "'s successor"
	n.cutPower()
	return func() {
		n.world.note("moves_back", n.id)
		n.cutPower()
		n.disk, n.restartMarker.record, n.place = left, marker, place
	}
}

// moveAndReturn is rollBackUnseen with a restart marker that fits the old disk.
func moveAndReturn(t *task, n *node) {
	others := t.except(n)
	t.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	lagging, knowing := others[:len(others)/2], others[len(others)/2:]
	if !t.upgraded() || t.harmed != nil || !t.harm(n) { // Nobody may vouch for the copy.
		return
	}
	t.repeatable = false
	t.unfinished++
	moveBack := n.move()
	n.start()
	t.sleep(t.between(time.Second, 4*time.Second))
	for _, other := range lagging {
		pick(t.world, []func(){other.kill, other.kill, other.cutPower})()
	}
	t.sleep(t.between(time.Second, 4*time.Second))
	for _, other := range knowing {
		t.cutOff(other, true, true)
	}
	moveBack()
	t.unfinished, t.harmedAt = t.unfinished-1, t.now
	for _, other := range t.members() {
		other.start()
	}
	t.sleep(t.between(2*time.Second, outageMax))
	t.healNetwork()
}
