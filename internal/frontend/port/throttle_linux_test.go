package port

import (
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/frontend/admit"
	"github.com/lanternhold/lanternhold/internal/frontend/socket"
)

// The port is another process's, as for HTTPS. A client that waits before its request stands in for a
// queue, since the kernel ends a handshake only then.
func TestAPortBehindAQueueDropsSYNsUntilThatHasGone(t *testing.T) {
	const request = "GET /a HTTP/1.0\r\n\r\n"
	config := Config{Listen: "127.0.0.1:0"}
	forwarder, err := NewForwarder(config)
	if err != nil {
		t.Fatal(err)
	}
	s, relay := forwarder.server, NewRelay(config, func(x *Exchange) { x.Finish(http.StatusServiceUnavailable) })
	near, far := net.Pipe()
	defer near.Close()
	defer relay.ClosePort()
	go func() { _ = relay.Run(far) }()
	go func() { _ = forwarder.Run(near) }()
	read := func(nodeTrip time.Duration) {
		readAt := func() time.Time {
			s.intake.mu.Lock()
			defer s.intake.mu.Unlock()
			return s.intake.readAt
		}
		last := readAt()
		for relay.Throttle(admit.Pressure{NodeTrip: nodeTrip}); readAt().Equal(last); {
			time.Sleep(time.Millisecond)
		}
	}
	kept := dial(t, s, "GET /a HTTP/1.1\r\nHost: t\r\n\r\n")
	kept.expect(t, http.StatusServiceUnavailable, "")

	read(0)
	s.intake.accepted.Add(100_000) // a busy port
	read(0)
	slow := dial(t, s)
	time.Sleep(400 * time.Millisecond)
	_, _ = io.WriteString(slow, request)
	slow.expect(t, http.StatusServiceUnavailable, "")
	s.intake.mu.Lock()
	measured := s.intake.fastest
	s.intake.mu.Unlock()
	if measured < 400*time.Millisecond {
		t.Fatalf("its handshake took %v", measured)
	}
	for step := range 10 { // The queue grows to that length in a surge.
		s.intake.accepted.Add(100_000)
		s.intake.mu.Lock()
		s.intake.fastest = time.Microsecond + measured*time.Duration(step)/9
		s.intake.mu.Unlock()
		read(time.Microsecond + time.Second*time.Duration(step)/9)
	}
	if !s.Status().Throttled {
		t.Fatal("it is not throttled")
	}
	s.intake.mu.Lock()
	if s.intake.dropShare < 0.9 {
		t.Errorf("it means to drop %.2f", s.intake.dropShare)
	}
	s.intake.mu.Unlock()

	// A connection that is made counts as a drop too, so there must be clearly more of those.
	for began := time.Now(); int64(socket.Drops(s.intake.listener)-s.intake.drops) < s.intake.accepted.Load()+30; {
		if time.Since(began) > time.Minute {
			t.Fatal("all connections are taken")
		}
		if conn, err := net.DialTimeout("tcp", s.Addr().String(), 5*time.Millisecond); err == nil {
			_ = conn.Close()
		}
	}
	read(time.Second)
	if dropped := s.Status().DroppedSYNs; dropped < 10 {
		t.Errorf("%d SYNs were dropped", dropped)
	}
	_, _ = io.WriteString(kept, "GET /a HTTP/1.1\r\nHost: t\r\n\r\n")
	kept.expect(t, http.StatusServiceUnavailable, "")
	kept.expectClosed(t)

	for range 40 {
		read(0)
	}
	before := s.Status().DroppedSYNs
	for range 20 {
		dial(t, s, request).expect(t, http.StatusServiceUnavailable, "")
	}
	if read(0); s.Status().DroppedSYNs != before {
		t.Error("it still drops SYNs")
	}
}

func TestAListenerThatIsToDropAllSYNsTakesNone(t *testing.T) {
	forwarder, err := NewForwarder(Config{Listen: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	s := forwarder.server
	defer s.Close()
	s.intake.mu.Lock()
	s.intake.dropShare, s.intake.switching = 1, true
	s.intake.mu.Unlock()
	go s.intake.keepSwitching()
	for began, ttl := time.Now(), 0; ttl == 0; time.Sleep(time.Millisecond) {
		if ttl, err = syscall.GetsockoptInt(s.intake.listener, syscall.IPPROTO_IP, syscall.IP_MINTTL); err != nil || time.Since(began) > time.Minute {
			t.Fatalf("the listener was not switched: %v", err)
		}
	}
	for i := range 40 {
		if conn, err := net.DialTimeout("tcp", s.Addr().String(), 5*time.Millisecond); err == nil {
			_ = conn.Close()
			t.Fatalf("connection %d was taken", i)
		}
	}
}

func TestSYNsAreIgnoredForTheShareOfTimeAskedFor(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, share := range []float64{0.05, 0.5, 0.99} {
		var cycle dutyCycle
		var ignored, all time.Duration
		for range 10_000 {
			turn := switchEvery + time.Duration(random.Int64N(int64(10*switchEvery)))
			if all += turn; cycle.ignoring() {
				ignored += turn
			}
			cycle.pass(turn, share)
		}
		if got := ignored.Seconds() / all.Seconds(); math.Abs(got-share) > 0.001 {
			t.Errorf("%.3f for %.2f", got, share)
		}
	}
}
