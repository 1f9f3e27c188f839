package proof_test

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A record that cannot be read would stop every replica.
func TestNoRequestsLeaveASeriesUnreadable(t *testing.T) {
	t.Parallel()
	events := []model.Event{model.EventStarted, model.EventNone, model.EventNone, model.EventStopped, model.EventCompleted, model.EventPaused}
	for seed := range uint64(*oracleHistories) {
		random := rand.New(rand.NewPCG(seed, 51))
		amount := func() int64 {
			return []int64{0, random.Int64N(9), random.Int64N(1000), math.MaxInt64}[random.IntN(3+int(seed%2))]
		}
		var stored []byte
		var paid proof.Pair
		nowMs := int64(epochMs)
		for range 60 {
			a := announceOf([]string{unmeasured, "-qB4520-", "-TR3000-", "-TR4000-", "A2-1-36-"}[seed%5], events[random.IntN(len(events))], amount())
			a.Downloaded, a.Left, a.Key, a.URL = amount(), amount(), 1+random.Uint64N(1+seed%7), 1+random.Uint32N(2)
			a.Addr, a.Unread = netip.AddrPortFrom(a.Addr.Addr(), uint16(random.IntN(5)/4)), seed%3 > 0
			if a.Event == model.EventStarted && random.IntN(4) > 0 {
				a.Uploaded, a.Downloaded = 0, 0
			}
			nowMs += []int64{0, 900, intervalMs, 3 * intervalMs}[random.IntN(4)]
			var r proof.Record
			if err := r.Decode(stored); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			r.Observe(&a, proof.Arrival{NowMs: nowMs, Policy: &policy, Restored: r.Begun() && random.IntN(4) == 0})
			r.Lapse(&policy, func(ms int64) int64 { return nowMs - ms })
			if now := r.Paid(); now.Up < paid.Up || now.Down < paid.Down {
				t.Fatalf("seed %d: the count has fallen from %v to %v", seed, paid, now)
			}
			stored, paid = r.Append(nil), r.Paid()
		}
	}
}
