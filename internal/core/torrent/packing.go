package torrent

// Most swarms are a few small arrays, and marking half a million of those is what makes a
// garbage collection long. So the arrays are moved into large slabs, in rounds that take a
// share of each tick. A round moves all of them, which frees the slabs of the round before.
// An array that grows leaves its slab until the next round. None of this shows in the state.

const (
	// These are chosen. A slab wastes at most a sixteenth, and a tick moves about a megabyte.
	slabItems, packedItemsMax = 4096, 256
	packedSwarmsMax           = 1024
	// A round begins once one swarm in so many has made a new array.
	looseOneIn = 4
)

type packing struct {
	peers []peer
	words []int32
	// loose counts the arrays of records that were replaced since the last round began.
	loose int
	// left is how many swarms, from the front of the sweep queue, the round has yet to move.
	left int
}

// moveTo returns a copy of items in a slab, with the same spare room.
func moveTo[T any](slab *[]T, items []T) []T {
	capacity := cap(items)
	if capacity == 0 || capacity > packedItemsMax {
		return items
	}
	if capacity > len(*slab) {
		*slab = make([]T, slabItems)
	}
	moved := (*slab)[:len(items):capacity]
	*slab = (*slab)[capacity:]
	copy(moved, items)
	return moved
}

func (k *packing) move(sw *swarm) {
	sw.peers, sw.index = moveTo(&k.peers, sw.peers), moveTo(&k.words, sw.index)
	for r := range sw.lists {
		sw.lists[r] = moveTo(&k.words, sw.lists[r])
	}
}

// pack does one tick's share of a round.
func (s *Shard) pack() {
	k, swarms := &s.packing, len(s.sweepQueue)
	if k.left == 0 && swarms >= packedSwarmsMax && k.loose > swarms/looseOneIn {
		*k = packing{left: swarms}
	}
	k.left = min(k.left, swarms)
	for end := max(0, k.left-packedSwarmsMax); k.left > end; k.left-- {
		k.move(s.sweepQueue[k.left-1])
	}
}

// leaveQueue comes when a swarm leaves the front of the sweep queue, where a round would miss it.
func (k *packing) leaveQueue(sw *swarm) {
	if k.left > 0 {
		k.left--
		k.move(sw)
	}
}
