package directory

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Lineage is what a cluster shares with all that are restored from its backups, and with no other: the time at which it got
// its first member. It stays zero if that was below feature level 7, since the backups of that time must still count as its own.
type Lineage int64

// NoLineageYet is that of a cluster without members, whose streams have had nothing to tell.
const NoLineageYet Lineage = -1

// Code implements codec.Value.
func (l *Lineage) Code(c *codec.Coder) { codec.Int(c, l) }

// Continues reports whether what was read from a cluster of an earlier lineage is part of this one's past.
func (l Lineage) Continues(earlier Lineage) bool { return earlier == l || earlier == NoLineageYet }

// Lineage returns the local copy's.
func (d *Directory) Lineage() Lineage {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if d.awaitsLineage() {
		return NoLineageYet
	}
	return d.lineage
}

// SharedUntilMs returns the time up to which this cluster's past is that of an earlier one, or zero if that is not known.
func (d *Directory) SharedUntilMs(epoch uint64) int64 {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if d.parent == 0 || d.parent != epoch {
		return 0
	}
	return d.settings.RestoredToMs
}

func (s *state) awaitsLineage() bool { return s.members.rows == 0 && s.policy.Follows(model.Lineages) }

// beginLineage follows a command that came while the directory awaited one.
func (s *state) beginLineage(at fsm.Stamp) {
	if !s.awaitsLineage() {
		s.lineage = Lineage(at.AtMs)
	}
}
