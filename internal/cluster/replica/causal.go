package replica

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
)

// CausalTime is a reading of a hybrid logical clock (Kulkarni and others, 2014), in Unix microseconds. It orders the
// entries of all groups for a restore. No state machine sees it, so a fast clock moves no other group's deadlines.
//
// From feature level 4, an entry's causal time is later than that of every entry which can have influenced it,
// in any group and whatever the wall clocks say. That follows from three rules.
//
//   - A leader gives each entry the Next time of its node.
//   - A node's time is never before that of an entry or snapshot which it has, also after a restart.
//   - Each item of a frame brings its receiver up to the time at which it was sent.
//
// So all entries before any one time are a consistent cut. The time follows the fastest clock that may stamp.
type CausalTime int64

const causalPerMs = 1000

// StartOf returns the time that a millisecond begins with. No entry of an earlier one has it.
func StartOf(unixMs int64) CausalTime { return CausalTime(unixMs * causalPerMs) }

// UnixMs returns the millisecond that t lies in.
func (t CausalTime) UnixMs() int64 { return int64(t / causalPerMs) }

// Next returns a time after t, and not before the wall clock's.
func (t CausalTime) Next(unixMs int64) CausalTime { return max(t, StartOf(unixMs)) + 1 }

// Code implements codec.Value.
func (t *CausalTime) Code(c *codec.Coder) { codec.Int(c, t) }

func (*CausalTime) tag() tag { return tagCausalTime }

// Observe brings this node's causal time up to t.
func (h *Host) Observe(t CausalTime) { h.causal = max(h.causal, t) }

// CloseMoment ends the present millisecond of causal time on this node, and returns it. A Barrier that follows ends it in
// its group too. So an entry that the group commits after that Barrier influences none of that millisecond or before.
func (h *Host) CloseMoment() (unixMs int64) {
	if nowMs, compared := h.trustedClock(); compared || len(h.plan.Nodes) == 1 {
		h.Observe(StartOf(nowMs))
	}
	unixMs = h.causal.UnixMs()
	h.Observe(StartOf(unixMs + 1))
	return unixMs
}
