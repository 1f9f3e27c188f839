package replica

import (
	"time"

	"github.com/lanternhold/lanternhold/internal/knob"
)

const (
	// delayPerCommand sets the time between beats: this much for each command that
	// the node handles in a tick. At 10,000 commands a second that makes 3 ms.
	delayPerCommand = 6 * time.Microsecond
	// An announce waits for up to three beats: to be forwarded, to be proposed and to
	// be answered. So they are at most smallClusterDelayMax apart, unless there are
	// so many peers that a frame to each in that time would cost more than it saves.
	smallClusterDelayMax = 4 * time.Millisecond
	delayPerPeer         = 500 * time.Microsecond
	batchDelayMax        = 8 * time.Millisecond
	// A timer cannot keep a shorter wait than shortestDelay, and would only add wakeups.
	shortestDelay = 250 * time.Microsecond
)

// pacer spaces out the beats: the turns in which a node forwards announces,
// proposes entries and returns other nodes' replies. It is one for all groups, so
// that they share each frame and each sync: those cost far more than the
// commands in them.
type pacer struct {
	commands int // since the last tick
	delay    time.Duration
	next     time.Duration
}

func (p *pacer) due(now time.Duration) bool { return now >= p.next }

// rest starts the wait after a beat that had work.
func (p *pacer) rest(now time.Duration) { p.next = now + p.delay }

// adapt follows the load, once a tick.
func (p *pacer) adapt(peers int) {
	longest := min(max(time.Duration(knob.Get("beat", 4))*time.Millisecond, time.Duration(peers)*delayPerPeer), batchDelayMax)
	wanted := min(time.Duration(p.commands)*delayPerCommand, longest)
	p.delay, p.commands = (p.delay+wanted)/2, 0
	if wanted < shortestDelay {
		p.delay = 0
	}
}
