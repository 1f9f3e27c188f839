package v2

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/score/v2/balance"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/posterior"
)

// A closed period keeps the downloads that it has not paid out. They may be those of an uploader that
// reports later than the period could wait for. So from level 3 such a claim, if its own period leaves it
// unpaid, joins the two, and is weighed against the earlier claims as if it had come on time.

// rejoin is called when a period has been added to the closed ones.
func (s *scorer) rejoin() {
	last := len(s.closed) - 1
	done, first := &s.closed[last], last
	fromMs := done.ToMs
	for i := range done.accounts {
		if a := &done.accounts[i]; a.lateFromMs != 0 && float64(a.pooled()) > balance.Slack*float64(a.drawn) {
			fromMs = min(fromMs, a.lateFromMs)
		}
	}
	// Joining starts the wait for a lower bar again, so the length of the result is bounded.
	for i := last - 1; i >= 0 && done.storm == nil && done.short() > 0; i-- {
		p := &s.closed[i]
		if p.ToMs <= fromMs || p.storm != nil || done.ToMs-p.FromMs > closedAgeMax*s.stepMs {
			break
		}
		if len(p.accounts) > 0 && (s.contest(p, done) || p.keepsOthersBacking()) {
			first = i
		}
	}
	for i := first + 1; i <= last; i++ {
		if len(s.closed[i].accounts) > 0 { // or it has just been finished
			s.closed[first].absorb(&s.closed[i])
		}
	}
	s.closed = slices.Delete(s.closed, first+1, last+1)
}

// keepsOthersBacking reports whether a period has downloads left once its plausible claims are paid. If it has
// none, a late claim could only displace one of those, and a faker would gain by waiting for a tie.
func (p *period) keepsOthersBacking() bool {
	left := float64(p.received)
	for i := range p.accounts {
		a := &p.accounts[i]
		claim := posterior.Claim{Claimed: float64(a.pooled()), Most: min(a.reached(p), float64(p.received))}
		if claim.NearlyReceived() && !a.faker {
			left -= claim.Claimed
		} else {
			left -= float64(a.drawn)
		}
	}
	return left > (balance.Slack-1)*float64(p.received)
}
