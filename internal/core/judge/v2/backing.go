package v2

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// backing says how much of a member's claims since its last pardon is backed,
// whatever was paid for them.
type backing struct {
	judged int64
	// unbacked is the part of judged that nothing backs. The next seven are parts of it.
	unbacked int64
	// excused is believed all the same, and advanced is what the allowance paid of that.
	excused, advanced int64
	// explained has an innocent cause, believed or not.
	explained int64
	// unproved rests on free downloads whose members have not shown that they hold the data.
	unproved int64
	// overCap and overSpeed are past a limit, so no swarm can release them.
	overCap, overSpeed int64
	// dismissed is what staff have looked at.
	dismissed int64
	// owed is backed, but was not paid because credit was stopped. owedWeighted is its worth.
	owed, owedWeighted int64
	// advancedWeighted is what was awarded for advanced. It is kept once weighsAdvances is set, from level 3.
	advancedWeighted int64
	weighsAdvances   bool
}

func (b *backing) code(c *codec.Coder, lifetimeJudged int64) {
	codec.Near(c, &b.judged, lifetimeJudged)
	advanced := b.advanced
	if b.weighsAdvances && advanced > 0 {
		advanced = -advanced // no amount is negative, so the sign says that its worth follows
	}
	for _, amount := range [...]*int64{&b.unbacked, &b.excused, &advanced, &b.explained, &b.unproved, &b.overCap, &b.overSpeed, &b.dismissed, &b.owed} {
		codec.Int(c, amount)
	}
	if b.owed != 0 {
		codec.Int(c, &b.owedWeighted)
	}
	if c.Decoding() {
		b.advanced, b.weighsAdvances = max(advanced, -advanced), advanced < 0
	}
	if advanced < 0 {
		codec.Near(c, &b.advancedWeighted, b.advanced)
	}
}

func (b *backing) owe(bytes, weighted int64) {
	b.owed, b.owedWeighted = model.Add(b.owed, bytes), model.Add(b.owedWeighted, weighted)
}

// grant is a finding's bytes once the member's record has been applied.
type grant struct {
	// claimed is less than the finding's only when the totals have saturated.
	claimed int64
	// backed is the part of claimed to pay, and released is of earlier claims.
	backed, released int64
	// repaid is late backing for bytes that the allowance has paid, and is no part of released.
	repaid int64
	// unheld is late backing for bytes that are no longer held, and is no part of released.
	unheld int64
	// These are what released and unheld are worth.
	releasedWeighted, unheldWeighted int64
	// overCap and overSpeed are the bytes that are past the limits.
	overCap, overSpeed int64
	// cover is nil if the fate of the released bytes has to be inferred from the sums.
	cover *ruling.Cover
}

// unheldButPaid returns the part of unheld that is known to be paid.
func (g *grant) unheldButPaid() int64 {
	if g.cover == nil {
		return 0
	}
	return g.cover.Released
}

// grant bounds a finding by the record, since no finding may back more than was claimed.
func (b *backing) grant(f *evidence.Finding, cover *ruling.Cover, pending int64) grant {
	claimed, released := within(f.Claimed, pending), f.Released
	if cover != nil {
		if released -= cover.Pardoned; cover.Pooled {
			cover = nil
		}
	}
	return grant{claimed: claimed, backed: within(f.Backed, claimed), released: within(released, b.unbacked-b.overCap-b.overSpeed), cover: cover}
}

// add books a grant. It returns how many of the released bytes the allowance had
// already paid for, which must not be paid again.
func (b *backing) add(f *evidence.Finding, g *grant, policy *model.Policy) (repaid int64) {
	earlier := b.unbacked - g.released
	b.judged += g.claimed
	b.unbacked += g.claimed - g.backed - g.released
	b.overCap, b.overSpeed = b.overCap+g.overCap, b.overSpeed+g.overSpeed
	b.excused, b.explained = shifted(b.excused, f.Excused), shifted(b.explained, f.Explained)
	b.unproved = max(0, b.unproved-g.released)
	if f.Hold == evidence.HoldUnproved {
		b.unproved += g.claimed - g.backed
	}
	b.bound()
	repaid = within(b.advanced-b.payable(), g.released)
	if policy.Follows(model.NamedBacking) {
		// This finding's own claim may be excused too, and nothing was advanced for that yet.
		repaid = max(repaid, within(b.advanced-earlier, g.released))
	}
	if g.cover != nil {
		repaid = min(g.cover.Advanced, g.released, b.advanced)
	}
	b.advanced -= repaid
	return repaid
}

// bound keeps the parts of unbacked within it.
func (b *backing) bound() {
	open := b.unbacked - b.overCap - b.overSpeed
	b.excused, b.explained, b.dismissed = min(b.excused, open), min(b.explained, open), min(b.dismissed, b.unbacked)
	b.unproved = min(b.unproved, open)
}

// payable is the most that the allowance may have paid.
func (b *backing) payable() int64 { return b.excused + b.overCap }

// innocent is the unbacked bytes with a known innocent cause.
func (b *backing) innocent() int64 { return max(b.excused, b.explained) }

// within returns amount, but at most limit and at least zero.
func within(amount, limit int64) int64 { return max(0, min(amount, limit)) }

// shifted adds a change of either sign to an amount, which stays between 0 and 2^63-1.
func shifted(amount, change int64) int64 {
	if change < 0 {
		return max(0, amount+change)
	}
	return model.Add(amount, change)
}

// Owed returns the backed bytes that wait because credit is stopped.
func (s *State) Owed() int64 { return s.backing.owed }

// Unbacked returns the bytes that nothing backs.
func (s *State) Unbacked() int64 { return s.backing.unbacked }

// Advanced returns the part of those that the allowance has paid.
func (s *State) Advanced() int64 { return s.backing.advanced }

// TooFast returns the part of them that was past the limit on speed.
func (s *State) TooFast() int64 { return s.backing.overSpeed }
