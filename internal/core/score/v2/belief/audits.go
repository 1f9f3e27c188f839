package belief

import (
	"math/bits"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// audits is what a member claimed for bytes that one witness alone took from it.
//
// A proxy that inflates only in crowds has clean totals almost everywhere, but claims a
// multiple of an audit's take too. One excess says little, since a peer from another
// tracker makes one. The same multiple twice running, once two hosts have seen an excess, is
// what only a proxy does. A pass says
// nothing either, since a cheat can switch its tool off, so this evidence is never in favour.
type audits struct {
	// logOdds is the evidence for the level that the latest multiple belongs to.
	logOdds exact.Fixed
	// logMultiple is the log of the latest claim over its take, or zero.
	logMultiple exact.Fixed
	// hosts is as in Belief.
	hosts uint64
}

func (a *audits) Code(c *codec.Coder) {
	codec.Uint(c, &a.hosts)
	if a.hosts != 0 {
		codec.Int(c, &a.logOdds)
		codec.Int(c, &a.logMultiple)
	}
}

// The log odds that each observation adds. Fitted.
const (
	firstExcess, steadyExcess, unsteadyExcess = 2 * exact.One, 3 * exact.One, -3 * exact.One / 2
	// cleanClaim lets a member recover, by uploads to members that the totals confirm.
	cleanClaim   = -exact.One / 16
	auditOddsMax = 15 * exact.One
)

func (a *audits) learn(f *evidence.Finding) {
	if f.Closed > 0 && f.BeliefUpdate.Final[Faker-1] < -exact.One {
		a.logOdds = max(0, a.logOdds+cleanClaim)
	}
	for i := range f.Trials {
		a.observe(&f.Trials[i], auditOddsMax)
	}
}

// observe adds one audit, which takes the log odds no higher than most.
func (a *audits) observe(t *evidence.Trial, most exact.Fixed) {
	multiple, excessive := claimOverTake(t)
	if !excessive {
		return
	}
	// Derived: the public ratio tools vary their multiple by less than this factor's log.
	const steadyWithin = exact.One / 2
	newest, change := exact.Fix(exact.Log(multiple)), unsteadyExcess
	if a.logMultiple != 0 && max(newest-a.logMultiple, a.logMultiple-newest) <= min(steadyWithin, newest/2) {
		change = steadyExcess
	}
	if a.hosts&^hostBit(t.Host) == 0 {
		change = 0 // a host can take more than it reports, as often as it is sent
	}
	a.logOdds, a.logMultiple = max(firstExcess, min(a.logOdds+change, most)), newest
	a.hosts |= hostBit(t.Host)
}

// LearnDisturbed adds a trial whose excess may be the tail of a leecher's block. Any number of
// those count as two like multiples at most, so they can hold bytes and are no steady multiple.
func (b *Belief) LearnDisturbed(t *evidence.Trial) {
	b.audits.observe(t, max(b.audits.logOdds, firstExcess+steadyExcess))
}

// inFlightBytes is measured: an honest client claims up to so much more than a witness read.
const inFlightBytes = 256 << 10

// ShowsExcess reports whether an audit's claim is a multiple of its take that a proxy could have.
func ShowsExcess(t *evidence.Trial) bool {
	_, excessive := claimOverTake(t)
	return excessive
}

// ShowsNoExcess reports whether the member served a closed or serving audit, and claimed no more than that.
func ShowsNoExcess(t *evidence.Trial) bool {
	if t.Kind != model.AuditServing {
		return t.Passed()
	}
	return min(t.Received, t.Claimed) > 0 && t.Claimed <= t.Received+inFlightBytes
}

// claimOverTake returns the multiple that an audit showed, and whether a proxy could have it.
func claimOverTake(t *evidence.Trial) (multiple float64, excessive bool) {
	if t.Kind == model.AuditTrial {
		_, usable := t.Multiple()
		return float64(t.WholeClaim()) / float64(max(1, t.TakeBytes)), usable
	}
	// Whole pieces also show proxies that round their claims, or inflate them late.
	const multipleMin, multipleMax = 1.25, 100
	multiple = float64(t.Claimed) / float64(max(1, t.Received))
	alone := t.Kind == model.AuditServing && !t.Disturbed
	return multiple, alone && t.Claimed > max(t.Received, t.TakeBytes)+inFlightBytes && multiple >= multipleMin && multiple <= multipleMax
}

// evidence favours every level of inflation, and most the one that the multiple is in. One host's word is none.
func (a *audits) evidence() (logs evidence.Likelihoods) {
	const otherLevel = 2 * exact.One // fitted
	if a.logOdds == 0 || bits.OnesCount64(a.hosts) < 2 {
		return logs
	}
	share := exact.Exp(-a.logMultiple.Float())
	for level := Honest + 1; level < Faker; level++ {
		logs[level-1] = a.logOdds
		if share < TrueShares[level].Low || share > TrueShares[level].High {
			logs[level-1] = max(0, a.logOdds-otherLevel)
		}
	}
	return logs
}

// InflatesSteadily reports whether the member's latest audits have shown one multiple three
// times or more.
func (b *Belief) InflatesSteadily() bool { return b.audits.logOdds >= 2*steadyExcess }
