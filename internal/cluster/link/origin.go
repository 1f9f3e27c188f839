package link

import (
	"cmp"
	"fmt"
)

// Origin says where a store's history began. Stores of different origins never link. A part that is
// zero is not known yet, and is taken for good from the first peer that knows it.
type Origin struct {
	// Founding is a digest of the founders, and of the backup that they were restored from.
	Founding uint64
	// Restore is drawn at random by the first founder of a restored cluster, so it tells one
	// restore of a backup from the next. It is exchanged from feature level 3 on.
	Restore uint64
}

// Origin returns this node's, as far as it is known.
func (m *Mesh) Origin() Origin { return *m.origin.Load() }

// matchOrigin refuses a peer of another origin, and otherwise learns what that knows.
func (m *Mesh) matchOrigin(node uint64, theirs Origin) error {
	m.originMu.Lock()
	defer m.originMu.Unlock()
	ours := m.Origin()
	both := Origin{cmp.Or(ours.Founding, theirs.Founding), cmp.Or(ours.Restore, theirs.Restore)}
	switch {
	case theirs.Founding != 0 && theirs.Founding != both.Founding:
		return fmt.Errorf("node %d was founded with other nodes, or from another backup, than this node", node)
	case theirs.Restore != 0 && theirs.Restore != both.Restore:
		return fmt.Errorf("node %d belongs to another restore of the backup than this node", node)
	case both != ours:
		m.config.Learned(both)
		m.origin.Store(&both)
	}
	return nil
}
