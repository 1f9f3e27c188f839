package admit

import (
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// node is a real Gate before a cluster that takes a given time for each announce.
type node struct {
	gate                *Gate
	now                 time.Duration
	ending              map[time.Duration][]waiter // by the reading that they end in
	asked, acknowledged int
}

func newNode() *node {
	return &node{gate: NewGate(12288, 32768), ending: map[time.Duration][]waiter{}}
}

// serve plays one reading, and returns the yield.
func (n *node) serve(announces int, wait time.Duration) float64 {
	const timeout = 4 * time.Second
	ends := n.now + min(wait, timeout).Truncate(Every)
	for range announces {
		n.asked++
		if ticket, ok := n.gate.Enter(fsm.NewGroup(fsm.KindTorrent, n.asked%shardCount), announce(n.asked, n.asked, model.EventNone)); ok {
			n.ending[ends] = append(n.ending[ends], waiter{Ticket: ticket, arrived: n.now})
		}
	}
	for _, w := range n.ending[n.now] {
		n.gate.Leave(w.Ticket)
		if waited := n.now - w.arrived; waited < timeout {
			n.gate.Observe(waited)
			n.acknowledged++
		} else {
			n.gate.ObserveFailure(waited)
		}
	}
	delete(n.ending, n.now)
	n.now += Every
	n.gate.Adapt()
	return n.gate.Yield()
}

func TestAShardThatIsDownLowersTheYieldOnlyIfAllAre(t *testing.T) {
	for _, c := range []struct {
		othersServe bool
		failsAfter  time.Duration
		wasting     bool
	}{{true, 0, false}, {true, time.Second, true}, {false, 0, true}} {
		g := NewGate(capacity, 0)
		if g.ObserveFailure(c.failsAfter); c.othersServe {
			g.Observe(time.Millisecond)
		}
		if g.Adapt(); g.Yield() < yieldMin != c.wasting {
			t.Errorf("%+v: the yield is %.2f", c, g.Yield())
		}
	}
}
