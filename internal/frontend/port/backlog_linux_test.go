package port

import (
	"net/http"
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternhold/lanternhold/internal/frontend/socket"
)

func TestOnlyALastingBacklogHasASurplus(t *testing.T) {
	const limit, step = 4096, 100 * time.Millisecond
	var b backlog
	now := time.Now()
	// burst is a starved port that finds a full queue, and then empties it.
	burst := func() (surplus int) {
		now = now.Add(step)
		surplus = b.surplus(now, limit, limit)
		b.note(now, true)
		b.note(now, false)
		return surplus
	}
	for range 2 {
		for i := range int(backloggedAfter / step) {
			if surplus := burst(); surplus > 0 {
				t.Fatalf("in burst %d, %d are refused", i, surplus)
			}
		}
		if full, half, long := burst(), b.surplus(now, limit/2, limit), b.surplus(now, limit, 16*limit); full != limit/2 || half != 0 || long != full {
			t.Fatalf("%d of a full queue are refused, %d of half as many, and %d under a higher limit", full, half, long)
		}
		if now = now.Add(crowdedFor); b.note(now, false) {
			t.Fatal("the overload has not ended")
		}
	}
}

func TestTwoHiccupsWithAnIdlePortBetweenThemAreNoOverload(t *testing.T) {
	const limit = 4096
	for _, crowdedAgain := range []int{limit, 0} {
		var b backlog
		now := time.Now()
		b.surplus(now, limit, limit)
		b.note(now, true)
		b.note(now.Add(20*time.Millisecond), false)
		now = now.Add(backloggedAfter)
		if surplus, lasts := b.surplus(now, crowdedAgain, limit), b.note(now, true); surplus > 0 || lasts {
			t.Errorf("%d of %d are refused, and the overload has lasted: %t", surplus, crowdedAgain, lasts)
		}
	}
}

func TestALastingOverloadHandsTheSurplusOnToBeRefused(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // for a single loop
	const limit, over = 700, 40
	const waiting = limit/2 + plainAcceptsMax + over
	held, released := make(chan struct{}), make(chan struct{})
	hold := sync.OnceFunc(func() {
		close(held)
		<-released
	})
	s := listen(t, Config{}, func(x *Exchange) {
		if hold(); x.Surplus {
			x.Finish(http.StatusServiceUnavailable)
		} else {
			answerAtOnce(x)
		}
	})
	release := sync.OnceFunc(func() { close(released) })
	defer release()
	if err := unix.Listen(s.intake.listener, limit); err != nil {
		t.Fatal(err)
	}
	dial(t, s, lastRequest)
	<-held
	conns := make([]client, waiting)
	for i := range conns {
		conns[i] = dial(t, s, "GET /a HTTP/1.0\r\nConnection: keep-alive\r\n\r\n")
		awaitStatus(t, s, func(Status) bool { queued, _ := socket.Backlog(s.intake.listener); return queued > i })
	}
	s.backlog.note(time.Now().Add(-backloggedAfter), true)
	release()
	for i, conn := range conns {
		if plainAcceptsMax <= i && i < plainAcceptsMax+over {
			conn.expect(t, http.StatusServiceUnavailable, "")
		} else {
			conn.expect(t, http.StatusOK, "/a")
		}
	}
	conns[plainAcceptsMax].send(t, lastRequest).expect(t, http.StatusOK, "/last")
}
