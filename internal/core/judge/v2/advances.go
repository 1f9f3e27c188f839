package v2

import (
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// The allowance pays for some of a member's unbacked bytes, and nobody knows which. So from level 3
// its advances are worth the average multiplier of those bytes, and each release corrects for the
// change in that average. Backed bytes thus end up paid at exactly their own multiplier.

// payEarlier credits a finding's late backing by the rules of level 3.
func (r *Record) payEarlier(entry *ruling.Entry, f *evidence.Finding, g *grant) {
	b, held := &r.backing, r.JudgedHeld()
	before := b.advanced + g.repaid
	if !b.weighsAdvances {
		b.weighsAdvances, b.advancedWeighted = true, before
		if r.Withheld() > 0 {
			b.advancedWeighted = r.AverageWorth(before)
		}
	}
	if before == 0 || g.released+g.repaid == 0 || g.released > held || r.Lost() > 0 || g.unheld > 0 || b.owed > 0 {
		b.advancedWeighted = model.Scale(b.advancedWeighted, b.advanced, before)
		r.ReleaseParts(entry, g.released, g.releasedWeighted, heldParts(f))
		return
	}
	all, backed := model.Add(r.HeldWorth(), b.advancedWeighted), model.Scale(max(0, f.ReleasedWeighted), g.released+g.repaid, f.Released)
	rest := max(0, all-backed)
	stillHeld := model.Scale(rest, held-g.released, held-g.released+b.advanced)
	due := max(0, r.HeldWorth()-stillHeld)
	if g.released == 0 {
		r.PayHeldWorth(entry, due)
	} else {
		r.ReleaseParts(entry, g.released, due, heldParts(f))
	}
	b.advancedWeighted = max(0, rest-r.HeldWorth())
}

// repayWorth is called when so many advanced bytes have been backed outside payEarlier.
func (b *backing) repayWorth(repaid int64) {
	b.advancedWeighted = model.Scale(b.advancedWeighted, b.advanced, b.advanced+repaid)
}

// advanceEarlier pays what the allowance now covers of earlier claims, by the rules of level 3.
func (r *Record) advanceEarlier(entry *ruling.Entry, policy *model.Policy, nowMs int64) {
	before := r.HeldWorth()
	r.ReleaseParts(entry, r.advance(r.JudgedHeld(), policy, nowMs), -1, nil)
	r.backing.advancedWeighted = model.Add(r.backing.advancedWeighted, before-r.HeldWorth())
}

// heldParts returns the windows that a finding's late backing is for.
func heldParts(f *evidence.Finding) (parts []ruling.HeldPart) {
	for _, release := range f.Releases {
		parts = append(parts, ruling.HeldPart{WindowMs: f.WindowStartMs - release.AgeMs, Bytes: release.Bytes})
	}
	return parts
}
