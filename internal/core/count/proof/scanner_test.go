package proof_test

import (
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// After each announce a scanner replays every URL so far from its own address, tickets too, and follows redirects.
func TestAScannerAddsNothing(t *testing.T) {
	events := []model.Event{model.EventStarted, model.EventNone, model.EventNone, model.EventStopped}
	for _, prefix := range []string{"-qB4520-", "-TR3000-", "-TR4000-", "-lt0D80-", "A2-1-36-", unmeasured} {
		for seed := range uint64(40) {
			random := rand.New(rand.NewPCG(seed, 3))
			p, echoes, gapMs := peer{TB: t}, seed%2 == 0, []int64{130_000, 400_000, intervalMs}[seed%3]
			var echo model.Receipt
			var seen []model.Announce
			var moved, uploaded, atMs int64
			send := func(a model.Announce) (receipt model.Receipt, urls []model.Announce) {
				atMs++
				out := p.observe(&a, atMs)
				if urls = append(urls, a); out.Ask && a.Ticket.Empty() {
					a.Ticket, a.NoRedirect = out.Receipt, true
					out, urls = p.observe(&a, atMs), append(urls, a)
				}
				return out.Receipt, urls
			}
			for i := range 4 * len(events) {
				rise := random.Int64N(1000)
				if i%len(events) == 0 {
					rise, uploaded = 0, 0
				}
				moved, uploaded, atMs = moved+rise, uploaded+rise, atMs+gapMs
				a := announceOf(prefix, events[i%len(events)], uploaded)
				a.Echo = echo
				receipt, urls := send(a)
				if seen = append(seen, urls...); echoes {
					echo = receipt
				}
				before := p.counted
				for _, replay := range seen {
					replay.Addr = netip.MustParseAddrPort("203.0.113.7:6881")
					send(replay)
				}
				if p.counted != before || p.counted > moved {
					t.Fatalf("%s, seed %d, announce %d: counted %d, and %d after the replays, of %d", prefix, seed, i, before, p.counted, moved)
				}
			}
			if p.counted != moved && gapMs > 300_000 {
				t.Errorf("%s, seed %d: counted %d of %d", prefix, seed, p.counted, moved)
			}
		}
	}
}
