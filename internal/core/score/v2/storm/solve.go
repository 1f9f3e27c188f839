package storm

import (
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/belief"
)

const factors = 10

// Weights gives each factor by which a claim may exceed the truth a probability or a likelihood.
type Weights [factors]float64

// The factors are chosen. The last stands for a faker, and levelOf gives the level of each.
var (
	factorValues = Weights{1, 1.5, 2, 3, 5, 8, 12, 20, 40, 1000}
	levelOf      = [factors]int{belief.Honest, 1, 2, 3, 3, 4, 4, 4, belief.Faker, belief.Faker}
	logFactors   = each(func(f int) float64 { return exact.Log(factorValues[f]) })
	falseShares  = each(func(f int) float64 { return 1 - 1/factorValues[f] })
	// startPrior is chosen: one member in twenty lies, by any factor alike.
	startPrior = each(func(f int) float64 {
		if f == 0 {
			return 0.95
		}
		return 0.05 / (factors - 1)
	})
)

func each(weight func(f int) float64) (w Weights) {
	for f := range w {
		w[f] = weight(f)
	}
	return w
}

func (w *Weights) dot(other *Weights) (sum float64) {
	for f := range w {
		sum += float64(w[f] * other[f])
	}
	return sum
}

// lying sums all weights but the honest one.
func (w *Weights) lying() (sum float64) {
	for _, weight := range w[1:] {
		sum += weight
	}
	return sum
}

// Levels returns the probability of each of a belief's levels.
func (w *Weights) Levels() (levels belief.Weights) {
	for f, weight := range w {
		levels[levelOf[f]] += weight
	}
	return levels
}

// Claim is one member's, with all else that is known of it.
type Claim struct {
	// Member is nil for one that claimed only before the neighbours were drawn.
	*Member
	// Copies is the part of the claim that downloads must back.
	Copies float64
	// Record is the likelihood of each level by the member's other swarms, and is even for a newcomer.
	Record belief.Weights
	// Served is set if the member has ever sent a witness a good piece. Nothing less shows that it
	// has the data: a closed audit reads nothing, and junk can stop short of a piece.
	Served bool
	// Awaited is set by AskForProof if the member lacks a piece for which it may never have been asked.
	// Its bytes wait, and its record is told nothing.
	Awaited bool
	// Aside is set if its false bytes are no part of the gap that Solve is given.
	Aside bool
	// level3 is set by AskForProof, and unasked if no witness could have asked anyone.
	level3, unasked bool
}

// probedCopiesMin is derived: the shard has no smaller claim probed.
const probedCopiesMin = 0.05

// AskForProof applies the rules of level 3 on who has the data. If witnesses can ask for pieces,
// a first seeder must have sent one like anyone else, and otherwise nobody is blamed for having
// sent none. A source is free of the bound by its line only if there is no other.
func AskForProof(claims []Claim, asked bool) {
	var sources []*Member
	var first *Claim
	for i := range claims {
		c := &claims[i]
		c.level3, c.unasked = true, !asked
		if c.Member == nil {
			continue
		}
		c.Awaited = asked && !c.Served && !c.Downloaded && c.Copies <= probedCopiesMin
		if !c.Source {
			continue
		}
		if c.First {
			first = c
		}
		c.Member = new(*c.Member)
		c.Source, c.First = c.Served || !asked, false
		if c.Source {
			sources = append(sources, c.Member)
		}
	}
	if len(sources) == 1 {
		sources[0].First = true
	}
	if len(sources) == 0 && first != nil {
		first.Awaited = true // every piece came from someone
	}
}

// Releases reports whether the member is taken for a first seeder. A faker can come early
// too, so where witnesses probe, a source must have served one. Level 2 excuses the first.
func (c *Claim) Releases(witnessed bool) bool {
	return c.Member != nil && c.Source && (c.First || !witnessed || c.Served)
}

// Witnessed reports whether a probe reached any member.
func Witnessed(claims []Claim) bool {
	return slices.ContainsFunc(claims, func(c Claim) bool { return c.Member != nil && c.ProbeHost != 0 })
}

// row is a claim while it is being solved.
type row struct {
	*Claim
	logClaim float64
	x        [designs]vector
	design   design
	// fixed is the likelihood by the fixed rules, the audits and the record, and likelihood that by the regression.
	fixed, likelihood Weights
	// unprobed is the likelihood by the regression that uses no probe.
	unprobed  Weights
	posterior *Weights
	// group says which audits it has had. Each group learns its own prior, since cheats may
	// dodge or pass. It is exposed after an excess, and ruled for a claim that the fixed rules decide.
	// It is seeding for a member that downloaded nothing where no witness could ask, or fakers would spoil the crowd's prior.
	group int
	// sampled is set if it is among those that the model is learned from.
	sampled bool
}

const (
	exposed, seeding, ruled, groups = 4, 5, 6, 7
	// crowdMin is fitted: with fewer claims than that, the regression holds too many honest ones.
	crowdMin = 300
	// sampleMax is chosen: the most claims that the model is learned from, which bounds the time.
	sampleMax = 16_384
)

// Result is what is believed of one claim.
type Result struct {
	// Posterior decides the payment.
	Posterior Weights
	// Corroborated rests on no single witness host, and is what the member's record is told.
	Corroborated belief.Weights
}

// Solve returns each claim's result, given by how many copies all claims exceed what can have
// been sent. It returns nil if the crowd is too small to learn from.
func Solve(claims []Claim, gapCopies float64) []Result {
	const rounds, roundsNormal = 30, 10 // fitted
	results, rows := make([]Result, len(claims)), make([]row, len(claims))
	var all, sample, crowd, probed []*row
	witnessed := Witnessed(claims)
	stride := 1 + len(claims)/sampleMax
	for i := range claims {
		r := &rows[i]
		*r = newRow(&claims[i], &results[i].Posterior, witnessed)
		all, r.sampled = append(all, r), i%stride == 0
		if r.sampled {
			sample = append(sample, r)
		}
		if r.group == ruled {
			continue
		}
		crowd = append(crowd, r)
		if r.ProbeHost != 0 {
			probed = append(probed, r)
		}
	}
	if len(crowd) < crowdMin {
		return nil
	}
	bands := bandsOf(probed, withProbe, func(r *row) exact.Fixed { return r.Reading })
	for i := 0; i < len(probed) && len(bands) > 0; i++ {
		probed[i].design = withProbe
	}
	bands = append(bands, bandsOf(crowd, withoutProbe, func(r *row) exact.Fixed { return r.Peak })...)

	priors := [groups]Weights(slices.Repeat([]Weights{startPrior}, groups))
	for round := range rounds {
		for _, b := range bands {
			b.fit()
			b.learnDensity(round >= roundsNormal)
			b.weigh(b.fitted)
		}
		update(sample, &priors, gapCopies/float64(stride))
	}
	for _, b := range bands {
		b.weigh(b.rows)
	}
	raiseToCrowd(&priors, sample)
	used := priors
	oddsShift := update(all, &priors, gapCopies)
	for i := range rows {
		results[i].Corroborated = rows[i].corroborated(&used, oddsShift)
	}
	return results
}

// raiseToCrowd keeps each group's odds of lying from falling far below the whole crowd's. Audits go to the
// largest claims, so the unaudited learn low odds, which would flatter a large claim that was missed.
// It is for the last round only, since it would feed on itself.
func raiseToCrowd(priors *[groups]Weights, sample []*row) {
	const least = 0.2 // fitted
	var sums Weights
	var count float64
	for _, r := range sample {
		if r.group < seeding {
			sums, count = each(func(f int) float64 { return sums[f] + r.posterior[f] }), count+1
		}
	}
	for g := range exposed {
		for f := 1; f < factors; f++ {
			priors[g][f] = max(priors[g][f], float64(least*sums[f])/max(1, count))
		}
	}
}

func newRow(c *Claim, posterior *Weights, witnessed bool) row {
	r := row{Claim: c, posterior: posterior, logClaim: exact.Log(c.Copies), likelihood: each(func(int) float64 { return 1 })}
	if c.Member == nil {
		r.group, r.fixed = ruled, each(func(f int) float64 { return c.Record[levelOf[f]] })
		return r
	}
	r.x[withoutProbe] = vector{1, c.Headroom.Float(), c.Share.Float(), c.Peak.Float(), c.Burst.Float(), c.Follow.Float()}
	r.x[withProbe] = vector{1, c.Headroom.Float(), c.Share.Float(), c.Peak.Float(), c.Reading.Float()}
	r.group = c.auditGroup()
	if c.Steady > 0 {
		r.group = exposed
	}
	r.fixed = each(c.byRules)
	first := 0
	for f := range factors {
		if r.fixed[f] > 2*r.fixed[first] {
			first = f
		}
	}
	posterior[first] = 1

	const unlikely = 1e-4 // chosen
	switch {
	case c.Releases(witnessed) || c.Copies < floorCopies:
		// Every piece came from a source, so it sent whatever fits.
		r.group, r.fixed = ruled, each(func(int) float64 { return unlikely })
		r.fixed[first] = 1
		return r
	case !c.Downloaded && !c.Served && !c.unasked:
		r.group, r.fixed = ruled, each(func(int) float64 { return unlikely })
		r.fixed[factors-1] = 1
	case !c.Downloaded && c.unasked:
		r.group = seeding
	}
	for f := range factors {
		r.fixed[f] = float64(r.fixed[f] * c.Record[levelOf[f]])
	}
	return r
}

// auditGroup numbers the combinations of having been probed and tried.
func (c *Claim) auditGroup() (group int) {
	if c.ProbeHost != 0 {
		group++
	}
	if c.TrialHost != 0 {
		group += 2
	}
	return group
}

// byRules is the likelihood of a factor by the fixed rules and the audits.
func (c *Claim) byRules(f int) float64 { return float64(c.bounded(f) * c.carried(f) * c.audited(f)) }

// bounded is the likelihood of a factor by the bound on what the neighbours fetched. Peers
// that the tracker did not introduce can break that bound.
func (c *Claim) bounded(f int) float64 {
	const strangers = 1e-4 // fitted
	if f < factors-1 && logFactors[f] < c.Least.Float() {
		return strangers
	}
	return 1
}

// carried is the likelihood of a factor by whether the probed line can carry the true rate.
// The regression alone cannot tell, since the slow lines that were probed are mostly cheats'.
func (c *Claim) carried(f int) float64 {
	// Fitted: the log deviation of a probe's shortfall, and how often the line was busy or has changed.
	const shortfall, misread = 0.5, 0.01
	if c.ProbeHost == 0 || c.Fast || c.First {
		return 1
	}
	return max(misread, normalShape(max(0, c.Rate.Float()-logFactors[f]-c.Reading.Float())/shortfall))
}

// audited is the likelihood of a factor by the closed audits. A pass favours none.
func (c *Claim) audited(f int) float64 {
	// Fitted: how often an honest member shows an excess, and shows the same again.
	const strayChance, within = 0.002, 0.5
	if c.Steady == 0 || f > 0 && math.Abs(logFactors[f]-c.Factor.Float()) <= within {
		return 1
	}
	return exact.Exp(float64(float64(c.Steady) * exact.Log(strayChance)))
}

// update sets the posteriors, and then learns each group's prior from them. It returns the result of oddsShiftToFit.
func update(rows []*row, priors *[groups]Weights, gapCopies float64) (oddsShift float64) {
	const priorWeight = 20 // fitted: the start prior counts as so many members
	terms := make([]oddsShiftTerm, len(rows))
	for i, r := range rows {
		prior := &priors[r.group]
		for f := range factors {
			r.posterior[f] = float64(prior[f]*r.likelihood[f]) * r.fixed[f]
		}
		terms[i] = oddsShiftTerm{r.posterior[0], r.posterior.lying(), r.Copies * r.posterior.dot(&falseShares)}
		if r.Aside {
			terms[i].lost = 0
		}
	}
	oddsShift = oddsShiftToFit(terms, gapCopies)
	var sums [groups]Weights
	var counts [groups]float64
	for i, r := range rows {
		r.posterior[0] /= oddsShift
		total := r.posterior[0] + terms[i].lying
		for f := range factors {
			r.posterior[f] /= total
			sums[r.group][f] += r.posterior[f]
		}
		counts[r.group]++
	}
	// The regression knows nothing of a seeder's line, so seeders alone would learn that most of them lie.
	sums[seeding], counts[seeding] = each(func(f int) float64 { return sums[seeding][f] + sums[0][f] }), counts[seeding]+counts[0]
	for g := range ruled {
		priors[g] = each(func(f int) float64 {
			return (sums[g][f] + float64(priorWeight*startPrior[f])) / (counts[g] + priorWeight)
		})
	}
	return oddsShift
}

// oddsShiftTerm holds one claim's weights of being honest and of lying, and its false copies times the latter.
type oddsShiftTerm struct{ honest, lying, lost float64 }

// oddsShiftToFit returns the factor by which all odds of lying must be lowered for the expected
// false copies to fit in the gap. It never raises them, since that feeds on itself.
func oddsShiftToFit(terms []oddsShiftTerm, gapCopies float64) float64 {
	const rounds, oddsShiftMin = 12, 1e-6
	fits := func(oddsShift float64) bool {
		var lost float64
		for _, t := range terms {
			lost += float64(oddsShift*t.lost) / (t.honest + float64(oddsShift*t.lying))
		}
		return lost <= gapCopies
	}
	if fits(1) {
		return 1
	}
	low, high := oddsShiftMin, 1.0
	for range rounds {
		if middle := math.Sqrt(low * high); fits(middle) {
			low = middle
		} else {
			high = middle
		}
	}
	return low
}
