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
	// garbageBytes is the least garbage that starts a collection. It keeps a node with
	// 2 million peers, whose live heap is about smallHeapBytes, within 1 GiB.
	garbageBytes   = 160 << 20
	smallHeapBytes = 640 << 20
	// collectionSpacing bounds the collector's cost when garbage comes fast, at the
	// price of more memory.
	collectionSpacing = 3 * time.Second
	// unusedBytesMax is how much a burst may leave behind. Giving it back holds a
	// processor for 100 ms, so it is not done for less.
	unusedBytesMax = 128 << 20
	heapCheckEvery = 100 * time.Millisecond
)

// garbageAllowed spaces out the collections of a larger heap. Those take longer, and
// in a large cluster each slows the announces of every node. It stays below the
// seven tenths at which the runtime may start one of its own.
func garbageAllowed(liveBytes uint64) uint64 {
	return max(garbageBytes, min(liveBytes-min(liveBytes, smallHeapBytes), liveBytes/3*2))
}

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
		case objects <= live+garbageAllowed(live):
			pause = heapCheckEvery
		case calm && unused > unusedBytesMax+garbageAllowed(live)-garbageBytes:
			debug.FreeOSMemory()
		default:
			runtime.GC()
		}
	}
}
