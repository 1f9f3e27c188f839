package replica

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Surroundings are what a disk remembers of the world outside its cluster, for the day on which it is in doubt.
type Surroundings struct {
	// Followed says that a continuous backup has lately followed the cluster, and so may know of writes that the disk lacks.
	Followed bool
	// Moved says that the disk is a copy, and that no majority knows yet. The original's restart marker still
	// clears that, so a vouch for the copy would let both take part in turn.
	Moved bool
}

func (h *Host) keepsSurroundings() bool { return h.config.Level.Follows(model.KeptSurroundings) }

func (h *Host) tickSurroundings() {
	inDoubt := func(g *group) bool { return g.replica != nil && g.replica.trust() == Recovering }
	// The majority that has cleared a replica has heard of this incarnation.
	h.setSurroundings(Surroundings{Followed: h.awake < h.backupExpectedUntil, Moved: h.surroundings.Moved && slices.ContainsFunc(h.groups, inDoubt)})
}

func (h *Host) setSurroundings(next Surroundings) {
	if next != h.surroundings {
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
func (h *Host) ConfirmMove() { h.setSurroundings(Surroundings{Followed: h.surroundings.Followed}) }
