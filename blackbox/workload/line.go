package workload

import (
	"time"

	"github.com/lanternhold/lanternhold/blackbox/client"
	"github.com/lanternhold/lanternhold/blackbox/record"
)

// A line leads from a restarter to the cluster, or to the tests' model of it.
type line interface {
	now() record.Time
	// heldTo is the feature level whose rules the cluster must keep by now.
	heldTo() int32
	// grace is the time after a restart in which the tracker may hold bytes back.
	grace() time.Duration
	// pause reports whether the run goes on.
	pause(time.Duration) bool
	// deliver insists on an announce. It returns the reply's tracker id and time, which are zero if the run was given up.
	deliver(client.Announce) (id string, at record.Time, ok bool)
	resend(client.Announce)
	addClaims([]record.Claim)
}

func (w *Workload) now() record.Time { return record.Now() }

func (w *Workload) heldTo() int32 { return w.level.Load() }

func (w *Workload) grace() time.Duration { return max(time.Second, w.record.Interval/6) }

func (w *Workload) pause(d time.Duration) bool { return sleep(w.ctx, d) }

func (w *Workload) deliver(a client.Announce) (id string, at record.Time, ok bool) {
	attempt, ok := w.insist(func(node int) (attempt record.Attempt) {
		id, attempt = w.client.AnnounceForID(node, a, record.Now())
		return attempt
	})
	if !ok {
		return "", 0, false
	}
	return id, attempt.To, true
}

func (w *Workload) resend(a client.Announce) { w.client.Replay(w.anyNode(), a, record.Now()) }
