package port

import (
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// Even a 503 needs the handshake. Here two connections come for each one that there is time for.
func TestKnownBugALastingOverloadLeavesHTTPSClientsUnanswered(t *testing.T) {
	const turn, turns, promised = 10 * time.Millisecond, 2000, 10 * time.Second
	q, now := &handshakeQueue{lengthMax: 2 * turns}, time.Now()
	for range turns {
		now = now.Add(turn)
		q.push(accepted{at: now})
		q.push(accepted{at: now})
		q.pop(now)
	}
	late := 0
	for c, found := q.pop(now); found; c, found = q.pop(now) {
		if now.Sub(c.at) > promised {
			late++
		}
	}
	knownbug.Expect(t, late, knownbug.Bound[int]{Right: 0, Worst: turns / 2}, "%d of %d clients had waited for over %v", late, 2*turns, promised)
}
