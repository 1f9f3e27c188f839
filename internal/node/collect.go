package node

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/lanternhold/lanternhold/internal/yield"
)

const (
	// largeBytes is an allocation so large that the runtime checks its trigger for it.
	largeBytes = 64 << 10
	// pollEvery is how late a timer may be while a collection marks.
	pollEvery = 500 * time.Microsecond
)

// collect is runtime.GC with less harm to a node of few cores.
//
// After marking, runtime.GC sweeps beside the runtime's own sweeper, and neither lets its
// processor poll the network. So this lowers the heap's goal just long enough for the runtime
// to start a cycle by itself. It then keeps waking in the poller until marking is over, since
// that alone makes a processor that marks in its idle time look at its timers.
func collect(ctx context.Context, timer *yield.Timer, liveBytes, objectBytes uint64) {
	cycles := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(cycles)
	before, giveUp := cycles[0].Value.Uint64(), time.Now().Add(collectionBeat/2)

	usual := debug.SetGCPercent(int((objectBytes - liveBytes) * 100 / max(liveBytes, 1)))
	trigger = make([]byte, largeBytes)
	debug.SetGCPercent(usual)

	for cycles[0].Value.Uint64() == before && time.Now().Before(giveUp) && ctx.Err() == nil {
		timer.Sleep(pollEvery)
		metrics.Read(cycles)
	}
}

var trigger []byte
var _ = runtime.GC
