package port

import (
	"net"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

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

// The held handler stands in for cores that are too full even to refuse the surplus, and a short queue for the kernel's 4,096.
func TestKnownBugFullCoresLeavePlainClientsUnanswered(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // for a single loop
	const queueMax = 4
	released := make(chan struct{})
	defer close(released)
	s := listen(t, Config{}, func(x *Exchange) {
		<-released
		answerAtOnce(x)
	})
	err, connected := unix.Listen(s.intake.listener, queueMax), 0
	if err != nil {
		t.Fatal(err)
	}
	for err == nil && connected < 10*plainAcceptsMax {
		var conn net.Conn
		if conn, err = net.DialTimeout("tcp", s.Addr().String(), 300*time.Millisecond); err == nil {
			t.Cleanup(func() { _ = conn.Close() })
			client{Conn: conn}.send(t, lastRequest)
			connected++
		}
	}
	knownbug.ExpectUnsized(t, err == nil, "after %d connections, the next got no answer: %v", connected, err)
}
