package faultsim

import (
	"errors"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// refusalCheck is promise 5. A node that cannot exchange a frame with any other
// acknowledges nothing, and a running node answers every request in time, once.
type refusalCheck struct {
	world      *world
	aloneSince map[roster.NodeID]time.Duration
}

// call is one client's request.
type call struct {
	process *process
	begunAt time.Duration
	answer  replica.Done
	ended   bool
}

func newRefusalCheck(w *world) refusalCheck {
	return refusalCheck{world: w, aloneSince: map[roster.NodeID]time.Duration{}}
}

// noteCuts is called whenever the network changes.
func (c *refusalCheck) noteCuts() {
	w := c.world
	for _, n := range w.nodes {
		linked := slices.ContainsFunc(w.nodes, func(other *node) bool {
			return other != n && !w.network.cut[link{n.id, other.id}]
		})
		if _, was := c.aloneSince[n.id]; linked {
			delete(c.aloneSince, n.id)
		} else if !was {
			c.aloneSince[n.id] = w.now
		}
	}
}

func (c *refusalCheck) begin(p *process, answer replica.Done) *call {
	begun := &call{process: p, begunAt: c.world.now, answer: answer}
	p.calls = append(p.calls, begun)
	return begun
}

func (c *call) end(reply []byte, err error) {
	p, w := c.process, c.process.world
	since, alone := w.checks.refusal.aloneSince[p.id]
	alone = alone && since < c.begunAt
	switch {
	case c.ended:
		w.fail(refusal, "node %d answers a request twice", p.id)
	case err != nil && !errors.Is(err, fsm.ErrUnavailable):
		w.fail(refusal, "node %d refuses for good: %v", p.id, err)
	case alone && err == nil:
		w.fail(refusal, "node %d, cut off since %v, serves a request from %v", p.id, since, c.begunAt)
	case alone:
		w.counts["refusals_while_alone"]++
	}
	c.ended = true
	p.calls = slices.DeleteFunc(p.calls, func(other *call) bool { return other == c })
	c.answer(reply, err)
}

// expire is the client giving up.
func (c *call) expire() {
	if p := c.process; !c.ended && !p.dead && !p.paused && p.resumedAt <= c.begunAt {
		p.world.fail(refusal, "node %d has not answered a request from %v", p.id, c.begunAt)
	}
	c.answer(nil, errNoAnswer)
}
