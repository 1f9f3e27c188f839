package workload

import (
	"context"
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
				t := &trader{random: unseeded(), style: []style{freshKeys, manyRuns, severalKeys, oneKey}[i%4], deaf: true, last: first}
				every(load, deafPause, func() { w.trade(t, record.Now()) })
				w.finish(t)
			default:
				first.Peer = w.lastPeer.Add(1)
				r := &restarter{line: w, random: unseeded(), echoes: true, last: first}
				r.forgetAtEachPause(func() bool { return load.Err() == nil })
			}
		})
	}
	all.Wait()
}

// forgetAtEachPause plays aria2, which loses its tracker id at a pause, and may have moved bytes before
// its `started`. It follows redirects, and is counted exactly.
func (r *restarter) forgetAtEachPause(goesOn func() bool) {
	r.last.Make = "A2-1-36-"
	rise := func() int64 { return 1 + r.random.Int64N(riseBytesMax) }
	for ok := r.step("started", 0); ok && goesOn(); {
		ok = r.step("", rise()) && r.step("stopped", rise())
		r.last.TrackerID, r.last.Uploaded = "", 0
		ok = ok && r.step("started", rise())
	}
	r.step("", rise())
}
