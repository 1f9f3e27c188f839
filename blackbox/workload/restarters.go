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
	restarters   = 24
	restartPause = 200 * time.Millisecond
)

// restarter is a seeder without seq that keeps one peer id and one key through all its runs, as a stock client does
// when it is paused and resumed. It does only what the manuals promise to count exactly.
type restarter struct {
	line
	random                       *rand.Rand
	upgrades, echoes, hasStopped bool
	last                         client.Announce
	// rise is what the last announce with bytes added.
	rise int64
	past []client.Announce
	// open has the claims that are not due yet, and highest is the most that any run has reported.
	open    []record.Claim
	highest int64
}

func (w *Workload) restartClients(load context.Context) {
	var all sync.WaitGroup
	for i := range restarters {
		r := &restarter{line: w, random: unseeded(), upgrades: w.Upgrades, echoes: i%2 == 0, last: client.Announce{
			Member: w.lastMember.Add(1), Torrent: int32(probes + i), Peer: w.lastPeer.Add(1), Port: seederPort, Key: 1}}
		all.Go(func() {
			for ok := w.importLines(memberLine(nil, r.last.Member)); ok && load.Err() == nil; {
				ok = r.run()
			}
		})
	}
	all.Wait()
}

// run goes from one start to the next. Without the tracker id, a run that lacks its `stopped` or has
// an earlier one's counters could not be told from a replay.
func (r *restarter) run() bool {
	r.last.Uploaded = 0
	ok := r.step("started", 0)
	for range 1 + r.random.IntN(2) {
		if r.rise == 0 || !r.echoes || r.random.IntN(2) == 0 {
			r.rise = 1 + r.random.Int64N(riseBytesMax)
		}
		ok = ok && r.step("", r.rise)
	}
	if r.echoes && r.random.IntN(2) == 0 {
		return ok
	}
	last := 1 + r.random.Int64N(riseBytesMax)
	if r.upgrades && !r.echoes && !r.hasStopped {
		last += riseBytesMax // feature level 4 needs a fall to see that such a client resets
	}
	r.hasStopped = true
	return ok && r.step("stopped", last)
}

func (r *restarter) step(event string, rise int64) bool {
	r.last.Event, r.last.Uploaded = event, r.last.Uploaded+rise
	r.open = append(r.open, record.Claim{Span: record.Span{From: r.now()}, Member: r.last.Member, Torrent: r.last.Torrent, Uploaded: rise})
	r.past = append(r.past, r.last)
	id, at, ok := r.deliver(r.last)
	if r.echoes && id != "" {
		r.last.TrackerID = id
	}
	// A deaf client's announce that an earlier run may have sent needs a later one as proof. An earlier level keeps no run's size.
	waits := !r.echoes && event == "" && (r.upgrades || r.last.Uploaded <= r.highest)
	// So does aria2's start with bytes, if a failover has logged it twice.
	if waits = waits || event == "started" && rise > 0; !waits || !ok {
		for i := range r.open {
			r.open[i].To = at
		}
		r.addClaims(r.open)
		r.open, r.highest = nil, max(r.highest, r.last.Uploaded)
	}
	if !r.echoes {
		// Bytes that come within the grace of a restart may be held back.
		return ok && r.pause(r.grace()+restartPause)
	}
	if r.random.IntN(4) == 0 {
		r.resend(r.past[r.random.IntN(len(r.past))])
	}
	return ok && r.pause(restartPause)
}
