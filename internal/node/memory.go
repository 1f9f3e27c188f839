package node

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/lanternhold/lanternhold/internal/sleep"
)

const (
	// A collection starts once the garbage reaches this size and this part of the live heap.
	garbageBytes   = 160 << 20
	garbageDivisor = 5
	// collectionSpacing bounds the collector's cost when garbage comes fast, at the
	// price of more memory.
	collectionSpacing = 3 * time.Second
	// unusedBytesMax is how much a burst may leave behind. Giving it back holds a
	// processor for 100 ms, so it is not done for less.
	unusedBytesMax = 128 << 20
	heapCheckEvery = 100 * time.Millisecond
)

// collectEarly keeps a large heap from doubling between collections, unless the
// operator has set GOGC.
//
// Lowering GOGC would do that too. But the collector treats its goal as a deadline,
// and meets a near one by making whoever allocates do the marking, which stalls the
// Raft loop for hundreds of milliseconds. A collection that starts long before its
// goal runs in the background.
func collectEarly(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	heap := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
	}
	for pause := heapCheckEvery; sleep.For(ctx, pause); {
		metrics.Read(heap)
		live, objects, unused := heap[0].Value.Uint64(), heap[1].Value.Uint64(), heap[2].Value.Uint64()
		calm := pause == heapCheckEvery // garbage took longer than the spacing to gather
		pause = collectionSpacing
		switch {
		case objects <= live+max(garbageBytes, live/garbageDivisor):
			pause = heapCheckEvery
		case calm && unused > max(unusedBytesMax, live/garbageDivisor):
			debug.FreeOSMemory()
		default:
			runtime.GC()
		}
	}
}
