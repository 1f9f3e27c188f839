package evaluate

import (
	"fmt"

	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/offline/simulate"
)

const (
	// An uploader is paid if it has paidPercent of its bytes within paidWithinMs of its last claim.
	paidPercent, paidWithinMs = 95, 2 * model.DayMs
	// A gross claim is at least this many times the truth, and should reach this confidence.
	grossFactor, grossConfidence = 5, 0.99
)

// Claims sums up what the verdicts said of one member's claims.
type Claims struct {
	// passed is, for each alpha, the share of its claims whose confidence reached 1-alpha.
	passed [len(alphas)]share
	// gross is the share of the bytes in gross claims that reached grossConfidence. A file's
	// truth has only totals, so all holds that share for every claim.
	gross, all share
	// firstSeeded is the share credited of what it sent as a release's first seeder.
	firstSeeded share
	// creditedInTime is its credit paidWithinMs after lastClaimMs.
	creditedInTime, lastClaimMs int64
	// flaggedAtMs is when a verdict first called it suspect or guilty.
	flaggedAtMs int64
}

type claimKey struct {
	member model.MemberID
	windowKey
}

// trueClaims holds what a simulation has said of the claims that await their verdict.
type trueClaims struct {
	windowMs int64
	real     map[claimKey]share
	// firstSeeders has the keys, without a window, of the releases' first seeders.
	firstSeeders map[claimKey]bool
}

func newTrueClaims(windowMs int64) *trueClaims {
	return &trueClaims{windowMs: windowMs, real: map[claimKey]share{}, firstSeeders: map[claimKey]bool{}}
}

func (t *trueClaims) add(claim *simulate.Claim) {
	key := claimKey{claim.Member, windowKey{infoHash: claim.InfoHash}}
	if claim.FirstSeeder {
		t.firstSeeders[key] = true
	}
	key.startMs = (claim.AtMs - 1) / t.windowMs * t.windowMs
	sent := t.real[key]
	sent.add(claim.Real, claim.Claimed)
	t.real[key] = sent
}

// observe counts one step of a member's history.
func (c *Claims) observe(step *ledger.StoredStep, truths *trueClaims) {
	v, key := &step.Outcome.Verdict, claimKey{step.Member, windowKey{infoHash: step.Finding.InfoHash}}
	if step.Outcome.HasVerdict {
		c.lastClaimMs = max(c.lastClaimMs, v.WindowStartMs)
	}
	if step.AtMs <= c.lastClaimMs+paidWithinMs {
		c.creditedInTime = step.After.Credited
	}
	if truths.firstSeeders[key] {
		c.firstSeeded.add(v.Credited+min(step.Outcome.Later.Credited, int64(c.firstSeeded.whole-c.firstSeeded.part)), v.Claimed)
	}
	if !step.Outcome.HasVerdict {
		return
	}
	if c.flaggedAtMs == 0 && (v.Suspect || v.Kind == judge.Guilty) {
		c.flaggedAtMs = step.AtMs
	}
	var caught int64
	if v.ClaimScore.Confidence() >= grossConfidence {
		caught = v.Claimed
	}
	for i, alpha := range alphas {
		c.passed[i].count(v.ClaimScore.Confidence() >= 1-alpha)
	}
	c.all.add(caught, v.Claimed)
	key.startMs = v.WindowStartMs
	if sent, known := truths.real[key]; known && sent.whole >= grossFactor*sent.part {
		c.gross.add(caught, v.Claimed)
	}
	delete(truths.real, key)
}

// creditTally sums up some members' Claims.
type creditTally struct {
	// paid is the share of the uploaders that got paidPercent of their bytes in time.
	paid share
	// flaggedInTime is the share of liars flagged within a day or ten swarms, as in tally.
	flaggedInTime      share
	passed             [len(alphas)]share
	gross, firstSeeded share
}

func (s *share) merge(other share) { s.part, s.whole = s.part+other.part, s.whole+other.whole }

func creditOf(runs []*Run, counts func(*Member) bool) *creditTally {
	t := new(creditTally)
	for _, run := range runs {
		for i := range run.Members {
			if m := &run.Members[i]; counts(m) && m.Claimed > 0 {
				t.add(run, m)
			}
		}
	}
	return t
}

func (t *creditTally) add(run *Run, m *Member) {
	c := &m.Claims
	t.paid.count(c.creditedInTime >= model.Scale(m.Claimed, paidPercent, 100))
	for i := range t.passed {
		t.passed[i].merge(c.passed[i])
	}
	t.firstSeeded.merge(c.firstSeeded)
	t.gross.merge(c.gross)
	if run.Trace != "" && m.ClaimedUploaded/grossFactor >= m.TrueUploaded {
		t.gross.merge(c.all)
	}
	if dueMs, came := run.dueMs(m); came && m.lied() {
		t.flaggedInTime.count(c.flaggedAtMs != 0 && c.flaggedAtMs <= dueMs)
	}
}

// dueMs returns the end of a day or ten swarms after a member's first lie, whichever is
// later, and whether that came before the run ended.
func (r *Run) dueMs(m *Member) (_ int64, came bool) {
	dueMs := max(m.FirstLieAtMs+model.DayMs, m.TenthSwarmAtMs)
	return dueMs, m.TenthSwarmAtMs != 0 && dueMs <= r.Period.ToMs
}

// claimTable has a row for the honest and one for the liars of each set of runs.
func claimTable(sets [][]*Run) table {
	var t table
	t.row("trace", "honest paid", "first seeders", "honest past 0.9", "0.99", "0.999", fmt.Sprint("gross past ", grossConfidence), "flagged in time")
	for _, set := range sets {
		honest, liars := creditOf(set, (*Member).honest), creditOf(set, (*Member).lied)
		t.row(set[0].subject(), honest.paid, honest.firstSeeded, honest.passed[0], honest.passed[1], honest.passed[2], liars.gross, liars.flaggedInTime)
	}
	return t
}
