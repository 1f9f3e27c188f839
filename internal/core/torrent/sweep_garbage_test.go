package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

func TestASweepDecodesPackedBuffersIntoOne(t *testing.T) {
	const swarms = 400
	shape := traffic{"small swarms", "-qB4520-", 3 * swarms, swarms, 100, 1800_000}
	x := newReplicas(t, shape)
	x.rounds(3)
	r, sweep := x.leader, torrent.Tick.Encode(&torrent.TickRequest{Served: true})
	at := fsm.Stamp{AtMs: r.nowMs}
	allocations := testing.AllocsPerRun(1, func() {
		at.AtMs += window.SweepEveryMs(&r.policy)
		r.shard.Apply(at, sweep, false)
	})
	if allocations > swarms/10 {
		t.Errorf("a sweep of %d swarms allocates %v times", swarms, allocations)
	}
}
