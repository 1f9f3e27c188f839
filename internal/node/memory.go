package node

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/lanternhold/lanternhold/internal/sleep"
)

// All of these are chosen.
const (
	// garbageBytes is the least garbage that starts a collection in a heap that is not tight.
	garbageBytes   = 112 << 20
	smallHeapBytes = 640 << 20
	// Collections start on this beat of the wall clock. It bounds their cost when
	// garbage comes fast, at the price of more memory. An announce needs several
	// nodes, so it is best that they collect at once.
	collectionBeat = 3 * time.Second
	// A heap is tight from tightFromBytes, where the node nears 1 GiB, until its live part alone
	// is past hope of that. It is then collected on the beat at half of garbageBytes, and between
	// beats too, at tightGarbageBytes.
	tightFromBytes, tightUntilBytes = 680 << 20, 900 << 20
	tightGarbageBytes               = 96 << 20
	looksPerBeat                    = 6
	// A node whose garbage has come faster than this, over about hasteLooks, is far past
	// its peak. Cores are then scarcer than memory, and it keeps to the beat.
	hasteBytesPerSec, hasteLooks = 150 << 20, 30
	// So much free heap goes back to the system once it has lain unused for so many beats.
	// The runtime would keep up to the live heap's size after a restore or a burst.
	surplusBytes, surplusBeats = 64 << 20, 7
)

// garbageAllowed spaces out the collections of a larger heap. Those take longer, and
// in a large cluster each slows the announces of every node. It stays below the
// seven tenths at which the runtime may start one of its own.
func garbageAllowed(liveBytes uint64) uint64 {
	return max(garbageBytes, min(liveBytes-min(liveBytes, smallHeapBytes), liveBytes/3*2))
}

// collectionAt returns the size of the heap's objects at which a collection starts.
func collectionAt(liveBytes uint64, onBeat bool) uint64 {
	usual, tight := uint64(math.MaxUint64), liveBytes+tightGarbageBytes
	if onBeat {
		usual, tight = liveBytes+garbageAllowed(liveBytes), liveBytes+garbageBytes/2
	}
	if liveBytes >= tightUntilBytes {
		return usual
	}
	return min(usual, max(tight, tightFromBytes))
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
		{Name: "/gc/heap/allocs:bytes"},
	}
	const look = collectionBeat / looksPerBeat
	var unusedLooks int
	var allocated, bytesPerSec float64
	for sleep.For(ctx, time.Until(time.Now().Truncate(look).Add(look))) {
		now := time.Now()
		onBeat := now.Sub(now.Truncate(collectionBeat)) < look
		metrics.Read(heap)
		live, objects, free := heap[0].Value.Uint64(), heap[1].Value.Uint64(), heap[2].Value.Uint64()
		debug.SetMemoryLimit(int64(max(900<<20, live+200<<20)))
		before := allocated
		allocated = float64(heap[3].Value.Uint64())
		bytesPerSec += ((allocated-before)/look.Seconds() - bytesPerSec) / hasteLooks
		// What garbage may yet fill before the next collection is no surplus.
		unusedLooks++
		if objects+free < max(objects, collectionAt(live, true))+surplusBytes {
			unusedLooks = 0
		}
		switch {
		case unusedLooks >= surplusBeats*looksPerBeat:
			debug.FreeOSMemory()
			unusedLooks = 0
		case objects > collectionAt(live, onBeat) && onBeat:
			runtime.GC()
		}
	}
}
