package v1

import (
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/frozen/score/v1/blame"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// overbooking is the likelihood of booking downloads that cannot have happened.
// No stock client does it, and a ring does it to balance its totals.
var overbooking = blame.Weights{1, 50, 50, 50, 50, 50}

// entry is an account while it is apportioned.
type entry struct {
	*account
	finding *evidence.Finding
	// memberBelief leaves out what this account has told the member's record.
	memberBelief blame.MemberBelief
	// forgiven is set when a pardon has wiped that out, and it must say no more.
	forgiven bool
}

// apportion decides how much of each of an accounting period's accounts is backed, and adds
// the payments and the evidence to the findings. age is in periods since it
// closed, and zero for the open accounting period.
func (w *window) apportion(ch *accountingPeriod, gap *periodBalance, age int64) {
	baseline := w.swarmBaseline(ch, gap)
	entries, claims := w.gather(ch, gap, baseline, age == 0)
	blame.Apportion(claims, &gap.Gap)
	shares := blame.Pay(claims, &gap.Gap, gap.budget(), oddsMin(gap, claims, age))
	first, repeat := w.evidenceShares(ch, gap)
	for i := range entries {
		e := &entries[i]
		e.pay(ch, &claims[i], shares[i], gap, age == 0)
		e.report(&claims[i], first, repeat)
		if age == 0 {
			w.describe(e, &claims[i], gap, baseline)
		}
		if age > 0 || gap.closing {
			w.sampleBalance(ch, e.account, gap)
		}
	}
	w.noteGapSwarm(entries, gap)
	link(entries, claims, false)
	link(entries, claims, true)
}

// gather returns the accounts that claim something, each with all that is known of
// it apart from the totals: its record, what witnesses saw, and its speed.
func (w *window) gather(ch *accountingPeriod, gap *periodBalance, baseline evidence.Baseline, open bool) ([]entry, []blame.Claim) {
	const suspectedBelow = 0.1
	entries, claims := make([]entry, 0, len(ch.Accounts)), make([]blame.Claim, 0, len(ch.Accounts))
	rates, crowd := rateLocation(ch, gap), len(ch.Accounts)
	if gap.Bytes <= gap.Tolerance()/5 {
		crowd = 0 // with no gap at all, the crowd's fastest are as fast as they say
	}
	for i := range ch.Accounts {
		a := &ch.Accounts[i]
		e, prior := entry{account: a, finding: w.finding(a.Member)}, w.prior(a.Member)
		if a.Claimed == 0 {
			w.closeObservationSum(&e, blame.Evidence{}, gap)
			continue
		}
		e.forgiven = ch.FromMs <= prior.ForgivenMs
		if e.forgiven {
			a.Sent, a.Sampled, a.Linked = blame.Evidence{}, true, true
		}
		e.memberBelief = blame.MemberBelief(prior.MemberBelief)
		if w.knownPrior(a.Member) != nil {
			e.memberBelief.Pending = e.memberBelief.Pending.Minus(a.Sent)
		}
		if a.Met != nil {
			seen := e.memberBelief.Weigh(a.Met.likelihood(w.pieceBytes(), rates), a.Claimed)
			e.memberBelief.Witness = e.memberBelief.Witness.Plus(seen)
			e.finding.WitnessResidual = a.Met.residual(w.pieceBytes())
			w.closeObservationSum(&e, seen, gap)
		}
		if open {
			a.Repeat = w.scorerState.hadGapWith(a.Member, gap.Received)
		}
		belief, speed := e.memberBelief.Belief(), RateResidual(baseline, w.logRate(a.Claimed, a.ActiveMs), prior.ProvenLogRate)
		claim := blame.Claim{
			Claimed: float64(a.Claimed), Least: float64(min(a.Verified, a.Claimed)), Most: a.most(ch),
			Prior:    belief.Conduct().Times(uplinkLikelihood(speed, baseline, crowd)),
			Newcomer: !a.Repeat, Suspected: belief[blame.Honest] < suspectedBelow, Convicted: prior.Convicted,
		}
		if a.Overbooked {
			claim.Prior = claim.Prior.Times(overbooking)
		}
		entries, claims = append(entries, e), append(claims, claim)
	}
	return entries, claims
}

// hadGapWith reports whether an accounting period of about this size or more holds bytes, and has the member in it.
func (b *scorerState) hadGapWith(member model.MemberID, received float64) bool {
	for i := range b.Closed {
		if ch := &b.Closed[i]; float64(ch.Received) >= received/2 && ch.account(member) != nil {
			return true
		}
	}
	return false
}

// pay raises the account's payment to its share. In the open accounting period this
// window's claim is paid before the earlier ones.
func (e *entry) pay(ch *accountingPeriod, claim *blame.Claim, share blame.Share, gap *periodBalance, open bool) {
	backed := min(exact.Amount(share.Backed), e.Claimed)
	if share.Backed >= claim.Claimed {
		backed = e.Claimed
	}
	paid, f := max(0, backed-e.Paid), e.finding
	e.Paid += paid
	excused := max(0, min(exact.Amount(share.Backed+share.Excused+0.5), e.Claimed)-e.Paid)
	f.Excused, e.Excused = signedAmount(float64(f.Excused)+float64(excused-e.Excused)), excused
	if paid == 0 {
		return
	}
	f.Free = append(f.Free, ch.freeParts(paid, gap.Received)...)
	if open {
		f.Backed = min(paid, f.Claimed)
		paid -= f.Backed
	}
	f.Released = model.Add(f.Released, paid)
	f.ReleasedWeighted = model.Add(f.ReleasedWeighted, model.Scale(paid, e.Weighted, e.Claimed))
}

// evidenceShares returns how much of an accounting period's evidence against a member counts,
// if this is its first gap in the swarm and if it is not. Innocent causes persist.
func (w *window) evidenceShares(ch *accountingPeriod, gap *periodBalance) (first, repeat float64) {
	if ch.Disrupted && gap.Bytes <= gap.Excuse+gap.Tolerance() {
		return 0, 0
	}
	short := max(0, ch.claimed()-gap.Received)
	for i := range w.scorerState.Closed {
		if earlier := &w.scorerState.Closed[i]; earlier.ToMs < ch.ToMs {
			short += max(0, w.short(earlier))
		}
	}
	if short <= float64(1.5*gap.Copy) {
		return 1, 0.1 // one leecher unknown to the tracker explains it all
	}
	return 1, 0.6
}

// report sends the change in what the account says of the member's belief.
func (e *entry) report(claim *blame.Claim, first, repeat float64) {
	likelihood := claim.Likelihood
	if e.Overbooked {
		likelihood = likelihood.Times(overbooking)
	}
	seen := e.memberBelief.Weigh(likelihood, e.Claimed)
	if e.Repeat {
		seen = blame.Discounted(seen, repeat)
	} else if !e.Overbooked {
		seen = blame.Discounted(seen, first)
	}
	if change := seen.Minus(e.Sent); !blame.Slight(change) && !e.forgiven {
		e.finding.BeliefUpdate.Revised, e.Sent = e.finding.BeliefUpdate.Revised.Plus(change), seen
	}
}

// describe fills in what the verdict on this window's claim will say.
func (w *window) describe(e *entry, claim *blame.Claim, gap *periodBalance, baseline evidence.Baseline) {
	f := e.finding
	if gap.closing {
		f.Closed = e.Claimed
		proven := min(e.Verified, e.Claimed)
		if gap.proves(e.account) {
			proven = e.Claimed
		}
		if proven > 0 {
			f.ProvenLogRate = exact.Fix(w.logRate(proven, e.ActiveMs))
		}
	}
	if f.Claimed == 0 {
		return
	}
	w.baseline = exact.Exp(baseline.LogRate.Float())
	f.Seen, f.Baseline = f.Seen || e.Verified > 0, baseline
	f.WitnessResidual.Known = f.WitnessResidual.Known || f.Seen
	f.BalanceResidual = evidence.NewResidual(gap.Residual(claim.Claimed - claim.Most))
	switch blamed := claim.Posterior[blame.Honest] < 0.5; {
	case f.Backed == f.Claimed:
	case claim.Claimed > 2*min(claim.Most, gap.receivable+gap.Excuse):
		f.Hold = evidence.HoldUnreceived
	case blamed && gap.balanced():
		f.Hold = evidence.HoldRecord
	case gap.Bytes <= gap.Excuse+gap.Timing+gap.Tolerance():
		f.Hold = evidence.HoldWaiting
	case blamed:
		f.Hold = evidence.HoldBlamed
	default:
		f.Hold = evidence.HoldGap
	}
}
