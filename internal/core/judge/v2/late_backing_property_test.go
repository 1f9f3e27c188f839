package v2_test

import (
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// heldClaim is what a swarm has yet to back of one window's claim.
type heldClaim struct {
	windowMs, bytes, percent int64
	// gone is set once it has expired, or if the observing stage paid it.
	gone bool
}

// Lies, which nothing ever backs, lie among claims that are backed late and in any order.
func TestLateBackingNeverPaysMoreThanItIsWorth(t *testing.T) {
	for seed := range uint64(500) {
		m, random := newMember(t), rand.New(rand.NewPCG(seed, 0))
		expires, observes := seed%2 == 1, seed%4 >= 2
		var claims []heldClaim
		var due int64
		back := func(c *heldClaim, bytes int64) {
			m.back(c.windowMs, bytes, c.percent)
			if c.bytes -= bytes; !c.gone {
				due += bytes * c.percent / 100
			}
		}
		for step := range 40 {
			switch draw := random.IntN(10); {
			case draw < 5:
				c := heldClaim{bytes: (1 + random.Int64N(10)) * giB, percent: 100 * random.Int64N(3), gone: observes && step < 10}
				m.policy.Enforcement = model.EnforceConvict
				if c.gone {
					m.policy.Enforcement, due = model.EnforceObserve, due+c.bytes*c.percent/100
				}
				m.claimAt(c.percent, unbacked(c.bytes))
				if c.windowMs = m.nowMs; draw < 3 {
					claims = append(claims, c)
				}
			case draw < 9 && len(claims) > 0:
				c := &claims[random.IntN(len(claims))]
				back(c, c.bytes/giB/(1+random.Int64N(2))*giB)
			case expires:
				m.expire()
				for i := range claims {
					claims[i].gone = true
				}
			}
			if m.Awarded > due+miB {
				t.Fatalf("seed %d, step %d: %d MiB are awarded, and %d are due", seed, step, m.Awarded/miB, due/miB)
			}
		}
		for i := range claims {
			back(&claims[i], claims[i].bytes)
		}
		if max(m.Awarded-due, due-m.Awarded) > miB {
			t.Fatalf("seed %d: in the end %d MiB are awarded, and %d are due", seed, m.Awarded/miB, due/miB)
		}
	}
}
