package v1

import (
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/frozen/score/v1/blame"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Apply judges one finding, whose usage must have been passed to Claim before.
// The outcome and the new record depend only on the arguments.
func (r *Record) Apply(f *evidence.Finding, policy *model.Policy, nowMs int64) ruling.Outcome {
	uplink := r.pace.observe(f)
	r.learn(f, policy, nowMs)
	b := r.back(f)
	// A conviction always comes with a verdict, and never in a window with missing reports.
	canConvict := f.Claimed > 0 && !f.ReportsMissing && policy.Enforcement == model.EnforceConvict
	if canConvict && r.Standing != ruling.Convicted && !policy.ConvictionsPaused && r.bets.convict(policy) {
		r.Standing, r.ConvictedAtMs = ruling.Convicted, nowMs
	}

	out := ruling.Outcome{HasVerdict: f.Claimed > 0, Later: ruling.Entry{Cause: ruling.CauseRelease}}
	v := ruling.Verdict{
		InfoHash: f.InfoHash, WindowStartMs: f.WindowStartMs, Claimed: b.claimed,
		Uplink: uplink, Balance: f.BalanceResidual, Witness: f.WitnessResidual, ReportsMissing: f.ReportsMissing,
	}
	if r.Standing == ruling.Convicted && policy.Enforcement != model.EnforceObserve {
		r.deny(&out, &v, f, canConvict, policy, nowMs)
	} else {
		r.allow(&out, &v, f, b, policy, nowMs)
	}
	r.reviewStanding()
	if out.Later.Empty() {
		out.Later = ruling.Entry{}
	}
	if out.HasVerdict {
		v.Credited, v.Suspect = out.Credit.Credited, r.Standing == ruling.Suspect
		v.LogValue = exact.Fix(r.bets.logValue())
		out.Verdict = v
	}
	return out
}

// possessionPeriods is for how many windows a proof or refutation of possession lasts.
const possessionPeriods = 7 * 48

// learn adds a finding's evidence to the record.
func (r *Record) learn(f *evidence.Finding, policy *model.Policy, nowMs int64) {
	r.memberBelief.Learn(&f.BeliefUpdate)
	if r.Standing != ruling.Convicted {
		r.bets.backed = r.Judged-r.credit.unbacked > r.Judged/backedOneIn
	}
	if f.Closed > 0 {
		r.memberBelief.LearnSize(f.Closed)
	}
	if nowMs-r.possessionAtMs > possessionPeriods*policy.WindowMs {
		r.possession, r.possessionAtMs = evidence.PossessionUnknown, 0
	}
	for i := range f.Samples {
		s := &f.Samples[i]
		if policy.Revokes(s.Host) {
			continue
		}
		r.bets.observe(s, f.InfoHash)
		if s.Test == evidence.TestBalance || s.Test == evidence.TestClosed {
			continue
		}
		r.heard |= hostBit(s.Host)
		if !s.Adverse {
			r.servedBy, r.possession, r.possessionAtMs = s.Host, evidence.PossessionProved, nowMs
		} else if s.Test == evidence.TestPossession {
			r.possession, r.possessionAtMs = evidence.PossessionRefuted, nowMs
		}
	}
	r.gaps.Observe(f)
}

func hostBit(host model.HostID) uint64 { return 1 << (host % 64) }

// allow credits what is backed, and holds the rest.
func (r *Record) allow(out *ruling.Outcome, v *ruling.Verdict, f *evidence.Finding, b backing, policy *model.Policy, nowMs int64) {
	r.Release(&out.Later, b.released, model.Scale(f.ReleasedWeighted, b.released, f.Released))
	r.Judged += b.claimed
	believed := b.now + r.advance(b.claimed-b.now)
	credited := believed
	if policy.Enforcement == model.EnforceObserve {
		credited = b.claimed
	}
	weighted := model.Scale(f.Weighted, credited, f.Claimed)
	r.Pay(&out.Credit, credited, weighted)
	r.Hold(b.claimed-credited, model.Scale(f.Weighted, b.claimed, f.Claimed)-weighted, policy, nowMs)
	r.Release(&out.Later, r.advance(r.JudgedHeld()), -1)

	switch {
	case believed < b.claimed && b.capped:
		v.Hold = evidence.HoldFree
	case believed < b.claimed:
		v.Hold = max(f.Hold, evidence.HoldUnreceived)
	case f.ReportsMissing || b.claimed == 0:
	case f.Seen:
		v.Kind = ruling.Verified
	default:
		v.Kind = ruling.Plausible
	}
}

// deny credits nothing to a convicted member, and forfeits all that is held once
// a verdict can say guilty.
func (r *Record) deny(out *ruling.Outcome, v *ruling.Verdict, f *evidence.Finding, guilty bool, policy *model.Policy, nowMs int64) {
	out.Later.Cause = ruling.CauseConviction
	if guilty {
		r.Forfeit(&out.Later, r.JudgedHeld())
	}
	r.Judged += v.Claimed
	r.Hold(v.Claimed, model.Scale(f.Weighted, v.Claimed, f.Claimed), policy, nowMs)
	v.Convicted = true
	if guilty {
		r.Forfeit(&out.Credit, v.Claimed)
		r.GuiltyVerdicts++
		s := r.bets.basis()
		v.Kind, v.ByClosedAudits, v.Swarms, v.Hosts = ruling.Guilty, s.closed, uint8(s.swarms), uint8(min(s.hosts, 255))
	}
}

// reviewStanding makes a member suspect while bytes are unbacked and the evidence
// points to it, and clears it when either stops being so.
func (r *Record) reviewStanding() {
	const (
		bytesMin = 256 << 10
		// One swarm's gap has many innocent causes, so it counts only against a member
		// that has little else. Gaps in several swarms count sooner.
		likely                     = 0.25
		severalSwarms              = 2
		muchUnbacked, mostUnbacked = 0.35, 0.8
		// However long the record, a few typical claims that are almost surely false count too.
		sure, largeClaims = 1e-3, 3
		// So do closed audits that an honest member fails this badly once in twenty.
		auditedValue = 20
	)
	if r.Standing == ruling.Convicted {
		return
	}
	r.Standing = ruling.Good
	unexplained := float64(r.credit.unbacked - max(r.credit.excused, r.credit.dismissed))
	if unexplained < bytesMin {
		return
	}
	honest := r.memberBelief.Belief()[blame.Honest]
	share := unexplained / float64(max(1, r.Judged-r.credit.dismissed))
	recurring := honest < likely && share >= muchUnbacked || honest < sure && unexplained >= largeClaims*exact.Exp(r.memberBelief.LogSize.Float())
	if recurring && r.gaps.Swarms() >= severalSwarms || honest < likely && share >= mostUnbacked || r.bets.closed.value() >= auditedValue {
		r.Standing = ruling.Suspect
	}
}
