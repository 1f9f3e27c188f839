package workload

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/lanternhold/lanternhold/blackbox/client"
	"github.com/lanternhold/lanternhold/blackbox/record"
)

const (
	deafTraders = 12
	deafPause   = 50 * time.Millisecond
	forgetters  = 4
)

// testProofs plays the clients whose runs no tracker id shows. Each has a member of its own.
func (w *Workload) testProofs(load context.Context) {
	var all sync.WaitGroup
	for i := range deafTraders + forgetters {
		first := client.Announce{Member: w.lastMember.Add(1), Torrent: int32(probes + restarters + i), Port: seederPort, Key: 1}
		all.Go(func() {
			switch {
			case !w.importLines(memberLine(nil, first.Member)):
			case i < deafTraders:
				t := &trader{style: []style{freshKeys, manyRuns, severalKeys, oneKey}[i%4], deaf: true, last: first}
				every(load, deafPause, func() { w.trade(t, record.Now()) })
				w.finish(t)
			default:
				w.forgetAtEachPause(load, first)
			}
		})
	}
	all.Wait()
}

// forgetAtEachPause plays aria2, which loses its tracker id at a pause, and may have moved bytes before
// its `started`. It follows redirects, and is counted exactly.
func (w *Workload) forgetAtEachPause(load context.Context, first client.Announce) {
	r := &restarter{Workload: w, echoes: true, last: first}
	r.last.Peer, r.last.Make = w.lastPeer.Add(1), "A2-1-36-"
	rise := func() int64 { return 1 + rand.Int64N(riseBytesMax) }
	for ok := r.step("started", 0); ok && load.Err() == nil; {
		ok = r.step("", rise()) && r.step("stopped", rise())
		r.last.TrackerID, r.last.Uploaded = "", 0
		ok = ok && r.step("started", rise())
	}
	r.step("", rise())
}
