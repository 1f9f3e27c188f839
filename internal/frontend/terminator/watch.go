package terminator

import (
	"context"
	"time"

	"github.com/lanternhold/lanternhold/internal/sleep"
)

// Silence is counted in looks, and not by the clock, so that a pause of the node is not held against its child.
const (
	lookEvery = 250 * time.Millisecond
	// looksUntilDown has /readyz fail within 2 s, as it does for other faults.
	looksUntilDown = 5
	// looksUntilReplaced is 10 s, by when its clients have given up. It is chosen.
	looksUntilReplaced = 40
)

// Serving reports whether a child has been heard from lately.
func (t *Terminator) Serving() bool { return t.silentLooks.Load() < looksUntilDown }

// watch ends a child that has fallen silent, and follows the certificate for the next one.
func (t *Terminator) watch(ctx context.Context) {
	var watched *child
	var heartbeats uint64
	for sleep.For(ctx, lookEvery) {
		c := t.current.Load()
		if now := c.relay.Heartbeats(); c != watched || now != heartbeats {
			watched, heartbeats = c, now
			t.silentLooks.Store(0)
			t.certificate.InUse()
		} else if t.silentLooks.Add(1) == looksUntilReplaced && c.process.Process.Kill() == nil {
			t.logger.Error("the TLS process was silent, and is ended")
		}
	}
}
