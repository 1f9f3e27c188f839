package v2

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/belief"
)

// A storm's founders have all met, so the excess in one's trial can be the tail of a block for another that
// still leeches. It can as well be inflation, and a whole storm's pay waits for such trials. So they enter the belief
// that moves credit. From the first of them on, standing rests on a second belief that has all else.

// standingBelief returns the belief that standing rests on.
func (s *State) standingBelief() *belief.Belief {
	if s.withoutFounders != nil {
		return s.withoutFounders
	}
	return &s.belief
}

func (s *State) learnBeliefs(f *evidence.Finding, policy *model.Policy) {
	besideFounder := func(t evidence.Trial) bool {
		_, usable := t.Multiple()
		return usable && t.BesideFounder
	}
	if s.withoutFounders != nil || slices.ContainsFunc(f.Trials, besideFounder) {
		rest := *f
		rest.Trials = slices.DeleteFunc(slices.Clone(f.Trials), besideFounder)
		s.withoutFounders = new(*s.standingBelief())
		updateBelief(s.withoutFounders, &rest, policy)
	}
	updateBelief(&s.belief, f, policy)
}

// voidBeliefs is belief.Belief.Void for both.
func (s *State) voidBeliefs(host model.HostID) bool {
	if s.withoutFounders != nil {
		s.withoutFounders = new(*s.withoutFounders)
		s.withoutFounders.Void(host) // its hosts are among the other's
	}
	return s.belief.Void(host)
}

// codeReferral codes the referral, and in four bits above it whether the second belief, the passes owed, the evasions and the sections follow.
func (s *State) codeReferral(c *codec.Coder) {
	const follows, owes, lists, extended ruling.Referral = 1 << 6, 1 << 5, 1 << 4, 1 << 7
	both := s.referral
	if s.withoutFounders != nil {
		both |= follows
	}
	if s.passesOwed != (passesOwed{}) {
		both |= owes
	}
	if !s.evasions.empty() {
		both |= lists
	}
	if s.hasSections() {
		both |= extended
	}
	if codec.Uint(c, &both); c.Decoding() {
		s.referral, s.withoutFounders, s.passesOwed, s.evasions = both&^(follows|owes|lists|extended), nil, passesOwed{}, evasions{}
		s.clearSections()
		if both&follows != 0 {
			s.withoutFounders = new(belief.Belief)
		}
	}
	if s.withoutFounders != nil {
		s.withoutFounders.Code(c)
	}
	if both&owes != 0 {
		s.passesOwed.Code(c)
	}
	if both&lists != 0 {
		s.evasions.Code(c)
	}
	if both&extended != 0 {
		codec.Sections(c, s.sections()...)
	}
}
