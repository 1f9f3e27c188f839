package v2

import (
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/judge/v2/conviction"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// suspiciousEValue is chosen: at most one honest member in a thousand ever reaches it.
const suspiciousEValue = 1000

// ObserveTrials bets on a finding's closed audits. Call it before Apply, for every finding.
func (r *Record) ObserveTrials(f *evidence.Finding, passkeyUse conviction.PasskeyUse, policy *model.Policy, nowMs int64) {
	before := r.guilt.Status()
	r.guilt.Observe(f.InfoHash, f.Trials, passkeyUse, policy, nowMs)
	r.isolations.Observe(f.Trials)
	if before != conviction.Retesting && r.guilt.Status() == conviction.Retesting && r.referral == ruling.ReferralNone {
		r.referral = ruling.ReferralRetesting
	}
}

// NoteNewPasskey does what the first trial under a new passkey would.
func (r *Record) NoteNewPasskey(policy *model.Policy) ruling.Entry {
	if r.guilt.Retest(); r.guilt.Status() == conviction.Retesting && r.referral == ruling.ReferralNone {
		r.referral = ruling.ReferralRetesting
	}
	r.reviewStanding()
	return r.Resume(policy)
}

// NoteOldPasskey does what a further trial under the stopped passkey would.
func (r *Record) NoteOldPasskey() {
	r.guilt.EndRetest()
	r.reviewStanding()
}

// UpgradeBets brings the bets to the policy's rules. A case that no longer stands under them goes to staff.
func (r *Record) UpgradeBets(policy *model.Policy) {
	wasProven, wasAtBar := r.proven(), r.atBar()
	r.guilt.Upgrade(policy)
	switch {
	case r.Standing == ruling.Convicted && wasProven && !r.proven():
		r.Standing, r.ConvictedAtMs, r.referral = ruling.Suspect, 0, ruling.ReferralEarlierConviction
	case wasAtBar && !r.atBar() && !r.KeepsBan():
		r.referral = ruling.ReferralNotDialled
	}
}

// Attribute says whether the bets are known to be the owner's. A conviction that has been made stands either way.
func (r *Record) Attribute(owned bool, policy *model.Policy) {
	if r.Standing != ruling.Convicted {
		r.guilt.Attribute(owned, policy)
	}
}

// Resume pays what is owed, unless credit is still stopped. The member may never have another finding.
func (r *Record) Resume(policy *model.Policy) (entry ruling.Entry) {
	if policy.Follows(model.DialledTrials) && !r.creditStopped(policy) {
		r.payOwed(&entry)
	}
	if !entry.Empty() {
		entry.Cause = ruling.CauseRelease
	}
	return entry
}

// Conviction returns the bets, for reading.
func (s *State) Conviction() *conviction.Record { return &s.guilt }

func (s *State) proven() bool { return s.guilt.Status() == conviction.Proven }

func (s *State) atBar() bool { return s.proven() || s.guilt.Status() == conviction.AtBar }

func (s *State) auditsSuspicious() bool {
	return max(s.guilt.LogEValue(), s.guilt.CalledLogEValue()) >= exact.Log(suspiciousEValue)
}

// Evidence returns the case against the member.
func (r *Record) Evidence(policy *model.Policy) ruling.Evidence {
	bets := r.guilt.Summary(policy)
	var called *ruling.CalledBets
	if s := r.guilt.CalledSummary(policy); s.Wins+s.Losses > 0 {
		called = &ruling.CalledBets{LogE: ruling.Hundredths(r.guilt.CalledLogEValue()), Hosts: len(s.Hosts), Wins: s.Wins, Losses: s.Losses}
	}
	return ruling.Evidence{
		ClosedLogE: ruling.Hundredths(r.guilt.LogEValue()), Threshold: ruling.Hundredths(bets.LogThreshold),
		BackedRatio: ruling.Hundredths(r.belief.BackedRatio()), Swarms: r.gaps.Swarms(), Hosts: len(bets.Hosts),
		Wins: bets.Wins, Losses: bets.Losses, Passed: r.guilt.Passed(), Called: called, Isolations: r.isolations.Summary(),
	}
}
