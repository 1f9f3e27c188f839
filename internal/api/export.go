package api

import (
	"cmp"
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A member can match its client's log to anything that the export says of one window. So the
// export gives no window's credit, since a witness's take would show in it, and it numbers
// nothing, since an audit can make a verdict where nothing was claimed.
const exportVerdictsMax = 50_000

// The outcomes of an ExportedClaim. Held and forfeited are one, since the first claim to be
// forfeited is that of the audit which convicted.
const (
	claimCredited = "credited"
	claimWithheld = "withheld"
	claimPardoned = "pardoned"
)

// ExportedClaim is what a member announced in one window.
type ExportedClaim struct {
	InfoHash      model.InfoHash `json:"info_hash"`
	WindowStartMs int64          `json:"window_start"`
	Claimed       int64          `json:"claimed"`
	Outcome       string         `json:"outcome" help:"credited, at once or since; withheld if some of it is held or forfeited; or pardoned. A release counts for a torrent's oldest claims first."`
}

// ExportedEntry is a change of a member's standing, or an expiry.
type ExportedEntry struct {
	AtMs      int64  `json:"at" help:"The start of its day, in UTC."`
	Cause     string `json:"cause" help:"conviction, expiry, pardon, staff_release, dismissal, ban, ban_on_judgment, ban_without_case, correction, charge_order, charge_cancelled or new_rules. A conviction gives no amounts."`
	Credited  int64  `json:"credited"`
	Forfeited int64  `json:"forfeited"`
	Awarded   int64  `json:"awarded"`
	Ordered   int64  `json:"ordered,omitempty" help:"For a charge_order, the most hidden download that it charges, before multipliers. For a charge_cancelled it is negative, and takes back that much of the orders before it."`
	ledger.Corrected
}

// Export is a member's record as the member may see it.
type Export struct {
	Member      model.MemberID `json:"member"`
	Standing    judge.Standing `json:"standing" help:"good, suspect or convicted."`
	Banned      bool           `json:"banned"`
	Reason      string         `json:"reason"`
	Claimed     int64          `json:"claimed" help:"Upload as announced: credited + held + forfeited."`
	Credited    int64          `json:"credited"`
	Held        int64          `json:"held"`
	Forfeited   int64          `json:"forfeited"`
	Compensated int64          `json:"compensated" help:"The part of forfeited that was made up for."`
	Awarded     int64          `json:"awarded"`
	Downloaded  int64          `json:"downloaded"`
	Charged     int64          `json:"charged"`
	ledger.Corrected
	Snatches         int64           `json:"snatches"`
	SeededMs         int64           `json:"seeded_ms"`
	VerifiedSeededMs int64           `json:"verified_seeded_ms"`
	Claims           []ExportedClaim `json:"claims" help:"The claims of 2 MiB or more."`
	Entries          []ExportedEntry `json:"entries" help:"Convictions, expiries, and staff's decisions without names or notes."`
	Next             uint32          `json:"next,omitempty" help:"The after that gives the rest, if there is more."`
}

// ExportMember is for appeals.
var ExportMember = operation("members.export", "GET /v1/members/{id}/export", ScopeReview,
	"A member's record to hand to the member, 50,000 claims at a time. It hides audits, witnesses, staff and other members.",
	func(c call, r *MemberListing) (Export, error) {
		account, err := askLedger(c.Service, r.ID, ledger.GetMember, &r.ID)
		if err != nil {
			return Export{}, err
		}
		t := totalsOf(&account)
		export := Export{
			Member: r.ID, Standing: account.ShownStanding(), Banned: t.Banned, Reason: account.Reason(new(c.Directory.Policy())),
			Claimed: t.Claimed, Credited: t.Credited, Held: t.Held, Forfeited: t.Forfeited, Compensated: t.Compensated, Awarded: t.Awarded,
			Downloaded: t.Downloaded, Charged: t.Charged, Snatches: t.Snatches, SeededMs: t.SeededMs, VerifiedSeededMs: t.VerifiedSeededMs, Corrected: t.Corrected,
		}
		// The whole history is read for each page, since later steps decide what became of its claims.
		holds, withheld := holdTable{positions: map[model.InfoHash]int{}}, map[model.InfoHash]int64{}
		var convicted bool
		var withheldThrough []int64 // for each claim, on its torrent
		settle := func() {
			for i := range export.Claims {
				if claim := &export.Claims[i]; claim.Outcome == claimWithheld && withheldThrough[i] <= holds.row(claim.InfoHash).Released {
					claim.Outcome = claimCredited
				}
			}
		}
		err = c.walk(r.ID, 0, func(step *ledger.StoredStep) bool {
			v := &step.Outcome.Verdict
			if step.Kind != ledger.StepPardon {
				holds.add(step)
			}
			withheld[v.InfoHash] = model.Add(withheld[v.InfoHash], v.Claimed-v.Credited)
			if step.Outcome.HasVerdict && len(export.Claims) == exportVerdictsMax && export.Next == 0 {
				export.Next = step.Position.Verdicts() - 1
			}
			if export.Next == 0 && (r.After == 0 || step.Position > ledger.AfterVerdict(uint32(min(r.After, math.MaxUint32)))) {
				export.add(step, convicted)
			}
			convicted = staysConvicted(convicted, step)
			if len(withheldThrough) < len(export.Claims) {
				withheldThrough = append(withheldThrough, withheld[v.InfoHash])
			}
			if step.Kind == ledger.StepPardon {
				settle()
				for i := export.pardon(step.Unpaid.Bytes); i < len(withheldThrough); i++ {
					withheldThrough[i] = math.MaxInt64 // only another pardon pays it
				}
				clear(withheld)
				holds = holdTable{positions: map[model.InfoHash]int{}}
			}
			return step.Position < account.Last
		})
		settle()
		// A verdict that came out of turn has waited for a witness.
		slices.SortStableFunc(export.Claims, func(a, b ExportedClaim) int {
			return cmp.Or(cmp.Compare(a.WindowStartMs, b.WindowStartMs), a.InfoHash.Compare(b.InfoHash))
		})
		return export, err
	})

// add takes a step, and whether the member was convicted before it.
func (e *Export) add(step *ledger.StoredStep, convicted bool) {
	if v := &step.Outcome.Verdict; step.Outcome.HasVerdict && v.Claimed >= ledger.TinyClaimBytes {
		outcome := claimCredited
		if v.Credited < v.Claimed {
			outcome = claimWithheld
		}
		e.Claims = append(e.Claims, ExportedClaim{v.InfoHash, v.WindowStartMs, v.Claimed, outcome})
	}
	// A release may be a witness's take or follow its visit, and a voiding says that one came.
	hidden := []string{ruling.CauseVerdict.String(), ruling.CauseRelease.String(), ledger.StepVoid.String()}
	for _, entry := range entriesOf(step, false) {
		exported := ExportedEntry{AtMs: entry.AtMs - entry.AtMs%model.DayMs, Cause: entry.Cause, Ordered: entry.Ordered, Corrected: entry.Corrected}
		switch {
		case slices.Contains(hidden, entry.Cause):
		case entry.Cause != ruling.CauseConviction.String():
			exported.Credited, exported.Forfeited, exported.Awarded = entry.Credited, entry.Forfeited, entry.Awarded
			e.Entries = append(e.Entries, exported)
		case !convicted: // its amount would tell after which claim the convicting audit came
			e.Entries = append(e.Entries, exported)
		}
	}
}

// staysConvicted reports whether a conviction that has an entry certainly stands after a step.
func staysConvicted(before bool, step *ledger.StoredStep) bool {
	if step.Kind == ledger.StepFinding {
		return before || step.Outcome.Later.Cause == ruling.CauseConviction && !step.Outcome.Later.Empty()
	}
	return before && slices.Contains([]ledger.StepKind{ledger.StepBan, ledger.StepExpiry, ledger.StepSalvaged}, step.Kind)
}

// pardon marks the withheld claims, apart from the latest that hold its unpaid bytes. It returns where those begin.
func (e *Export) pardon(unpaid int64) (paidClaims int) {
	paidClaims = len(e.Claims)
	for i := len(e.Claims) - 1; i >= 0 && e.Claims[i].Outcome != claimPardoned; i-- {
		switch claim := &e.Claims[i]; {
		case claim.Outcome != claimWithheld:
		case unpaid > 0 && e.Next == 0:
			unpaid, paidClaims = unpaid-claim.Claimed, i
		default:
			claim.Outcome = claimPardoned
		}
	}
	return paidClaims
}
