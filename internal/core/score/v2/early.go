package v2

import (
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/balance"
)

// The open period's estimate cuts all claims alike, also those that are reported after the window. A claim that is
// larger than the gap then looks partly proved, although the later claims may be true and the whole cut its own.
// So from level 3 such a period stays open for them, and meanwhile pays only what they cannot take.

// laterClaims sums claims that are reported after the window. They may all have been sent in the open period,
// and the likely part would have been at an even rate.
type laterClaims struct{ all, likely float64 }

// laterClaims returns the sum over all members, and those in the order of the open accounts.
func (s *scorer) laterClaims() (sum laterClaims, own []laterClaims) {
	p := &s.open
	own = make([]laterClaims, len(p.accounts))
	for i := range s.in.Later {
		if c := &s.in.Later[i]; c.Uploaded > 0 && c.FromMs < p.ToMs {
			sent := balance.Transfer{Period: c.Period, Bytes: float64(c.Uploaded)}
			likely := sent.Within(model.Period{FromMs: c.FromMs, ToMs: p.ToMs})
			sum = laterClaims{sum.all + sent.Bytes, sum.likely + likely}
			if at := s.uploaders.Index(c.Member); at >= 0 {
				own[at] = laterClaims{own[at].all + sent.Bytes, own[at].likely + likely}
			}
		}
	}
	return sum, own
}

// deferredGap returns the most of the gap that the estimate has left to other members' later claims,
// among the accounts for which that changes much.
func (s *scorer) deferredGap(b *windowEvents, gap *balance.Gap) (most float64) {
	const provedShareMin = 0.1 // chosen
	p, claimed := &s.open, gap.Received+gap.Bytes
	if p.storm != nil || claimed == 0 || p.LengthMs() >= openAgeMax*s.stepMs {
		return 0
	}
	receivable := float64(p.received) + float64(s.history.Since(0).Spare) + gap.Excuse
	for i := range b.foreseen {
		receivable += b.foreseen[i].Bytes
	}
	for i := range b.Ahead {
		receivable += float64(b.Ahead[i].NextBytes)
	}
	sum, own := s.laterClaims()
	for i := range p.accounts {
		// They lack their share of the gap, and whatever no download that is still to come can cover.
		all, likely := sum.all-own[i].all, sum.likely-own[i].likely
		deferred := max(float64(likely*(gap.Bytes-gap.Excuse))/claimed, min(all, claimed+all-receivable-max(0, gap.Bytes)))
		if proved := p.accounts[i].reached(p) - gap.Bytes; min(deferred, proved) > gap.Tolerance() && deferred > provedShareMin*proved {
			most = max(most, deferred)
		}
	}
	return most
}

// beyondDispute returns how much more an account may draw, up to wanted, whatever the later claims take.
func (s *scorer) beyondDispute(a *assessment, e *entry, wanted int64) int64 {
	if a.period != &s.open || s.deferred == 0 {
		return wanted
	}
	return min(wanted, max(0, signed(e.reached(a.period)-a.Gap.Bytes-s.deferred)-e.drawn))
}
