package v2

import (
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/balance"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/belief"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/bymember"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/payment"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/posterior"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/storm"
)

// A storm is one accounting period, which stays open until a window brings its record.
// While it has a gap, package storm takes the place of stages 4 and 5.

// stormAuditedAge is derived: the storm's audits in bulk have by then reached the largest claims.
const stormAuditedAge = 4

// unprovedPerDownloaded bounds what a member that has sent no good piece is paid for each byte of its
// reported download, since an account with no data can invent every predictor. It is fitted: audits
// reach too few members for 1, which holds a quarter of the honest bytes.
const unprovedPerDownloaded = 8

// followStorm gives the window's record to the open period, and its audits to every storm.
func (s *scorer) followStorm() {
	record := s.in.Storm
	switch {
	case record == nil || !record.Consistent():
		s.open.storm = nil
	case s.open.storm == nil:
		s.open.storm = new(storm.State)
	}
	if st := s.open.storm; st != nil {
		st.Audited, st.Toured = st.Audited || s.level3 && s.in.Audited, record.Toured
		st.Observe(s.in.Trials, s.size, &s.in.Policy)
		if !record.Pending() {
			st.Enter(record, s.in.Policy.IntervalMs, s.auditCopies(), func(member model.MemberID) bool { return bymember.Index(s.open.accounts, member) >= 0 })
		}
	}
	for i := range s.closed {
		if st := s.closed[i].storm; st != nil {
			st.Observe(s.in.Trials, s.size, &s.in.Policy)
		}
	}
}

// auditCopies returns what a storm's probes and a tour may take from one member. Level 2 overlooks that.
func (s *scorer) auditCopies() float64 {
	if !s.asksForProof(&s.open) {
		return 0
	}
	piece := float64(s.in.PieceLength)
	return (float64(model.ProbesMax*(float64(model.ProbeBytes(s.size))+piece)) + piece) / float64(s.size)
}

// closes reports whether an open period ends with this window, given whether an ordinary one would.
func (p *period) closes(ordinary bool) bool {
	if p.storm == nil {
		return ordinary
	}
	return p.storm.Recorded
}

// stormAssessment is the storm's part of an assessment.
type stormAssessment struct {
	// payees is in the order of the accounts, and is nil while the record is to come.
	payees []storm.Payee
	bar    float64
	// waits is set while more evidence is expected.
	waits bool
	// sharesGap is set if the odds are too poor a guide to who should bear a gap that may be innocent.
	sharesGap bool
}

// assessStorm sets a.Results and a.storm, unless the period is to be assessed like any other.
func (s *scorer) assessStorm(a *assessment) {
	st := a.period.storm
	switch {
	case st == nil:
	case !st.Recorded:
		// Half-way through, the timing error could hide a gap.
		if a.Gap.Bytes+a.Gap.Timing > a.Gap.Tolerance() {
			a.storm, a.Results = &stormAssessment{waits: true}, posterior.Solve(a.Claims, a.Gap)
			for i := range a.Results {
				a.Results[i].Likelihood = belief.Even // the verdict states the score so far, and the member's record waits
			}
		}
	case !a.Gap.Balanced():
		s.solveStorm(a)
	}
}

// asksForProof reports whether a period is a storm whose members witnesses could ask for pieces.
func (s *scorer) asksForProof(p *period) bool {
	return s.level3 && p.storm != nil && (s.in.Audited || p.storm.Audited) && !s.in.Unauditable
}

// lacksProof reports whether a member has sent no good piece in a storm with a gap, however that is assessed.
// A download will do in a storm that began before there were tours, since nobody asked those who left.
func (s *scorer) lacksProof(a *assessment, e *entry) bool {
	return s.asksForProof(a.period) && !a.Gap.Balanced() && !s.stages.showedData(s, a, e) &&
		(a.period.storm.Toured || s.downloads.Backed(e.Member) == 0)
}

// payable returns the most that downloads may back of an account for now. A member that lacks proof may have
// invented its download too, so it is paid no more than it was charged. That is needless if the
// whole gap is upload that was claimed with no piece, since the other claims then balance.
func (s *scorer) payable(a *assessment, e *entry) int64 {
	if !s.lacksProof(a, e) || a.Gap.Bytes-a.pieceless <= a.Gap.Tolerance() && s.downloads.Backed(e.Member) > 0 {
		return e.pooled()
	}
	return min(e.pooled(), max(a.sources.all.Of(e.Member).Charged, a.vouchedFor(e)))
}

func (s *scorer) solveStorm(a *assessment) {
	// All fitted. Credit cannot be taken back, so the bar is high until the audits are in.
	const earlyBar, auditedBar, unauditedBar = 1000, 8, 2.5
	size, newcomer := float64(s.size), belief.Expected(new(belief.Belief).Usual())
	claims, priors := make([]storm.Claim, len(a.entries)), make([]belief.Weights, len(a.entries))
	short := a.short // the excuses are only bounds, so the whole gap may be false
	for i := range a.entries {
		e := &a.entries[i]
		priors[i] = belief.Expected(e.belief.Usual())
		c := &claims[i]
		*c = storm.Claim{Member: bymember.Find(a.period.storm.Members, e.Member), Copies: float64(e.pooled()) / size, Served: e.sendsGoodData()}
		c.Record = belief.Each(func(level int) float64 { return priors[i][level] / newcomer[level] })
		if e.overbooked {
			c.Record = c.Record.Times(overbooking)
		}
		if aside := s.unprovedSurplus(a, e); aside > 0 {
			c.Aside, short = true, max(0, short-aside)
		}
	}
	storm.DropOutlyingAudits(claims)
	witnessed := storm.Witnessed(claims)
	if s.level3 {
		witnessed = witnessed || s.asksForProof(a.period)
		storm.AskForProof(claims, witnessed)
	}
	results := storm.Solve(claims, short/size)
	if results == nil {
		return
	}
	a.storm = &stormAssessment{payees: make([]storm.Payee, len(claims)), bar: unauditedBar, waits: s.in.Audited && a.Age < stormAuditedAge}
	switch {
	case a.storm.waits:
		a.storm.bar = earlyBar
	case storm.Witnessed(claims):
		a.storm.bar = auditedBar
	default:
		a.storm.sharesGap = a.SharesGap() && s.in.Policy.Follows(model.SharedStormGaps)
	}
	a.Results = make([]posterior.Result, len(claims))
	var unproved []storm.Unproved
	for i := range claims {
		levels, c := results[i].Corroborated, &a.Claims[i]
		a.Results[i] = posterior.Result{Posterior: levels, Likelihood: belief.Each(func(level int) float64 { return (levels[level] + 1e-12) / priors[i][level] })}
		if claims[i].Awaited {
			a.Results[i].Likelihood = belief.Even
			a.sources.awaitsPieces = a.sources.awaitsPieces || claims[i].Copies >= 1
		}
		a.storm.payees[i] = storm.Payee{
			Posterior: &results[i].Posterior, Claimed: c.Claimed - c.Least, Most: c.Most - c.Least, Paid: a.Payees[i].Paid,
			Source: claims[i].Releases(witnessed), Convicted: a.Payees[i].Convicted,
		}
		if p := &a.storm.payees[i]; s.lacksProof(a, &a.entries[i]) {
			p.Most = min(p.Most, float64(s.payable(a, &a.entries[i])))
		} else if (witnessed || a.storm.waits && !s.level3) && !claims[i].Served && !p.Source {
			downloaded := s.downloads.Backed(a.entries[i].Member)
			p.Most = min(p.Most, float64(unprovedPerDownloaded*downloaded))
			unproved = append(unproved, storm.Unproved{Payee: p, Downloaded: float64(downloaded)})
		}
	}
	storm.LimitSurpluses(unproved, a.storm.bar, float64((balance.Slack-1)*a.backing))
}

// solved reports whether each member's own neighbours have been weighed, their silence included.
// The excuses of the rest of the swarm then explain nothing.
func (a *stormAssessment) solved() bool { return a != nil && a.payees != nil }

// shares divides the period's Budget.
func (a *assessment) shares() []payment.Share {
	if a.storm == nil {
		return payment.Pay(a.withoutAside())
	}
	shares := make([]payment.Share, len(a.Claims))
	pay := storm.Pay
	if a.storm.sharesGap {
		pay = storm.PayAlike
	}
	backed, believed := pay(a.storm.payees, a.storm.bar, a.Budget)
	for i := range backed {
		shares[i] = payment.Share{Backed: backed[i], Believed: believed[i]}
	}
	return shares
}

// mergeAt is balance.MergeAt for the closed periods. A storm's predictors say nothing of other
// periods' claims, so the latest storm is never merged, and an earlier one becomes an ordinary period.
func (s *scorer) mergeAt() int {
	latest := len(s.closed) - 1
	for latest >= 0 && s.closed[latest].storm == nil {
		latest--
	}
	from, side := latest+1, s.closed[latest+1:]
	if latest > len(side) {
		from, side = 0, s.closed[:latest]
	}
	i := from + balance.MergeAt(len(side), s.in.Window.ToMs, func(i int) model.Period { return side[i].Period })
	s.closed[i].storm = nil
	return i
}
