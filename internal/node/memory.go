package node

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/lanternhold/lanternhold/internal/sleep"
	"github.com/lanternhold/lanternhold/internal/yield"
)

const (
	// garbageBytes is the least garbage that starts a collection. It keeps a node
	// whose live heap is smallHeapBytes within 1 GiB.
	garbageBytes   = 112 << 20
	smallHeapBytes = 640 << 20
	// Collections start only on this beat of the wall clock. It bounds their cost when
	// garbage comes fast, at the price of more memory. An announce needs several
	// nodes, so it is best that they collect at once.
	collectionBeat = 3 * time.Second
	// So much free heap goes back to the system once it has lain unused for so many beats.
	// The runtime would keep up to the live heap's size after a restore or a burst. Both are chosen.
	surplusBytes, surplusBeats = 96 << 20, 10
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
	yield.StartLab()
	if os.Getenv("GOGC") != "" {
		return
	}
	heap := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
	}
	unusedBeats := 0
	for sleep.For(ctx, time.Until(time.Now().Truncate(collectionBeat).Add(collectionBeat))) {
		metrics.Read(heap)
		live, objects, free := heap[0].Value.Uint64(), heap[1].Value.Uint64(), heap[2].Value.Uint64()
		limit := live + garbageAllowed(live)
		// What garbage may yet fill before the next collection is no surplus.
		unusedBeats++
		if objects+free < max(objects, limit)+surplusBytes {
			unusedBeats = 0
		}
		switch {
		case unusedBeats >= surplusBeats:
			debug.FreeOSMemory()
			unusedBeats = 0
		case objects > limit:
			yield.Collecting.Store(true)
			runtime.GC()
			yield.Collecting.Store(false)
		}
	}
}
