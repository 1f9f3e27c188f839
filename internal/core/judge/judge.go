package judge

import (
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v1/blame"
)

// Outcome is what one step does to a member. It is comparable.
type Outcome struct {
	// HasVerdict is set exactly when the finding claimed upload.
	HasVerdict bool
	Verdict    Verdict
	// Credit goes with the verdict, and Later moves bytes that earlier verdicts
	// held. Either may be Empty.
	Credit Entry
	Later  Entry
}

// Apply judges one finding, whose usage must have been passed to Claim before.
// The outcome and the new record depend only on the arguments.
func (r *Record) Apply(f *evidence.Finding, policy *model.Policy, nowMs int64) Outcome {
	uplink := r.pace.observe(f)
	r.learn(f, policy, nowMs)
	b := r.back(f)
	// A conviction always comes with a verdict, and never in a window with missing reports.
	canConvict := f.Claimed > 0 && !f.ReportsMissing && policy.Enforcement == model.EnforceConvict
	if canConvict && r.Standing != Convicted && !policy.ConvictionsPaused && r.bets.convict(policy) {
		r.Standing, r.ConvictedAtMs = Convicted, nowMs
	}

	out := Outcome{HasVerdict: f.Claimed > 0, Later: Entry{Cause: CauseRelease}}
	v := Verdict{
		InfoHash: f.InfoHash, WindowStartMs: f.WindowStartMs, Claimed: b.claimed,
		uplink: uplink, balance: f.BalanceResidual, witness: f.WitnessResidual, reportsMissing: f.ReportsMissing,
	}
	if r.Standing == Convicted && policy.Enforcement != model.EnforceObserve {
		r.deny(&out, &v, f, canConvict, policy, nowMs)
	} else {
		r.allow(&out, &v, f, b, policy, nowMs)
	}
	r.reviewStanding()
	if out.Later.Empty() {
		out.Later = Entry{}
	}
	if out.HasVerdict {
		v.Credited, v.suspect = out.Credit.Credited, r.Standing == Suspect
		v.logValue = exact.Fix(r.bets.logValue())
		out.Verdict = v
	}
	return out
}

// possessionPeriods is for how many windows a proof or refutation of possession lasts.
const possessionPeriods = 7 * 48

// learn adds a finding's evidence to the record.
func (r *Record) learn(f *evidence.Finding, policy *model.Policy, nowMs int64) {
	r.habit.Learn(&f.Lesson)
	if r.Standing != Convicted {
		r.bets.backed = r.Judged-r.credit.unbacked > r.Judged/backedOneIn
	}
	if f.Closed > 0 {
		r.habit.LearnSize(f.Closed)
	}
	if nowMs-r.possessionAtMs > possessionPeriods*policy.WindowMs {
		r.possession, r.possessionAtMs = evidence.PossessionUnknown, 0
	}
	for i := range f.Samples {
		s := &f.Samples[i]
		if policy.Revokes(s.Machine) {
			continue
		}
		r.bets.observe(s, f.InfoHash)
		if s.Test == evidence.TestBalance || s.Test == evidence.TestClosed {
			continue
		}
		r.heard |= machineBit(s.Machine)
		if !s.Adverse {
			r.servedBy, r.possession, r.possessionAtMs = s.Machine, evidence.PossessionProved, nowMs
		} else if s.Test == evidence.TestPossession {
			r.possession, r.possessionAtMs = evidence.PossessionRefuted, nowMs
		}
	}
	for _, partner := range f.Partners {
		if partner == f.Member {
			r.blamed.add(keyOf(f.InfoHash, 0))
		} else {
			r.partners.add(partner, keyOf(f.InfoHash, 0))
		}
	}
}

func machineBit(machine model.MachineID) uint64 { return 1 << (machine % 64) }

// allow credits what is backed, and holds the rest.
func (r *Record) allow(out *Outcome, v *Verdict, f *evidence.Finding, b backing, policy *model.Policy, nowMs int64) {
	r.release(&out.Later, b.released, model.Scale(f.ReleasedWeighted, b.released, f.Released))
	r.Judged += b.claimed
	believed := b.now + r.advance(b.claimed-b.now)
	credited := believed
	if policy.Enforcement == model.EnforceObserve {
		credited = b.claimed
	}
	weighted := model.Scale(f.Weighted, credited, f.Claimed)
	r.pay(&out.Credit, credited, weighted)
	r.credit.hold(b.claimed-credited, model.Scale(f.Weighted, b.claimed, f.Claimed)-weighted, policy, nowMs)
	r.release(&out.Later, r.advance(r.Doubted()), -1)

	switch {
	case believed < b.claimed && b.capped:
		v.hold = evidence.HoldFree
	case believed < b.claimed:
		v.hold = max(f.Hold, evidence.HoldUnreceived)
	case f.ReportsMissing || b.claimed == 0:
	case f.Seen:
		v.Kind = Verified
	default:
		v.Kind = Plausible
	}
}

// deny credits nothing to a convicted member, and forfeits all that is held once
// a verdict can say guilty.
func (r *Record) deny(out *Outcome, v *Verdict, f *evidence.Finding, guilty bool, policy *model.Policy, nowMs int64) {
	out.Later.Cause = CauseConviction
	if guilty {
		r.forfeit(&out.Later, r.Doubted())
	}
	r.Judged += v.Claimed
	r.credit.hold(v.Claimed, model.Scale(f.Weighted, v.Claimed, f.Claimed), policy, nowMs)
	v.convicted = true
	if guilty {
		r.forfeit(&out.Credit, v.Claimed)
		r.GuiltyVerdicts++
		s := r.bets.basis()
		v.Kind, v.byClosedAudits, v.swarms, v.machines = Guilty, s.closed, uint8(s.swarms), uint8(min(s.machines, 255))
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
	if r.Standing == Convicted {
		return
	}
	r.Standing = Good
	doubt := float64(r.credit.unbacked - max(r.credit.excused, r.credit.dismissed))
	if doubt < bytesMin {
		return
	}
	honest := r.habit.Belief()[blame.Honest]
	share := doubt / float64(max(1, r.Judged-r.credit.dismissed))
	recurring := honest < likely && share >= muchUnbacked || honest < sure && doubt >= largeClaims*exact.Exp(r.habit.LogSize.Float())
	if recurring && len(r.blamed) >= severalSwarms || honest < likely && share >= mostUnbacked || r.bets.closed.value() >= auditedValue {
		r.Standing = Suspect
	}
}
