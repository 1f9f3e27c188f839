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

// Conviction returns the bets, for reading.
func (s *State) Conviction() *conviction.Record { return &s.guilt }

func (s *State) proven() bool { return s.guilt.Status() == conviction.Proven }

func (s *State) atBar() bool { return s.proven() || s.guilt.Status() == conviction.AtBar }

func (s *State) auditsSuspicious() bool { return s.guilt.LogEValue() >= exact.Log(suspiciousEValue) }

// Evidence returns the case against the member.
func (r *Record) Evidence(policy *model.Policy) ruling.Evidence {
	bets := r.guilt.Summary(policy)
	return ruling.Evidence{
		ClosedLogE: ruling.Hundredths(r.guilt.LogEValue()), Threshold: ruling.Hundredths(bets.LogThreshold),
		BackedRatio: ruling.Hundredths(r.belief.BackedRatio()), Swarms: r.gaps.Swarms(), Hosts: len(bets.Hosts),
		Wins: bets.Wins, Losses: bets.Losses, Passed: r.guilt.Passed(), Isolations: r.isolations.Summary(),
	}
}
