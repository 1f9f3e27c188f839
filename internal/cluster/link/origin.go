package link

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// Origin says where a store's history began. Stores of different origins never link. What a store
// does not know yet is taken for good from the first peer that knows it.
type Origin struct {
	// Founding is a digest of the founders, and of the backup that they were restored from.
	Founding uint64
	// Draws holds, by node, a number that each founder of a restored cluster drew at random. So a store that
	// is left from one restore of a backup conflicts with every founder of the next. It is never changed in place.
	// The number that the cluster has agreed on is kept with them, under agreedDraw.
	Draws map[uint64]uint32
}

// agreedDraw is no node's id, and sorts before them all.
const agreedDraw = 0

// Settled reports whether Restore is final.
func (o Origin) Settled() bool {
	return o.Draws[agreedDraw] != 0 || o.Founding != 0 && len(o.Draws) == 0
}

// Restore names the restore by the agreed draw, and until there is one by that of the first
// founder that is known. It is zero in a cluster that was founded.
func (o Origin) Restore() uint64 {
	if len(o.Draws) == 0 {
		return 0
	}
	return uint64(o.Draws[slices.Min(slices.Collect(maps.Keys(o.Draws)))])
}

// Origin returns this node's, as far as it is known.
func (m *Mesh) Origin() Origin { return *m.origin.Load() }

// Settle records the draw that the cluster has agreed on. Every peer that links later learns it.
func (m *Mesh) Settle(draw uint32) error {
	return m.matchOrigin(agreedDraw, Origin{Draws: map[uint64]uint32{agreedDraw: draw}})
}

// matchOrigin refuses a peer of another origin, and otherwise learns what that knows.
func (m *Mesh) matchOrigin(node uint64, theirs Origin) error {
	m.originMu.Lock()
	defer m.originMu.Unlock()
	ours := m.Origin()
	both := Origin{cmp.Or(ours.Founding, theirs.Founding), map[uint64]uint32{}}
	if theirs.Founding != 0 && theirs.Founding != both.Founding {
		return fmt.Errorf("node %d was founded with other nodes, or from another backup, than this node", node)
	}
	maps.Copy(both.Draws, ours.Draws)
	for founder, draw := range theirs.Draws {
		if known, met := ours.Draws[founder]; met && known != draw {
			return fmt.Errorf("node %d belongs to another restore of the backup than this node", node)
		}
		both.Draws[founder] = draw
	}
	if both.Founding != ours.Founding || len(both.Draws) > len(ours.Draws) {
		m.config.Learned(both)
		m.origin.Store(&both)
	}
	return nil
}
