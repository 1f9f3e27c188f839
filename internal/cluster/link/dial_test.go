package link

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/pki"
	"github.com/lanternhold/lanternhold/internal/longtest"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

func TestADialOutlastsALongRouteAndSoonFindsAHealedOne(t *testing.T) {
	for name, c := range map[string]struct{ healed, trip, want time.Duration }{
		"a long route": {0, 3 * time.Second, 3 * time.Second},
		"a cut":        {time.Second, time.Millisecond, dialAgainAfter + time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			_, err := dialHedged(t.Context(), func(ctx context.Context) (net.Conn, error) {
				if time.Since(began) >= c.healed && sleep.For(ctx, c.trip) {
					conn, _ := net.Pipe()
					return conn, nil
				}
				<-ctx.Done()
				return nil, ctx.Err()
			})
			if took := time.Since(began); err != nil || took != c.want {
				t.Errorf("%s: it took %v, with error %v", name, took, err)
			}
		})
	}
}

// copyLate passes everything on after a delay.
func copyLate(to, from net.Conn, delay time.Duration) {
	type chunk struct {
		data []byte
		due  time.Time
	}
	chunks := make(chan chunk, 1024)
	go func() {
		for c := range chunks {
			time.Sleep(time.Until(c.due))
			_, _ = to.Write(c.data) // the link notices
		}
		_ = to.Close()
	}()
	defer close(chunks)
	for {
		data := make([]byte, 4096)
		n, err := from.Read(data)
		if err != nil {
			return
		}
		chunks <- chunk{data[:n], time.Now().Add(delay)}
	}
}

func TestALinkIsMadeAndHoldsOverARoundTripOfThreeSeconds(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const trip = 3 * time.Second
	authority := must(pki.NewAuthority())
	a, b := start(t, authority, 1, 11, 0), start(t, authority, 2, 22, 0)
	route := must(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	defer route.Close()
	go func() {
		for near, err := route.Accept(); err == nil; near, err = route.Accept() {
			if far, err := net.Dial("tcp", b.address); err == nil {
				go copyLate(far, near, trip/2)
				go copyLate(near, far, trip/2)
			}
		}
	}()
	a.Connect([]string{route.Addr().String()})
	a.awaitStore(2, 22)
	b.awaitStore(1, 11)
	time.Sleep(2 * trip)
	a.await("a link that never broke", func() bool { return a.downs == 0 })
	b.await("a link that never broke", func() bool { return b.downs == 0 })
}
