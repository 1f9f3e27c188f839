package count

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// This file is about a request of Transmission that arrives after its run has ended, as at a node that was frozen.

const (
	// endedMax is chosen. Past it the oldest run is dropped.
	endedMax = 4
	// queuedMs covers the time from a reply to the next request in that tier's queue.
	queuedMs = 2000
)

// endedRun is a run whose requests may still arrive.
type endedRun struct {
	base amounts // the mark at the pause before it
	left int64   // at its end
	// key is that of its peer id, if the client draws one for each run. It is zero until the run is known to have had it.
	key                     uint32
	startedAtMs, pausedAtMs int64
	// resumed says that the next peer id has been heard to run.
	resumed bool
}

// endRun comes before the pause that p reports is noted. A stopped may be sent under a later peer id, or arrive under an earlier one.
func (c *Chain) endRun(p *passage) {
	run := endedRun{base: c.paused.mark, left: p.left, startedAtMs: c.startedAtMs, pausedAtMs: p.nowMs}
	if p.key == c.runKey && p.echoed != nil && p.echoed.AtMs >= c.startedAtMs {
		run.key = p.key
	}
	c.ended = append(slices.Clone(c.ended[max(0, len(c.ended)-endedMax+1):]), run)
}

// noteRunKey learns the peer id of the run that is going on.
func (c *Chain) noteRunKey(p *passage) {
	if !p.drawsIDs || p.mayCarry() || p.key == c.runKey || c.endedRunOf(p) != nil {
		return
	}
	if last := len(c.ended) - 1; last >= 0 && !c.ended[last].resumed {
		c.ended = slices.Clone(c.ended)
		c.ended[last].key, c.ended[last].resumed = c.runKey, true
	}
	c.runKey = p.key
}

func (c *Chain) forgetEndedRuns(p *passage) {
	for len(c.ended) > 0 && p.nowMs-c.ended[0].pausedAtMs > p.longestWayMs() {
		c.ended = c.ended[1:]
	}
}

// endedRunOf returns the ended run whose peer id p has, or nil.
func (c *Chain) endedRunOf(p *passage) *endedRun {
	for i := range c.ended {
		if p.drawsIDs && c.ended[i].key == p.key {
			return &c.ended[i]
		}
	}
	return nil
}

// placeEndedStart places a start whose peer id is an ended run's, and reports whether it has. own is the position of the head at its URL, or -1.
// Its tier must be as old as that run: it has stopped before it, or it is unknown and the URLs have not changed since.
func (c *Chain) placeEndedStart(p *passage, own int, at *placement) bool {
	run := c.endedRunOf(p)
	switch {
	case run == nil || c.hasOneName(p):
		return false
	case own < 0 && c.changed.atMs < run.startedAtMs:
		at.totals = run.base.plus(p.amounts)
	case own >= 0 && c.heads[own].stopped && c.heads[own].pauses > 0:
		at.totals = run.base.higher(c.heads[own].totals).plus(p.amounts)
	default:
		return false
	}
	at.fresh, at.missed, at.pauses = true, true, 1
	return true
}

// followsSlowStart reports whether own, which has passed for a resume or an added tier, was sent before a pause.
// p was then waiting for its reply. It has just the bytes that another tier has reported, and lacks no less.
func (c *Chain) followsSlowStart(p *passage, own *head) bool {
	if !own.debut || !p.mayCarry() || p.down == 0 || p.nowMs-own.atMs > queuedMs {
		return false
	}
	return slices.ContainsFunc(c.ended, func(run endedRun) bool {
		return run.pausedAtMs <= own.atMs && own.atMs-run.startedAtMs <= p.longestWayMs() &&
			run.base.plus(p.amounts) == c.mark && p.left == c.ended[len(c.ended)-1].left
	})
}

// hasTimedOut reports whether p is a stopped whose retry a backup URL has taken. totals are p's in its own line, whose head is own.
func (c *Chain) hasTimedOut(p *passage, own *head, totals amounts) bool {
	leftBehind := own.superseded && !own.resumed && !own.stopped && !c.branched
	if !leftBehind || p.event != model.EventStopped || p.repeated || p.fellFrom(own.counters) || p.volume() == 0 {
		return false
	}
	if run := c.endedRunOf(p); run != nil && run.resumed {
		return true
	}
	// The retry has more bytes if the client has resumed at once. Its start is then dropped from the queue.
	retry := c.head()
	return own.pauses == 1 && retry.isRunAhead(p) && p.plus(p.amounts).covers(retry.counters) &&
		c.paused.mark.covers(totals) && p.nowMs-c.paused.atMs <= p.longestWayMs()
}
