package replica

import (
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Surroundings are what a disk remembers of the world outside its cluster, for the day on which it is in doubt.
type Surroundings struct {
	// Followed says that a continuous backup has lately followed the cluster, and so may know of writes that the disk lacks.
	Followed bool
	// Moved says that the disk is a copy, and that no majority knows yet. The original's restart marker still
	// clears that, so a vouch for the copy would let both take part in turn.
	Moved bool
	// BackedUp is nil unless the disk is one of a majority that lacks entries of that backup. It then has
	// each group's last entry there, so that a restart without the follower finds the same.
	BackedUp map[fsm.Group]uint64
}

func (s *Surroundings) equal(other *Surroundings) bool {
	return s.Followed == other.Followed && s.Moved == other.Moved && maps.Equal(s.BackedUp, other.BackedUp)
}

func (h *Host) keepsSurroundings() bool { return h.config.Level.Follows(model.KeptSurroundings) }

func (h *Host) tickSurroundings() {
	inDoubt := func(g *group) bool { return g.replica != nil && g.replica.trust() == Recovering }
	// The majority that has cleared a replica has heard of this incarnation.
	next := Surroundings{Followed: h.awake < h.backupExpectedUntil}
	if slices.ContainsFunc(h.groups, inDoubt) {
		next.Moved, next.BackedUp = h.surroundings.Moved, h.backedUpToKeep()
	}
	h.setSurroundings(next)
}

func (h *Host) backedUpToKeep() map[fsm.Group]uint64 {
	if len(h.groupsBehindBackup()) == 0 || !h.config.Level.Follows(model.BackedUpPositionsAreKept) {
		return h.surroundings.BackedUp
	}
	kept := map[fsm.Group]uint64{}
	for _, g := range h.groups {
		if g.replica != nil {
			kept[g.name] = g.replica.recovery.backedUp
		}
	}
	return kept
}

// recallBackedUp ends the start of a Host.
func (h *Host) recallBackedUp() {
	for _, g := range h.groups {
		if r := g.replica; r != nil && r.trust() == Recovering {
			r.recovery.backedUp = h.surroundings.BackedUp[g.name]
		}
	}
}

func (h *Host) setSurroundings(next Surroundings) {
	if !next.equal(&h.surroundings) {
		h.surroundings = next
		h.publishSurroundings()
		h.syncSoon()
	}
}

func (h *Host) publishSurroundings() {
	if h.keepsSurroundings() {
		h.env.RestartMarker.SetSurroundings(h.surroundings)
	}
}

// syncSoon makes a write to the Log, which an idle node may not have for minutes.
func (h *Host) syncSoon() {
	if i := slices.IndexFunc(h.groups, func(g *group) bool { return g.replica != nil && g.replica.trust() != Empty }); i >= 0 {
		h.groups[i].replica.save(Record{})
	}
}

// ConfirmMove is the operator's word that the disk which this one was copied from will never run again.
func (h *Host) ConfirmMove() {
	next := h.surroundings
	next.Moved = false
	h.setSurroundings(next)
}
