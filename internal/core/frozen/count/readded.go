package count

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A torrent that Transmission removes and adds again has the old key, a new peer id and no tracker id. Its started does not
// wait for the old id's stopped, so either may arrive first. A client that echoes the reply to that start under the same peer
// id has drawn it after every id that was heard before. So what it has moved since comes on top of all that those report.

// newcomer is a peer id that has joined a chain with a start and no tracker id.
type newcomer struct {
	// former is the key of the peer id before it, if the client draws one for each run.
	key, former uint32
	// base is what earlier peer ids have reported.
	base amounts
	atMs int64 // of that start, or zero
	// overtook says that the stopped of the peer id before it has come since.
	overtook bool
}

// noteNewcomer takes the first announce of a peer id.
func (c *Chain) noteNewcomer(x *report, a *model.Announce) {
	deaf := c.rerun && c.echoedAtMs == 0
	if IsTransmission(&a.PeerID) && len(c.heads) > 0 && !deaf && x.startsTier() && !c.knows(&a.TrackerID) && !a.OldPasskey {
		c.newcomers = [...]newcomer{{key: x.key, former: c.runKey, base: c.mark, atMs: x.nowMs}, c.newcomers[0]}
	}
}

// follows reports whether n has come after the peer id of a key.
func (n *newcomer) follows(key uint32, drawsIDs bool) bool {
	return n.atMs != 0 && key != n.key && (key == n.former || !drawsIDs)
}

// Overtook reports whether a is of the peer id before the newcomer's, and was sent before that one's start was answered.
func (c Chain) Overtook(a *model.Announce) bool {
	n := &c.newcomers[0]
	return c.knows(&a.TrackerID) && a.TrackerID.AtMs < n.atMs && n.follows(newReport(a, 0).key, drawsIDs(&a.PeerID))
}

// noteFormer comes after p has been counted, and has moved the heads. If it is the stopped that the newcomer's
// starts have overtaken, it puts their heads back, as though they had come after it.
func (c *Chain) noteFormer(p *passage) {
	n := &c.newcomers[0]
	if !n.follows(p.key, p.drawsIDs) || n.base != p.before.mark {
		return
	}
	if n.base = c.mark; p.event != model.EventStopped {
		return
	}
	var starts []head
	for _, h := range p.before.heads {
		if h.started && h.echoedAtMs == 0 && h.atMs >= n.atMs && h.pauses == 0 {
			h.totals, h.withheld, h.lagging = h.totals.higher(n.base), amounts{}, false
			starts = append(starts, h)
		}
	}
	others := slices.DeleteFunc(slices.Clone(c.heads), func(h head) bool {
		return slices.ContainsFunc(starts, func(start head) bool { return start.url == h.url })
	})
	if n.overtook = true; len(starts) > 0 {
		c.heads, c.startedAtMs = slices.Concat(starts, others[:min(len(others), headsMax-len(starts))]), p.nowMs
	}
}

// placeAfterNewcomer returns the totals of p's line, and lifts those and its place if p echoes the reply to a
// newcomer's start. After a recheck it has the next peer id already. An announce of the id before counts no more than its line or the counter shows.
func (c *Chain) placeAfterNewcomer(p *passage, at *placement, line amounts) amounts {
	if c.newcomers[0].follows(p.key, p.drawsIDs) {
		at.totals = at.totals.lower(c.mark.plus(p.found)).higher(line) // the heads that it seems to follow may be the newcomer's
	}
	t := p.echoed
	for _, n := range c.newcomers {
		if t == nil || t.AtMs != n.atMs || t.Stopped || p.key != n.key && (!n.overtook || n.follows(p.key, p.drawsIDs)) {
			continue
		}
		line = line.higher(n.base.plus(p.over(countersOf(t))))
		at.totals = at.totals.higher(line)
	}
	return line
}
