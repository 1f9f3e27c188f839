package count

import "github.com/lanternhold/lanternhold/internal/core/model"

// Transmission's downloaded rises by each piece that it finishes, and its left falls by the same. So left and
// the total download add up to the same in all runs, but for unfinished pieces and what a recheck finds.

// unfinishedMax is chosen. With more unfinished pieces than that, left decides nothing.
const unfinishedMax = 8

// noteWanted takes an announce that has become a head. Only the start of a run can show that a recheck has found damage.
func (c *Chain) noteWanted(p *passage, h *head) {
	if !h.started || c.startedAtMs == p.nowMs {
		c.wanted = max(c.wanted, model.Add(p.left, h.totals.down))
	}
}

// placeByLeft takes back a place that p's left refutes, if p adds up as the first report of a tier that has missed all pauses.
func (c *Chain) placeByLeft(p *passage, at *placement) {
	if !at.known || !p.mayCarry() || !p.echoes() || at.totals.down <= c.mark.down || !p.covers(c.paused.mark) {
		return
	}
	if own := c.headOfURL(p.url); own >= 0 && !c.heads[own].debut || p.echoed != nil && (own < 0 || p.echoed.AtMs != c.heads[own].atMs) {
		return
	}
	slack, excess := unfinishedMax*p.pieceLength, p.wanted()-c.wanted
	if at.totals.down-p.down > 2*slack && max(excess, -excess) <= slack {
		at.totals, at.missed, at.late, at.tookOver, at.supersedes = p.amounts, true, true, false, -1
	}
}
