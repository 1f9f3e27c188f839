package v2

import (
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/judge/v2/conviction"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"slices"
)

// Referral says what about the member only staff can decide.
func (r *Record) Referral() ruling.Referral {
	switch {
	case r.Standing == ruling.Convicted:
		return ruling.ReferralNone
	case r.proven():
		return ruling.ReferralConvictionPending
	case r.atBar():
		return ruling.ReferralNewPasskey
	case r.KeepsBan():
	case r.guilt.CalledAtBar() && r.guilt.Splits():
		return ruling.ReferralSplitClaims
	case r.guilt.CalledAtBar():
		return ruling.ReferralNotDialled
	case r.referral != ruling.ReferralNotDialled && r.forStaff(&r.evasions.hasty) > 0:
		return ruling.ReferralHastyClaims
	}
	return r.referral
}

// Pardon pays for all that was withheld but so many bytes, and has the member judged afresh.
func (r *Record) Pardon(unpaid, nowMs int64) ruling.Entry {
	entry := ruling.Entry{Cause: ruling.CausePardon}
	r.Restore(&entry, r.Withheld()-unpaid)
	r.Standing, r.ConvictedAtMs = ruling.Good, 0
	r.guilt.Reset(nowMs)
	*r.State = State{speed: r.speed, allowance: r.allowance, excusedParts: r.excusedParts.afterPardon(), guilt: r.guilt, forgivenMs: r.speed.windows[0].startMs}
	return entry
}

// PardonOldest is Pardon under model.NamedReleases. What it leaves can be backed later like any other claim.
func (r *Record) PardonOldest(rest ruling.Rest, nowMs int64) ruling.Entry {
	var compensation ruling.Entry
	lost := within(r.Withheld()-rest.Bytes, r.Lost())
	r.Compensate(&compensation, lost, r.AverageWorth(lost))
	entry := r.Pardon(rest.Bytes, nowMs)
	entry.Awarded += compensation.Awarded

	backed := rest.BackedHeld + rest.BackedLost
	r.backing = backing{judged: rest.Bytes, unbacked: rest.Bytes - backed, dismissed: rest.Bytes - backed}
	r.backing.owe(backed, r.AverageWorth(backed))
	r.unheld.owed, r.pardonIsNamed = rest.BackedLost, r.forgivenMs > 0
	return entry
}

// Dismiss closes a suspect's case until new claims go unbacked. Held bytes stay held.
func (r *Record) Dismiss() {
	r.backing.dismissed, r.streak, r.referral = r.backing.unbacked, streak{}, ruling.ReferralNone
	r.evasions = evasions{}
	r.guilt.DismissCalled()
	r.reviewStanding()
}

// BanOnJudgment keeps a suspect suspect until staff lift their ban.
func (r *Record) BanOnJudgment() { r.Standing, r.referral = ruling.Suspect, ruling.ReferralBanned }

// ConfirmBan makes the ban a conviction's, so that it ends with that.
func (r *Record) ConfirmBan() { r.referral = ruling.ReferralNone }

// KeepsBan reports whether a ban stays although the member is not convicted.
func (s *State) KeepsBan() bool {
	return s.referral == ruling.ReferralBanned || s.referral == ruling.ReferralEarlierConviction
}

// Denies reports whether a host has denied any bytes that may still be unbacked.
func (s *State) Denies(host model.HostID) bool {
	return slices.ContainsFunc(s.hosts.denials, func(d denial) bool { return d.host == host })
}

// HasDenials is Denies for any host.
func (s *State) HasDenials() bool { return len(s.hosts.denials) > 0 }

// Void removes a revoked host's evidence, and reports whether there was any. It pays for
// the bytes that the host denied. A conviction that no longer stands is lifted, and the
// backed bytes that it cost are made up for.
func (r *Record) Void(host model.HostID, named ruling.Denied, policy *model.Policy) (ruling.Entry, bool) {
	entry := ruling.Entry{Cause: ruling.CauseVoid}
	denied, observed := r.hosts.void(host)
	observed = r.evasions.remove(func(seen observation) bool { return seen.host == host }) || observed
	observed = r.freeProofs.void(host) || observed
	believed, won := r.voidBeliefs(host), r.guilt.Void(host, policy)
	if !observed && !believed && !won {
		return entry, false
	}
	if r.Standing == ruling.Convicted && !r.proven() {
		r.Standing, r.ConvictedAtMs = ruling.Suspect, 0
	}
	if r.referral == ruling.ReferralRetesting && r.guilt.Status() == conviction.Below && policy.Follows(model.NewPasskeys) {
		r.referral = ruling.ReferralNone
	}
	r.believeNamed(named)
	r.believe(&entry, denied-named.Named, policy)
	r.reviewStanding()
	return entry, true
}

// believe takes the member's word against a revoked host's. That can pay a cheat, but no
// more than the host was assigned to take, which it could have minted anyway.
func (r *Record) believe(entry *ruling.Entry, denied int64, policy *model.Policy) {
	b, forfeited := &r.backing, min(r.unheldBytes(), r.Lost()-r.unheld.owed)
	denied = within(denied, b.unbacked-b.overCap-b.overSpeed)
	b.unbacked -= denied
	b.bound()
	repaid := within(b.advanced-b.payable(), denied)
	b.advanced -= repaid
	b.repayWorth(repaid)
	b.owe(denied-repaid, r.AverageWorth(denied-repaid))
	r.unheld.owed += within(denied-repaid, forfeited)
	r.refund(repaid)
	r.streak.release(denied)
	if !r.creditStopped(policy) {
		r.payOwed(entry)
	}
}

// believeNamed counts the bytes as backed, and owes the member those that were not paid.
func (r *Record) believeNamed(named ruling.Denied) {
	b := &r.backing
	believe := func(bytes int64) int64 {
		bytes = within(bytes, b.unbacked-b.overCap-b.overSpeed)
		b.unbacked -= bytes
		r.streak.release(bytes)
		return bytes
	}
	paid := believe(min(named.Paid, r.unheldBytes()))
	held, lost := believe(min(named.Held, r.JudgedHeld()-b.owed+r.unheld.owed)), believe(min(named.Lost, r.Lost()-r.unheld.owed))
	repaid := believe(min(named.Advanced, b.advanced))
	if paid|held|lost|repaid == 0 {
		return
	}
	b.advanced, b.excused = b.advanced-repaid, max(0, b.excused-repaid)
	b.repayWorth(repaid)
	r.refund(repaid)
	b.owe(held+lost, r.AverageWorth(held+lost))
	r.unheld.owed += lost
	b.bound()
}

// payRevokedDenials is for findings that arrive after their host's evidence was voided. From level 7 the ledger voids it again instead.
func (r *Record) payRevokedDenials(entry *ruling.Entry, f *evidence.Finding, policy *model.Policy) {
	for _, seen := range f.Hosts {
		if seen.Denied > 0 && policy.Revokes(seen.Host) && !policy.Follows(model.NamedDenials) {
			denied, _ := r.hosts.void(seen.Host)
			r.believe(entry, denied, policy)
		}
	}
}
