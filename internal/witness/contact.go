package witness

import (
	"context"
	"sync"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/witness/wire"
)

// A member's silence is evidence only if nothing of ours kept it from answering. This file decides that for every kind of audit.

// The machine has lost touch with the cluster after pollsMissed polls, and no sooner than shortestLapse. Chosen: a failover is shorter.
const pollsMissed, shortestLapse = 4, 5 * time.Second

// contact follows the polls that told of one task's shard. The host's lock guards it.
type contact struct {
	lastAt time.Time
	lapsed bool
}

// note is called after each such poll. A long pause is an outage of the cluster, of this machine's network or of this process.
func (c *contact) note(pollEvery time.Duration) {
	c.lapsed = c.lapsed || !c.lastAt.IsZero() && time.Since(c.lastAt) > max(pollsMissed*pollEvery, shortestLapse)
	c.lastAt = time.Now()
}

// wasHindered reports whether a session that has ended was stopped, could take nothing, or was out of touch for a while.
func (s *session) wasHindered(stopped bool) bool {
	s.host.mu.Lock()
	defer s.host.mu.Unlock()
	s.task.contact.note(s.host.pollEvery())
	return stopped || s.takeBytes == 0 || s.task.contact.lapsed
}

// controlTimeout is chosen. It outlasts one lost packet.
const controlTimeout = 3 * time.Second

// wasCutOff reports whether the machine has had no connection since a session began. On a quiet site a member could bring
// that about by shutting its port. So before a request for a piece says so, it tries the peers that last accepted a dial.
func (s *session) wasCutOff(ctx context.Context) bool {
	meter, asks := &s.host.meter, s.task.Kind == model.AuditPossession || s.task.Kind == model.AuditServing
	if asks && meter.cutOffSince(s.began) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var dials sync.WaitGroup
		for _, to := range meter.lastAccepting() {
			from := s.identity(familyOf(to.Addr())).Listen.Addr()
			dials.Go(func() {
				if conn, err := wire.DialerFrom(from, controlTimeout).DialContext(ctx, "tcp", to.String()); err == nil {
					_ = conn.Close() // nothing was sent
					meter.noteAccepted(to, nil)
					cancel()
				}
			})
		}
		dials.Wait()
	}
	return meter.cutOffSince(s.began)
}
