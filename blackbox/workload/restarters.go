package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lanternhold/lanternhold/blackbox/client"
	"github.com/lanternhold/lanternhold/blackbox/record"
)

const (
	restarters   = 24
	restartPause = 200 * time.Millisecond
	// paceSlack is how long a request may take without changing its client's pace.
	paceSlack = 50 * time.Millisecond
)

// restarter is a seeder without seq that keeps one peer id and one key through all its runs, as a stock client does
// when it is paused and resumed. It does only what the manuals promise to count exactly.
type restarter struct {
	line
	random *rand.Rand
	echoes bool
	last   client.Announce
	// level is the feature level at which its peer began. outgrows has it become a new peer after an upgrade.
	level    int32
	outgrows bool
	// rise is what the last announce with bytes added.
	rise int64
	past []client.Announce
	// open has the claims that are not due yet, and highest is the most that any stopped has reported.
	open    []record.Claim
	highest int64
	// answered is the time of the last reply, and heldUp says that one of this run has come later than the client's pace.
	answered record.Time
	heldUp   bool
}

func (w *Workload) restartClients(load context.Context) {
	var all sync.WaitGroup
	for i := range restarters {
		r := &restarter{line: w, random: unseeded(), echoes: i%2 == 0, outgrows: i%4 == 1, last: client.Announce{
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
	if level := r.heldTo(); level != r.level && (r.level == 0 || r.outgrows) {
		r.last.Make = fmt.Sprintf("-BB000%d-", level) // which makes a new peer
		r.level, r.highest, r.heldUp, r.last.TrackerID = level, 0, false, ""
	}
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
	if r.level == 4 && !r.echoes && r.highest == 0 {
		last += riseBytesMax // feature level 4 needs a fall to see that such a client resets
	}
	return ok && r.step("stopped", last)
}

func (r *restarter) step(event string, rise int64) bool {
	for !r.echoes && rise > 0 && slices.ContainsFunc(r.past, func(a client.Announce) bool { return a.Uploaded == r.last.Uploaded+rise }) {
		rise++ // by chance it would be a replay
	}
	r.last.Event, r.last.Uploaded = event, r.last.Uploaded+rise
	r.open = append(r.open, record.Claim{Span: record.Span{From: r.now()}, Member: r.last.Member, Torrent: r.last.Torrent, Uploaded: rise})
	r.past = append(r.past, r.last)
	id, at, ok := r.deliver(r.last)
	if r.echoes && id != "" {
		r.last.TrackerID = id
	}
	r.settle(at)
	if !r.echoes {
		return ok && r.pause(r.deafPace())
	}
	if r.random.IntN(4) == 0 {
		r.resend(r.past[r.random.IntN(len(r.past))])
	}
	return ok && r.pause(restartPause)
}

// deafPace outlasts the grace, since bytes that come within that of a restart may be held back.
func (r *restarter) deafPace() time.Duration { return r.grace() + restartPause }

// settle records the claims that are due once the last announce has been answered. at is zero if it never was.
func (r *restarter) settle(at record.Time) {
	r.heldUp, r.answered = r.heldUp || r.answered != 0 && at.Sub(r.answered) > r.deafPace()+paceSlack, at
	due := r.open
	if at != 0 {
		due = due[:len(due)-r.unproven()]
	}
	for i := range due {
		due[i].To = at
	}
	r.addClaims(due)
	if r.open = r.open[len(due):]; r.last.Event == "stopped" {
		r.highest, r.heldUp = max(r.highest, r.last.Uploaded), false
	}
}

// unproven returns how many of the open claims need a further announce as proof.
func (r *restarter) unproven() int {
	// An earlier level keeps no run's size.
	mayBeLate := !r.echoes && r.last.Event == "" && (r.last.Uploaded <= r.highest || r.level < NewestLevel)
	switch {
	case mayBeLate && (r.heldUp || r.level < NewestLevel):
		return len(r.open) // the known bug ClaimedLagsAfterADeafClientsResume
	case mayBeLate:
		return 1
	case r.last.Event == "started" && r.last.Uploaded > 0:
		return 1 // aria2's start is not redirected if it comes twice
	}
	return 0
}
