package v1

import (
	"math"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
)

// observeClosed bets that an excess follows the draw. An honest member's excess is
// its traffic with peers that the tracker cannot see, which showing it a witness
// cannot raise. So the odds are fair whatever the member is like.
//
// Part of the stake goes on the size of the take as well: a client that claims a
// fixed multiple gives that away, and an honest excess matches at most one size.
func (b *bets) observeClosed(s *evidence.Sample, swarm ruling.Key) {
	if !s.Adverse {
		if !s.Shown {
			b.idleExcess -= b.idleExcess / 4
		}
		return
	}
	chance, excess := float64(s.ShownPercent)/100, float64(s.Excess)
	// A steady trickle must not hide a flood, so an excess counts by how far it passes the usual one.
	weight := excess / (excess + float64(b.idleExcess))
	odds := 0.0
	if s.Shown {
		odds = b.sizeOdds(s, chance) / chance
		b.closedSwarms.Add(swarm)
	} else {
		b.idleExcess += (s.Excess - b.idleExcess) / 4
	}
	b.credit(gain{host: s.Host, closed: b.closed.bet(1 - weight + float64(weight*payoff(odds)))})
}

// sizeOdds returns what the bet on the take's size makes of a stake of 1, and
// learns the multiple for the next one.
func (b *bets) sizeOdds(s *evidence.Sample, chance float64) float64 {
	if s.TakeLevels < 2 || s.TakeLevel == 0 || s.TakeStepBytes <= 0 {
		return 1
	}
	odds, steps := 1.0, float64(s.Excess)/float64(s.TakeStepBytes)
	if b.ratioPPM > 0 {
		share := 0.1
		if b.ratioHeld {
			share = 0.5
		}
		// A larger share would not be fair to a member whose excess falls as the take rises.
		share = min(share, 1-chance)
		odds = 1 - share
		b.ratioHeld = math.Round(steps*1e6/float64(b.ratioPPM)) == float64(s.TakeLevel)
		if b.ratioHeld {
			odds += float64(share * float64(s.TakeLevels))
		}
	}
	b.ratioPPM = exact.Amount(steps * 1e6 / float64(s.TakeLevel))
	return odds
}
