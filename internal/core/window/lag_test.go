package window

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A witness is given up at 60 s. The windows after that are due from 108 s on, but
// stand behind the one that waits for its reports until 158 s.
func TestWaitingBehindAnEarlierWindowIsNoLag(t *testing.T) {
	policy := model.DefaultPolicy(10_000, 30_000)
	b := Buffer{coverage: coverage{sessions: []*session{{closedAtMs: 60_000}}}}
	for atMs := int64(55_000); atMs < 140_000; atMs += policy.WindowMs {
		b.AddClaim(&evidence.Claim{Period: model.Period{FromMs: atMs - 1, ToMs: atMs}}, 0, &policy)
	}
	clock := &Clock{NowMs: 180_000}
	// The last two fell due after that wait, at 168 and 178 s.
	for i, wantMs := range []int64{22_000, 22_000, 22_000, 22_000, 22_000, 22_000, 22_000, 12_000, 2_000} {
		window, ready := b.Sealable(clock, &policy)
		openMs := b.LagMs(clock, &policy)
		b.Seal(b.Draft(window, clock, &policy))
		if sealedMs := b.LagMs(clock, &policy); !ready || openMs != wantMs || sealedMs != wantMs {
			t.Errorf("window %d, %+v: lag %d ms, and %d once sealed; want %d", i, window, openMs, sealedMs, wantMs)
		}
		b.sealed = nil
	}
}

func TestAWindowsTimeBoundsItsLagExactly(t *testing.T) {
	policy := model.DefaultPolicy(10_000, 30_000)
	for nowMs := int64(150_000); nowMs <= 160_000; nowMs += 1000 {
		for _, atMs := range []int64{50_001, 55_000, 60_000} {
			var b Buffer
			b.AddClaim(&evidence.Claim{Period: model.Period{FromMs: atMs - 1, ToMs: atMs}}, 0, &policy)
			clock := &Clock{NowMs: nowMs}
			lagMs := b.LagMs(clock, &policy)
			if less, same := LagsOverThroughMs(lagMs-1, clock, &policy), LagsOverThroughMs(lagMs, clock, &policy); atMs > less || atMs <= same {
				t.Errorf("at %d a claim of %d lags %d ms, between the bounds %d and %d", nowMs, atMs, lagMs, same, less)
			}
		}
	}
}
