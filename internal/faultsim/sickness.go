package faultsim

import (
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/health"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
)

const (
	// TCP repairs most losses within a few milliseconds. One in timeoutOdds waits for its timer.
	fastRetransmit    = 5 * time.Millisecond
	retransmitTimeout = 200 * time.Millisecond
	timeoutOdds       = 3
)

// ailment is how a node is sick but not dead. Its frames still arrive, and in order.
type ailment struct {
	// delay and lossPercent apply to what it sends, and bytesPerSec to each direction.
	delay       time.Duration
	lossPercent int
	bytesPerSec int
	// It is stopped for pause in every pauseEvery.
	pause, pauseEvery time.Duration
	// irregular makes those the longest times, as for a process that waits for a processor.
	irregular bool
	// busy delays each job of its state machines by up to this, but not its Host, and the kernel says so.
	busy time.Duration
}

// sickness is a node's ailment, and the state of its queues.
type sickness struct {
	ailment
	sendsUntil, receivesUntil time.Duration
}

// segments is TCP's count for one link.
type segments struct{ sent, resent uint64 }

// Segments implements replica.Network.
func (p *process) Segments(to roster.NodeID) (sent, resent uint64) {
	count := p.world.network.segments[link{p.id, to}]
	return count.sent, count.resent
}

// transit returns what distance and sickness add to the time that a frame takes.
func (w *world) transit(l link, bytes int) time.Duration {
	from, to, count := &w.nodes[l.from-1].sickness, &w.nodes[l.to-1].sickness, w.network.segments[l]
	wait := from.delay + w.network.distance[l] + from.enqueue(&from.sendsUntil, w.now, bytes) + to.enqueue(&to.receivesUntil, w.now, bytes)
	count.sent++
	if from.lossPercent > 0 && w.chance(from.lossPercent) {
		count.resent++
		wait += fastRetransmit
		if w.random.IntN(timeoutOdds) == 0 {
			wait += retransmitTimeout
		}
	}
	w.network.segments[l] = count
	return wait
}

// enqueue returns how long a frame waits in a queue that is busy until a time.
func (a *ailment) enqueue(until *time.Duration, now time.Duration, bytes int) time.Duration {
	if a.bytesPerSec == 0 {
		return 0
	}
	*until = min(max(*until, now)+time.Duration(bytes)*time.Second/time.Duration(a.bytesPerSec), now+stragglerDelayMax)
	return *until - now
}

// afflict gives a node an ailment for a time, and then cures it.
func (t *task) afflict(n *node, a ailment, length time.Duration) {
	n.sickness = sickness{ailment: a}
	end := t.now + length
	for a.pause > 0 && t.now+a.pauseEvery <= end {
		pause, every := a.pause, a.pauseEvery
		if a.irregular {
			pause = t.between(0, pause)
			every = t.between(pause, every)
		}
		if p := n.process; p != nil {
			p.paused = true
			t.after(pause, p.resume)
		}
		t.sleep(every)
	}
	for a.busy > 0 && t.now < end {
		n.reportCPUWait(2 * time.Second)
		t.sleep(time.Second)
	}
	t.sleep(max(0, end-t.now))
	n.reportCPUWait(0)
	n.sickness = sickness{}
}

func (n *node) reportCPUWait(waited time.Duration) {
	if p := n.process; p != nil {
		p.enqueue(func() { p.host.SetCPUTime(health.CPUTime{Ran: time.Second, Waited: waited, Cores: 4}) })
	}
}

// sicken lasts long enough for the others to notice, and to move leaders away.
func sicken(t *task, n *node) {
	a := pick(t.world, []ailment{
		{delay: t.between(50*time.Millisecond, 900*time.Millisecond)},
		{busy: t.between(10*time.Millisecond, 100*time.Millisecond)},
		{lossPercent: 1 + t.random.IntN(15)},
		{bytesPerSec: 5_000 + t.random.IntN(40_000)},
		{pause: t.between(100*time.Millisecond, 700*time.Millisecond), pauseEvery: t.between(time.Second, 2*time.Second)},
		{pause: 200 * time.Millisecond, pauseEvery: t.between(300*time.Millisecond, time.Second), irregular: true},
	})
	t.note("sicknesses", n.id, a)
	t.afflict(n, a, t.between(4*time.Second, 2*outageMax))
}
