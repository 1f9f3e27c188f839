package count

import "github.com/lanternhold/lanternhold/internal/core/model"

// After a restore a tracker id may hold totals that only the lost cluster has counted.

// StandsSince reports whether t is of the chain, and nothing has moved the mark after a time.
func (c Chain) StandsSince(atMs int64, t *model.TrackerID) bool {
	return c.knows(t) && c.roseAtMs <= atMs
}

// Lacks reports whether the totals of t, which is of the chain, pass the mark.
func (c Chain) Lacks(t *model.TrackerID) bool { return !c.mark.covers(totalsOf(t)) }

// LacksDownload reports whether a takes its line past the mark in downloaded bytes.
func (c Chain) LacksDownload(a *model.Announce) bool {
	x := newReport(a, 0)
	return c.knows(&a.TrackerID) && extend(&a.TrackerID, &x, IsTransmission(&a.PeerID)).TotalDown > c.mark.down
}
