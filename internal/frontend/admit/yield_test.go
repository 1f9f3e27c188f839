package admit

import (
	"hash/maphash"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// patience is how long a client waits.
const patience = 10 * time.Second

// calendar holds what is due in each of the next readings, up to a client's patience ahead.
type calendar[T any] [patience / Every][]T

func (c *calendar[T]) add(at time.Duration, item T) {
	due := &c[at%patience/Every]
	*due = append(*due, item)
}

func (c *calendar[T]) take(at time.Duration) []T {
	due := c[at%patience/Every]
	c[at%patience/Every] = due[:0]
	return due
}

// node is a real Gate before a cluster that takes a given time for each announce.
type node struct {
	gate                *Gate
	now                 time.Duration
	ending              calendar[waiter] // by the reading that they end in
	asked, acknowledged int
}

func newNode() *node {
	n := &node{gate: NewGate(12288, 32768)}
	n.gate.seed = spreadSeed
	return n
}

var spreadSeed = maphash.MakeSeed()

// spread has one announce for each of a gate's buckets, so that no result depends on the seed of its hash.
var spread = func() (all [buckets]model.Announce) {
	for key := range 40 * buckets {
		a := announce(key, key, model.EventNone)
		a.InfoHash[2] = byte(key >> 16)
		all[maphash.Comparable(spreadSeed, a.InfoHash)%buckets].InfoHash = a.InfoHash
		all[maphash.Comparable(spreadSeed, a.Member)%buckets].Member = a.Member
	}
	return all
}()

// serve plays one reading, and returns the yield.
func (n *node) serve(announces int, wait time.Duration) float64 {
	const timeout = 4 * time.Second
	ends := n.now + min(wait, timeout).Truncate(Every)
	for range announces {
		n.asked++
		if ticket, ok := n.gate.Enter(fsm.NewGroup(fsm.KindTorrent, n.asked%shardCount), &spread[n.asked%buckets]); ok {
			n.ending.add(ends, waiter{Ticket: ticket, arrived: n.now})
		}
	}
	for _, w := range n.ending.take(n.now) {
		n.gate.Leave(w.Ticket)
		if waited := n.now - w.arrived; waited < timeout {
			n.gate.Observe(waited)
			n.acknowledged++
		} else {
			n.gate.ObserveFailure(waited)
		}
	}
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
