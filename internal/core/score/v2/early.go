package v2

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/balance"
)

// The open period's estimate cuts all claims alike, also those that are reported after the window. A claim that is
// larger than the gap then looks partly proved, although the later claims may be true and the whole cut its own.
// So from level 3 such a period stays open for them, and meanwhile pays only what they cannot take.

// deferredGap returns the part of the gap that the estimate has left to the later claims of all but the largest claimant,
// or zero if that would change little.
func (s *scorer) deferredGap(b *windowEvents, gap *balance.Gap) float64 {
	const provedShareMin = 0.1 // chosen
	p, claimed := &s.open, gap.Received+gap.Bytes
	if p.storm != nil || len(p.accounts) == 0 || claimed == 0 || p.LengthMs() >= openAgeMax*s.stepMs {
		return 0
	}
	largest := slices.MaxFunc(p.accounts, func(a, b account) int { return cmp.Compare(a.reached(p), b.reached(p)) })
	// Of those claims, absent may have been sent in the period, and likely would have been at an even rate.
	var absent, likely float64
	for i := range s.in.Later {
		if c := &s.in.Later[i]; c.Uploaded > 0 && c.FromMs < p.ToMs && c.Member != largest.Member {
			sent := balance.Transfer{Period: c.Period, Bytes: float64(c.Uploaded)}
			absent, likely = absent+sent.Bytes, likely+sent.Within(model.Period{FromMs: c.FromMs, ToMs: p.ToMs})
		}
	}
	// They lack their share of the gap, and whatever no download that is still to come can cover.
	receivable := float64(p.received) + float64(s.history.Since(0).Spare) + gap.Excuse
	for i := range b.foreseen {
		receivable += b.foreseen[i].Bytes
	}
	for i := range b.Ahead {
		receivable += float64(b.Ahead[i].NextBytes)
	}
	deferred := max(float64(likely*(gap.Bytes-gap.Excuse))/claimed, min(absent, claimed+absent-receivable-max(0, gap.Bytes)))
	if proved := largest.reached(p) - gap.Bytes; min(deferred, proved) > gap.Tolerance() && deferred > provedShareMin*proved {
		return deferred
	}
	return 0
}

// beyondDispute returns how much more an account may draw, up to wanted, whatever the later claims take.
func (s *scorer) beyondDispute(a *assessment, e *entry, wanted int64) int64 {
	if a.period != &s.open || s.deferred == 0 {
		return wanted
	}
	return min(wanted, max(0, signed(e.reached(a.period)-a.Gap.Bytes-s.deferred)-e.drawn))
}
