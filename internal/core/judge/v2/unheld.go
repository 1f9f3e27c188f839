package v2

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// unheld describes the bytes that stopped being held while nothing backed them: they expired,
// a conviction forfeited them, or the observing stage paid them. Their swarms do not know
// that, and may still back them. A member's held bytes are one pool, so such backing must
// be kept from paying the others.
//
// From level 5 a ruling.Cover says which backing that is. Where it is not known which bytes left the pool, they are taken to be those that could
// still be paid. That errs toward holding, which a pardon can undo.
type unheld struct {
	// windows covers the starts of the windows that judged them.
	windows model.Period
	// excused is the part that the allowance would have paid, and owed the part of
	// backing.owed that is forfeited.
	excused, owed int64
}

func (u *unheld) Code(c *codec.Coder) {
	used := *u != unheld{}
	codec.Bool(c, &used)
	if used {
		u.windows.Code(c)
		codec.Int(c, &u.excused)
		codec.Int(c, &u.owed)
	}
}

// unheldBytes returns the unbacked bytes that neither are held nor were paid by the allowance.
func (r *Record) unheldBytes() int64 {
	b := &r.backing
	return max(0, model.Add(b.unbacked-b.advanced, b.owed-r.unheld.owed)-r.JudgedHeld())
}

// advanceable returns the held bytes that the allowance may pay.
func (r *Record) advanceable() int64 {
	return max(0, r.backing.payable()-r.backing.advanced-r.unheld.excused)
}

// boundExcuses takes the excuses that the held bytes cannot have for those of unheld ones.
func (r *Record) boundExcuses(cover *ruling.Cover) {
	if cover != nil && cover.Bounded {
		r.unheld.excused += max(0, r.advanceable()-cover.AdvanceMax)
	}
}

// noteForfeit is called when bytes of windows up to latestMs have been forfeited.
func (r *Record) noteForfeit(bytes, latestMs int64) {
	if bytes == 0 {
		return
	}
	u := &r.unheld
	u.windows = model.Period{ToMs: max(u.windows.ToMs, latestMs)}
	owed := within(bytes, r.backing.owed-u.owed)
	u.owed, u.excused = u.owed+owed, u.excused+min(bytes-owed, r.advanceable())
}

// noteObserved is called when the observing stage has paid bytes that nothing backs.
func (r *Record) noteObserved(f *evidence.Finding, bytes int64) {
	if bytes == 0 {
		return
	}
	u := &r.unheld
	if r.unheldBytes() <= bytes {
		u.windows = model.Period{FromMs: f.WindowStartMs, ToMs: f.WindowStartMs}
	}
	u.windows = model.Period{FromMs: min(u.windows.FromMs, f.WindowStartMs), ToMs: max(u.windows.ToMs, f.WindowStartMs)}
	u.excused += within(f.Excused, min(bytes, r.advanceable()))
}

// divideRelease sets what a grant's late backing is worth, and takes out of it the backing for
// unheld bytes, of which there were so many. A release of unknown age, as from version 1, may be theirs.
func (r *Record) divideRelease(f *evidence.Finding, g *grant, unheldBytes int64) {
	released, weighted := max(0, f.Released), max(0, f.ReleasedWeighted)
	old, oldWeighted := released, weighted
	for _, part := range f.Releases {
		if heldMs := f.WindowStartMs - part.AgeMs; heldMs < r.unheld.windows.FromMs || heldMs > r.unheld.windows.ToMs {
			old, oldWeighted = old-within(part.Bytes, old), oldWeighted-within(part.Weighted, oldWeighted)
		}
	}
	if g.unheld = min(old, unheldBytes, g.released); g.cover != nil {
		g.unheld, old, oldWeighted = min(g.cover.Unheld+g.cover.Advanced-g.repaid, g.released), released, weighted
	}
	g.unheldWeighted = model.Scale(oldWeighted, g.unheld, old)
	g.released -= g.unheld
	g.releasedWeighted = model.Scale(weighted-g.unheldWeighted, g.released, released-g.unheld)
	r.unheld.excused = within(r.unheld.excused-within(-f.Excused, g.unheld), r.backing.payable()-r.backing.advanced)
}

// Expire forfeits the held bytes that are older than the policy allows.
func (r *Record) Expire(policy *model.Policy, nowMs int64) ruling.Entry {
	latestMs := r.LatestWindowHeldBy(nowMs - policy.HeldExpiryMs)
	entry := r.Balance.Expire(policy, nowMs)
	r.noteForfeit(entry.Forfeited, latestMs)
	return entry
}
