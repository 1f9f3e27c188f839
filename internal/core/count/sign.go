package count

import "github.com/lanternhold/lanternhold/internal/core/model"

// This file has the other use of a tracker id: as one more sign for the counter, which then counts alone.

// heedTrackerID tells the counter what a's id proves about x.
func (r *Record) heedTrackerID(x *report, a *model.Announce) {
	c, t := &r.counter, &a.TrackerID
	switch {
	case !r.chain.knows(t):
	case t.AtMs > r.chain.echoedAtMs && t.AtMs >= c.changedAtMs:
		// It is neither a copy nor a straggler.
		x.seen, x.seenWithKey = x.seen && x.amounts == c.marks && !c.is(armed), false
		c.floor, c.ended, c.cutOff = c.marks, span{}, span{}
		c.flags &^= disordered
		if countersOf(t) == c.marks && !beginsAgain(t, x, IsTransmission(&a.PeerID)) {
			c.disarm()
		} else if countersOf(t) == (amounts{}) && c.is(armed) && x.amounts != (amounts{}) && r.split == nil {
			c.open(x)
		}
	case t.AtMs < r.chain.echoedAtMs && t.AtMs < max(c.armedAtMs, c.cutOff.untilMs, c.ended.untilMs)-x.graceMs:
		x.seen, x.seenWithKey = true, true // it is of an earlier run
	}
}

// sign returns the id for the reply to x.
func (r *Record) sign(x *report, a *model.Announce) model.TrackerID {
	c := &r.chain
	if a.Seq != 0 {
		return model.TrackerID{}
	}
	if c.name == 0 {
		c.name = nameOf(a, x.nowMs)
	}
	if c.knows(&a.TrackerID) {
		c.echoedAtMs = max(c.echoedAtMs, a.TrackerID.AtMs)
	}
	return model.TrackerID{Chain: c.name, AtMs: x.nowMs, Uploaded: x.up, Downloaded: x.down, Left: x.left, Stopped: x.event == model.EventStopped}
}
