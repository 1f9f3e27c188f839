package v2

import (
	"cmp"
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/balance"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/belief"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/posterior"
)

// updateBeliefs sends the change in what each account says of its member.
func (s *scorer) updateBeliefs(a *assessment) {
	const slight = exact.One / 8 // chosen: a smaller change is not worth a finding
	first, repeat := s.accusingShares(a)
	unexcused := s.solveWithoutLeechersExcuses(a)
	for i := range a.entries {
		s.pause()
		e, likelihood, share := &a.entries[i], a.Results[i].Likelihood, first
		if unexcused != nil && !e.repeat && !e.sendsGoodData() {
			likelihood, share = unexcused[i].Likelihood, feignedShare
			if a.Witnessed {
				share = 1
			}
		}
		if e.overbooked {
			likelihood, share = likelihood.Times(overbooking), 1
		}
		if e.repeat {
			share = repeat
		}
		// What went to witnesses does not count, since a cheat may know them.
		update := e.belief.Update(likelihood, float64(e.pooled()))
		for level, value := range update {
			update[level] = min(value, exact.Fix(value.Float()*share))
		}
		if (a.unrecorded || a.gapIsUnassigned()) && !e.overbooked {
			for level, value := range update {
				update[level] = min(value, 0) // its bytes wait, and say nothing against it
			}
		}
		if e.awaitsRival {
			for level, value := range update {
				update[level] = max(value, 0)
			}
		}
		change := update.Minus(e.sent)
		if max(slices.Max(change[:]), -slices.Min(change[:])) > slight && !e.pardoned() {
			e.finding.BeliefUpdate.Revised, e.sent = e.finding.BeliefUpdate.Revised.Plus(change), update
		}
	}
}

// An excused gap of more than one part in feignedOneIn of the downloads, which duplicate blocks
// never reach, counts with feignedShare of its weight. Both fitted. Where witnesses know most
// senders, any gap counts in full against the others.
const feignedOneIn, feignedShare = 3, 0.25

// solveWithoutLeechersExcuses weighs such an excused gap as if no leecher had gone silent or
// hidden a download, and returns nil for any other. An accomplice can feign either in every
// swarm, and a faker would then share the others' backing for good. The bytes still count as
// explained, so this evidence only moves credit to those whom such gaps do not follow.
func (s *scorer) solveWithoutLeechersExcuses(a *assessment) []posterior.Result {
	gap := *a.Gap
	if a.storm != nil || len(a.entries) < 2 || gap.Received <= balance.InFlightBytes || !a.excused() {
		return nil
	}
	silence := s.witnesses.Silence(model.Period{FromMs: a.period.reachesMs, ToMs: a.period.ToMs})
	gap.Excuse = min(gap.Excuse, a.suspected-float64(a.sources.unmet*a.unweighed)+float64(silence)+float64(s.witnesses.Unreported(&s.in.Policy)))
	if !a.Witnessed && gap.Bytes-gap.Excuse-gap.Timing <= gap.Received/feignedOneIn {
		return nil
	}
	return posterior.Solve(a.Claims, &gap)
}

// accusingShares returns how much of a period's evidence against a member counts, if this
// is its first gap in the swarm and if it is not. Innocent causes persist.
func (s *scorer) accusingShares(a *assessment) (first, repeat float64) {
	const repeatShare, oneLeecherShare, oneLeecherCopies = 0.6, 0.1, 1.5 // fitted
	if a.excused() {
		return 0, 0
	}
	short := a.short
	for i := range s.closed {
		if earlier := &s.closed[i]; earlier.ToMs < a.period.ToMs {
			short += earlier.short()
		}
	}
	if short <= float64(oneLeecherCopies*a.Gap.Copy) {
		return 1, oneLeecherShare // one leecher unknown to the tracker explains it all
	}
	return 1, repeatShare
}

// excused reports whether known causes can explain all that is not backed.
func (a *assessment) excused() bool { return a.short <= a.Gap.Excuse+a.Gap.Tolerance() }

// crowdMin is the fewest uploaders among whom a ring can hide. Fitted.
const crowdMin = 6

// largeGap reports whether a crowd claimed half as much again as it received, apart from some explained bytes.
func (a *assessment) largeGap(explained float64) bool {
	return len(a.entries) >= crowdMin && a.Gap.Bytes-a.Gap.Excuse-a.unassigned-explained-float64(2*a.Gap.Timing) >= a.Gap.Received/2
}

// weighAttendance gives the members of a crowd with a large gap a new opinion on how often they are in one.
func (s *scorer) weighAttendance(a *assessment) {
	if !a.largeGap(0) {
		return
	}
	beliefs := make([]belief.Belief, len(a.entries))
	for i := range beliefs {
		beliefs[i] = belief.FromPrior(a.entries[i].prior, evidence.Likelihoods{})
	}
	discriminant, fitted := belief.FitAttendance(beliefs)
	for i := 0; i < len(beliefs) && fitted; i++ {
		if e := &a.entries[i]; !e.repeat && !e.pardoned() {
			e.finding.BeliefUpdate.Regular = cmp.Or(discriminant.Opinion(&beliefs[i]), e.finding.BeliefUpdate.Regular)
		}
	}
}

// linkPartners tells each member that is blamed for the gap of a few others that are. All are
// told of the same few, chosen by a hash, so a ring's links repeat from swarm to swarm. Fakers,
// who turn up in any busy swarm, are linked only to fakers.
func linkPartners(a *assessment) {
	const partnersMax, blamedBelow = 3, 0.25 // fitted
	if a.excused() || a.unrecorded || a.gapIsUnassigned() {
		return
	}
	groups := map[bool][]*entry{}
	for i := range a.entries {
		if levels := &a.Results[i].Posterior; levels[belief.Honest] < blamedBelow {
			faker := levels[belief.Faker] > 0.5
			groups[faker] = append(groups[faker], &a.entries[i])
		}
	}
	for _, group := range [][]*entry{groups[false], groups[true]} {
		slices.SortFunc(group, func(a, b *entry) int { return cmp.Compare(model.Mix(uint64(a.Member)), model.Mix(uint64(b.Member))) })
		for _, e := range group {
			if e.linked || e.repeat || len(e.finding.Partners) > 0 {
				continue
			}
			e.linked, e.finding.Partners = true, []model.MemberID{e.Member}
			for _, partner := range group[:min(partnersMax, len(group))] {
				if partner != e {
					e.finding.Partners = append(e.finding.Partners, partner.Member)
				}
			}
		}
	}
}

// conclude sends what a period says only once, as it closes.
func (s *scorer) conclude(a *assessment) {
	for i := range a.entries {
		e := &a.entries[i]
		f := e.finding
		f.BeliefUpdate.Witness = f.BeliefUpdate.Witness.Plus(e.seen)
		if e.seen != (evidence.Likelihoods{}) {
			for _, sum := range e.observed {
				hostOf(f, sum.Host)
			}
		}
		e.observed = nil
		if len(a.entries) >= crowdMin && !e.repeat && !e.pardoned() {
			f.BeliefUpdate.GapSwarm = a.largeGap(0)
			f.BeliefUpdate.CleanSwarm = e.joined && a.Gap.Bytes-a.Gap.Excuse < a.Gap.Received/4
		}
		if e.pooled() > balance.InFlightBytes {
			f.Closed = e.pooled()
		}
		// The totals prove a claim if they balance, and would not without it.
		proven, uncertainty := e.witnessed.Verified, math.Abs(a.Gap.Bytes)+a.Gap.Tolerance()+a.Gap.Timing+a.Gap.Excuse
		if e.paid == e.claimed && float64(e.pooled()) > 2*max(uncertainty, balance.InFlightBytes) {
			proven = e.claimed
		}
		if proven > balance.InFlightBytes {
			f.ProvenLogRate = exact.Fix(s.uploadOf(proven, e.activeMs).LogRate())
		}
	}
}

// describe fills in what the verdicts on this window's claims will say. receivable is the most
// that the open period can have received.
func (s *scorer) describe(a *assessment, b *windowEvents, receivable float64) {
	takers := takersOf(b, s.open.reachesMs, s.in.Window.ToMs+s.in.Policy.GraceMs())
	for i := range a.entries {
		e, c := &a.entries[i], &a.Claims[i]
		f := e.finding
		if f.Claimed == 0 {
			continue
		}
		s.baseline, f.Baseline, f.ClaimScore = a.baseline, a.baseline, s.claimScore(a, i, b.uploads[i].impossible)
		f.UplinkResidual, f.WitnessResidual = e.uplink, e.witness
		f.BalanceResidual = evidence.NewResidual(a.Gap.Residual(c.Claimed - c.Most))
		f.WitnessResidual.Known = f.WitnessResidual.Known || f.Seen
		shared := min(f.Claimed, e.pooled())
		if s.level3 {
			shared = min(shared, b.uploads[i].receivable)
		}
		f.Takers = shareAmong(takers, e.Member, shared, s.level3)
		if f.Backed < f.Claimed {
			switch f.Hold = a.hold(i, b, receivable); {
			case !lacksDownloads(f.Hold):
			case f.Hold != evidence.HoldUnreceived && s.lacksOwnProof(e):
				f.Hold = evidence.HoldUnproved
			case e.mostlyToItself():
				f.Hold = evidence.HoldOwnTransfer
			case b.uploads[i].overloaded || b.uploads[i].besideRefusal:
				f.Hold = evidence.HoldOverload
			case s.heldForUnassigned(a, e), b.uploads[i].besideSilentStay:
				f.Hold = evidence.HoldUnassigned
			}
		}
	}
}

// lacksDownloads reports whether a download that was not heard of can be the cause of a hold.
func lacksDownloads(hold evidence.Hold) bool {
	return hold == evidence.HoldUnreceived || hold == evidence.HoldBlamed || hold == evidence.HoldGap || hold == evidence.HoldWaiting
}

// hold says why some of a claim is not backed.
func (a *assessment) hold(i int, b *windowEvents, receivable float64) evidence.Hold {
	c, gap, blamed := &a.Claims[i], a.Gap, a.Results[i].Posterior[belief.Honest] < 0.5
	switch {
	case b.uploads[i].impossible:
		return evidence.HoldImpossible
	case a.storm != nil && a.storm.waits:
		return evidence.HoldStorm
	case a.entries[i].mostlyUnverified():
		return evidence.HoldUnverified
	case a.entries[i].ownDownload || c.Claimed > 2*min(c.Most, c.Least+receivable+gap.Excuse):
		return evidence.HoldUnreceived
	case a.entries[i].unknown:
		return evidence.HoldWaiting
	case a.entries[i].onlyWaits:
		return evidence.HoldTiming
	case blamed && gap.Balanced():
		return evidence.HoldRecord
	case float64(2*(a.sources.suspected+a.sources.refuted)*(gap.Received+gap.Bytes)) > max(0, gap.Bytes):
		return evidence.HoldUnproved
	case gap.Bytes <= gap.Excuse+gap.Timing+gap.Tolerance() && 2*b.unbacked > gap.Bytes && b.unbacked > 0:
		return evidence.HoldUncharged
	case gap.Bytes <= gap.Excuse+gap.Timing+gap.Tolerance():
		return evidence.HoldWaiting
	case blamed:
		return evidence.HoldBlamed
	}
	return evidence.HoldGap
}

// mostlyUnverified reports whether most of what is unpaid went to witnesses that asked for it.
func (e *entry) mostlyUnverified() bool {
	return !e.sendsGoodData() && model.Add(e.witnessed.Unverified, e.witnessed.Unreported) > (e.claimed-e.paid)/2
}

// takersOf returns what each downloader took in a span, charged or not, or nil for a crowd.
func takersOf(b *windowEvents, fromMs, toMs int64) (takers []evidence.Part) {
	for i := range b.Ahead {
		d := &b.Ahead[i]
		if bytes := min(d.Arrived, max(d.Counted, d.Fell)); bytes > 0 && d.FromMs < toMs && d.ToMs > fromMs {
			if len(takers) == evidence.TakersMax {
				return nil
			}
			takers = append(takers, evidence.Part{Member: d.Member, Bytes: bytes})
		}
	}
	return takers
}

// shareAmong divides an uploader's claim among the other takers. If capped, none gets more than it took.
func shareAmong(takers []evidence.Part, uploader model.MemberID, claimed int64, capped bool) (parts []evidence.Part) {
	var total int64
	for _, taker := range takers {
		if taker.Member != uploader && claimed > balance.InFlightBytes {
			if parts == nil {
				parts = make([]evidence.Part, 0, len(takers))
			}
			parts, total = append(parts, taker), model.Add(total, taker.Bytes)
		}
	}
	if capped {
		claimed = min(claimed, total)
	}
	for i := range parts {
		parts[i].Bytes = model.Scale(claimed, parts[i].Bytes, total)
	}
	return parts
}
