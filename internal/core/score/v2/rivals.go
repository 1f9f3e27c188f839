package v2

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/belief"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/downloads"
)

// A claim that fits the downloads may be false all the same, if their real sender has yet to report. Credit cannot
// be taken back, so from level 4 an unproved claim waits for its rivals: the other members that were there while
// its period's downloads ran, and that have not been heard since. The wait ends when
//
//   - each has left the peer lists, or has announced, and rejoin has weighed its claim with the period's,
//   - the member sends a good piece, for which its held bytes have it asked, or
//   - the period reaches rivalAgeMax.
//
// Meanwhile its share is in escrow: it counts as drawn, so that nothing else changes unless a rival disputes it.

// rivalry is what a period keeps for that.
type rivalry struct {
	// waits is set while one of its claims does, and waited once one has.
	waits, waited bool
	// late is set if one of its claims took longer than a window waits.
	late bool
}

func (r *rivalry) Code(c *codec.Coder) { codec.Flags(c, &r.waits, &r.waited, &r.late) }

func (r *rivalry) absorb(next rivalry) {
	*r = rivalry{r.waits || next.waits, r.waited || next.waited, r.late || next.late}
}

// notePresence is the stage of that name.
func (s *scorer) notePresence(b *windowEvents, fresh bool) {
	for i := range b.transfers {
		if t := &b.transfers[i]; t.Member != 0 && t.FromMs < s.in.Window.ToMs {
			s.downloading.add(model.Period{FromMs: t.FromMs, ToMs: min(t.ToMs, s.in.Window.ToMs)})
		}
	}
	s.noteLateClaims()
	s.followFirstSeeder(fresh)
}

// afterRivals is the stage of that name.
func (s *scorer) afterRivals(a *assessment, e *entry, drawn int64) (paid int64) {
	e.escrow += drawn
	if open := e.escrow > 0 || e.drawn < e.pooled(); open && s.mustWait(a, e) {
		e.awaitsRival, e.onlyWaits = true, e.onlyWaits || e.escrow > 0 && 2*e.drawn > e.pooled()
		a.period.rivalry.waits, a.period.rivalry.waited = true, true
		return 0
	}
	if e.unknown && a.Age > 0 {
		return 0 // nothing is paid without its record
	}
	paid, e.escrow = e.escrow, 0
	return paid
}

func (s *scorer) mustWait(a *assessment, e *entry) bool {
	exempt := a.period.storm != nil || e.prior.Convicted || e.proved()
	return !exempt && s.hasUnheardRival(a, e.Member)
}

// proved reports whether the member has sent a good piece, or has a good record from its other claims.
func (e *entry) proved() bool {
	return e.sendsGoodData() || e.belief.Usual()[belief.Faker] < trustedBelow
}

// rivalAgeMax matters only at short intervals, where a silent peer stays listed for many of them.
func (p *period) rivalAgeMax() int64 {
	const unauditedAge = 4 // derived: at the usual interval a listing has run out by then
	if p.auditable {
		return unaskedAge
	}
	return unauditedAge
}

func (s *scorer) hasUnheardRival(a *assessment, member model.MemberID) bool {
	if a.Age > 0 && !a.wasWaiting {
		return false
	}
	beforeMs := s.rivalsBeforeMs(a.period)
	isRival := func(u evidence.Unheard) bool { return u.Member != member && u.HeardAtMs < beforeMs }
	if a.Age < a.period.rivalAgeMax() && slices.ContainsFunc(s.in.Presence.Unheard, isRival) {
		return true
	}
	return a.Age < a.period.rivalAgeMax()+openAgeMax && slices.ContainsFunc(s.lateClaimants(a), isRival)
}

// rivalsBeforeMs returns the time before which a rival was last heard. Where no audit can end the wait,
// only a member counts that has not been heard since the downloads began, and so may have sent all of them.
func (s *scorer) rivalsBeforeMs(p *period) int64 {
	beforeMs := min(p.ToMs, s.downloading.toMs)
	if !p.auditable {
		return min(beforeMs, s.downloading.pause.ToMs+s.in.Policy.GraceMs())
	}
	return beforeMs
}

// lateClaimants returns the two members with the earliest claims that came too late for a period, and
// that are still to be weighed. One of two is another member's, whoever asks.
func (s *scorer) lateClaimants(a *assessment) []evidence.Unheard {
	if a.lateClaimants != nil {
		return a.lateClaimants
	}
	late := []evidence.Unheard{}
	for i := range s.in.Later {
		if c := &s.in.Later[i]; s.isLate(c) {
			late = append(late, evidence.Unheard{Member: c.Member, HeardAtMs: c.FromMs})
		}
	}
	for i := 0; i < len(s.open.accounts) && a.period != &s.open; i++ {
		if acc := &s.open.accounts[i]; acc.lateFromMs != 0 {
			late = append(late, evidence.Unheard{Member: acc.Member, HeardAtMs: acc.lateFromMs})
		}
	}
	slices.SortStableFunc(late, func(a, b evidence.Unheard) int { return cmp.Compare(a.HeardAtMs, b.HeardAtMs) })
	late = slices.CompactFunc(late, func(a, b evidence.Unheard) bool { return a.Member == b.Member })
	a.lateClaimants = late[:min(2, len(late))]
	return a.lateClaimants
}

// overdue is the stage of that name: all that the leechers lack who have not been heard since a period. Their announces
// may have been refused, and their last rate says little of what they took. It pays nothing.
// Once they report, what they took stands in for that, until a window has entered it.
func (s *scorer) overdue(p *period) (bytes float64) {
	for i := range s.downloads.Active {
		if d := &s.downloads.Active[i]; d.Silent && d.ToMs <= p.ToMs {
			bytes += float64(d.Left)
		}
	}
	for _, reported := range [...][]downloads.Download{s.reported.Entered, s.reported.Foreseen} {
		for _, d := range reported {
			if d.FromMs <= p.ToMs && d.LengthMs() > s.in.Policy.DueAfterMs() {
				bytes += float64(d.Backing)
			}
		}
	}
	return bytes
}

// displaced is the stage of that name. Late downloads go to the claims that waited longest, so a leecher
// whose own announce was late can find the others' downloads spent, and only its own left, which cannot back it.
func (s *scorer) displaced(a *assessment, e *entry) int64 {
	if e.lateFromMs == 0 || a.storm != nil {
		return 0
	}
	return min(s.downloads.Backed(e.Member), exact.Amount(e.reached(a.period)))
}
