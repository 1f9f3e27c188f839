package replica

import (
	"slices"
	"time"
)

const (
	// delayPerCommand sets the time between rounds: this much for each command that
	// the node handles in a tick. At 10,000 commands a second that makes 3 ms.
	delayPerCommand = 6 * time.Microsecond
	// Rounds are at most smallClusterDelayMax apart, unless there are
	// so many peers that a frame to each in that time would cost more than it saves.
	smallClusterDelayMax = 4 * time.Millisecond
	delayPerPeer         = 500 * time.Microsecond
	batchDelayMax        = 8 * time.Millisecond
	// A timer cannot keep a shorter wait than shortestDelay, and would only add wakeups.
	shortestDelay = 250 * time.Microsecond
)

// pacer spaces out the rounds between two beats: the turns in which a node proposes
// what cannot wait or came late, and returns other nodes' replies. It is one for all groups, so
// that they share each frame and each sync: those cost far more than the
// commands in them.
type pacer struct {
	commands int // since the last tick
	delay    time.Duration
	next     time.Duration
}

func (p *pacer) due(now time.Duration) bool { return now >= p.next }

// rest starts the wait after a round that had work.
func (p *pacer) rest(now time.Duration) { p.next = now + p.delay }

func (h *Host) waitsForPacer() bool {
	return slices.ContainsFunc(h.peers, func(p *peer) bool { return len(p.frame.Buffer()) > 0 }) ||
		slices.ContainsFunc(h.groups, (*group).hasPacked)
}

// adapt follows the load, once a tick. What has missed a beat must not wait as long as for the next.
func (p *pacer) adapt(peers int, period time.Duration) {
	longest := min(max(smallClusterDelayMax, time.Duration(peers)*delayPerPeer), batchDelayMax)
	if period > 0 {
		longest = min(longest, period/2)
	}
	wanted := min(time.Duration(p.commands)*delayPerCommand, longest)
	p.delay, p.commands = (p.delay+wanted)/2, 0
	if wanted < shortestDelay {
		p.delay = 0
	}
}
