package api

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A repricing compares what bytes were paid or charged with what the multipliers around the blunder allow, and corrects
// the difference, less what earlier repricings of the period corrected. So it can be run any number of times.
// An earlier repricing of a longer period around this one is first reversed, by a correction that names that period.
// See journal/corrections.md.

const (
	repricedListedMax = 200
	// roundingBytes is a difference that may come from rounding alone.
	roundingBytes = 16
)

// RepricingRequest names a period with mistaken multipliers.
type RepricingRequest struct {
	From   string `json:"from" required:"" placeholder:"TIME" help:"A time before the mistaken multipliers were set, such as 2027-01-08T14:00:00Z."`
	To     string `json:"to" required:"" placeholder:"TIME" help:"A time after they were set back."`
	Reason string `json:"reason" help:"Why. It goes into each member's history and the audit log. Only a dry run needs none."`
	DryRun bool   `json:"dry_run" help:"Say what would be corrected, and change nothing."`
}

// RepricedMember is one member's correction.
type RepricedMember struct {
	Member   model.MemberID `json:"member"`
	Upload   int64          `json:"upload"`
	Download int64          `json:"download"`
}

// Repriced is what a repricing corrected, or would.
type Repriced struct {
	Members int `json:"members"`
	ledger.Corrected
	Notes     []string              `json:"notes" help:"What is left to do."`
	Largest   []RepricedMember      `json:"largest" help:"The 200 largest corrections."`
	Cancelled []CancelledMultiplier `json:"cancelled" help:"About 200 at most of the multipliers that count as mistaken."`
}

// Reprice corrects every member for a period's mistaken multipliers.
var Reprice = operation("reprice", "POST /v1/reprice", ScopeAdmin,
	"Correct all members as if the multipliers that were both set and replaced within a period had never been set. A repeat corrects only what is left.",
	func(c call, r *RepricingRequest) (Repriced, error) {
		report, err := c.reprice(r)
		if errors.Is(err, errCorrectedMeanwhile) {
			_, err = c.reprice(r) // for those members
		}
		return report, err
	}, slow)

var errCorrectedMeanwhile = fmt.Errorf("%w: some members had another correction meanwhile", fsm.ErrUnavailable)

func (c call) reprice(r *RepricingRequest) (_ Repriced, err error) {
	job := repricing{call: c, request: r, uploads: newRecordedUploads(c), unfinished: byGroup[ledger.Unfinished]{}, windowMs: c.Directory.Policy().WindowMs}
	if err := job.check(); err != nil {
		return Repriced{}, err
	}
	if job.mistaken, err = c.pastPart(job.blunder); err != nil {
		return Repriced{}, err
	}
	if job.around, err = directory.ReadAround.Call(c.Cluster, fsm.Directory, &job.mistaken); err != nil {
		return Repriced{}, err
	}
	if job.cancelled, job.allNamed, err = c.cancelledMultipliers(job.mistaken); err != nil {
		return Repriced{}, err
	}
	for _, shard := range c.Layout().MemberGroups() {
		if err := job.checkUnfinished(shard); err != nil {
			return Repriced{}, err
		}
		if err := job.plan(shard); err != nil {
			return Repriced{}, err
		}
	}
	if r.DryRun {
		return job.report(), nil
	}
	return job.report(), job.apply()
}

type repricing struct {
	call
	request *RepricingRequest
	uploads *recordedUploads
	// blunder is the period that staff gave, which names the repricing. Only its part that had passed by then, mistaken,
	// says which multipliers are cancelled, however late the job runs. around is from directory.ReadAround.
	blunder, mistaken, around model.Period
	windowMs                  int64
	// corrections has those of one member together, and in order.
	corrections []ledger.MemberCorrection
	cancelled   []CancelledMultiplier
	allNamed    bool
	// withheld is the upload with a mistaken price that has not been paid.
	withheld   int64
	unfinished byGroup[ledger.Unfinished]
	// unjudged has the member shards that await verdicts of the period.
	unjudged []fsm.Group
	// unended is from ledger.ListUnended, of the shard that is being planned.
	unended ledger.UnfinishedList
	// lacksCharges is set if some of the period's download has left no record, so that its refunds cannot be worked out anew.
	lacksCharges bool
}

func formatMs(atMs int64) string { return time.UnixMilli(atMs).UTC().Format(time.RFC3339Nano) }

func (r *repricing) check() error {
	from, badFrom := time.Parse(time.RFC3339, r.request.From)
	to, badTo := time.Parse(time.RFC3339, r.request.To)
	r.blunder = model.Period{FromMs: from.UnixMilli(), ToMs: to.UnixMilli()}
	switch {
	case badFrom != nil:
		return invalid("from", "must be a time such as 2027-01-08T14:00:00Z")
	case badTo != nil || !to.After(from):
		return invalid("to", "must be a time such as 2027-01-08T14:05:00Z, and later than from")
	case r.request.DryRun:
		return r.needRule(model.OperatorsTools)
	}
	return cmp.Or(directory.CheckText("reason", r.request.Reason, 1, directory.ReasonBytesMax), r.needRule(model.OperatorsTools))
}

func (r *repricing) plan(shard fsm.Group) error {
	if err := r.readUnended(shard); err != nil {
		return err
	}
	refunds, err := r.readRefunds(shard)
	for request := (ledger.ActiveRequest{Period: r.around}); err == nil; {
		var page []ledger.Active
		if page, err = ledger.ListActive.Call(r.Cluster, shard, &request); len(page) == 0 {
			break
		}
		request.After = page[len(page)-1].Row
		var plans []memberPlan
		plans, err = each(page, func(member ledger.Active) (memberPlan, error) { return r.planMember(&member, refunds[member.Member]) })
		for i, plan := range plans {
			if plan.withheld > 0 {
				r.unfinished.add(shard, r.order(plan.Member, page[i].WithheldBytes()))
			}
			r.corrections = append(r.corrections, plan.reversals...)
			if r.withheld = model.Add(r.withheld, plan.withheld); plan.Upload != 0 || plan.Download != 0 {
				r.corrections = append(r.corrections, plan.MemberCorrection)
			}
		}
	}
	return err
}

// shortfall returns what must be added to the worth of some bytes to bring it within a range.
func shortfall(p ledger.Priced, price directory.PriceRange) int64 {
	right := min(max(p.Worth, model.Scale(p.Bytes, price.Least, model.Million)), model.Scale(p.Bytes, price.Most, model.Million))
	if p.Bytes <= 0 || max(right-p.Worth, p.Worth-right) <= roundingBytes {
		return 0
	}
	return right - p.Worth
}

// prices is for bytes that were priced in a period.
func (r *repricing) prices(pairs []directory.Pair, around model.Period) (all []directory.Prices, _ error) {
	for page := range slices.Chunk(pairs, directory.SubjectsPageMax) {
		prices, err := directory.ReadPrices.Call(r.Cluster, fsm.Directory, &directory.PriceRequest{Blunder: r.mistaken, Around: around, Pairs: page})
		if err != nil {
			return nil, err
		}
		all = append(all, prices...)
	}
	return all, nil
}

type memberPlan struct {
	reversals []ledger.MemberCorrection
	ledger.MemberCorrection
	withheld int64
	// lacksInputs is set if a window's inputs have expired, by which an earlier run may have corrected more.
	lacksInputs bool
}

func (r *repricing) planMember(member *ledger.Active, refund int64) (plan memberPlan, _ error) {
	if row, err := r.Directory.Member(member.Member); err == nil && row.Erased {
		return plan, nil // its old multipliers are gone
	}
	judged, later, repricings, err := r.readHistory(member)
	if err != nil {
		return plan, err
	}
	plan.MemberCorrection = ledger.MemberCorrection{Member: member.Member, Actor: r.act.Actor, Reason: r.request.Reason, After: member.Corrected}
	earlier, err := r.accountFor(repricings, &plan)
	if err != nil {
		return plan, err
	}
	if r.lacksCharges {
		refund = max(refund, plan.After.DownloadAdded-member.Corrected.DownloadAdded) // what the reversals take
	}
	judged.boundByHolds(member.Withheld)
	var due ledger.Corrected
	if err := r.correctBesideChanges(&plan, judged, later, &due); err != nil {
		return plan, err
	}
	if err := r.dropEarlier(member.Member, judged); err != nil {
		return plan, err
	}
	// The last window goes on after the period around the blunder, so a later multiplier may have priced it, and no other.
	lastMs := r.around.ToMs - r.around.ToMs%r.windowMs
	for _, windows := range []model.Period{{FromMs: r.around.FromMs, ToMs: lastMs}, {FromMs: lastMs, ToMs: lastMs + r.windowMs}} {
		withheld, err := r.correctWindows(member.Member, judged, windows, &due)
		if err != nil {
			return plan, err
		}
		plan.withheld = model.Add(plan.withheld, withheld)
	}
	if err := r.correctWaited(member.Member, later, &due); err != nil {
		return plan, err
	}
	plan.Correction = ledger.Correction{Upload: due.UploadAdded - due.UploadRemoved - earlier.Upload, Download: min(0, -refund-earlier.Download), Repriced: r.blunder}
	if givesBack := cmp.Compare(plan.Upload, 0) == cmp.Compare(0, earlier.Upload); givesBack && plan.lacksInputs {
		plan.Upload = 0
	}
	return plan, nil
}

// correctWindows adds to due the corrections for the claims of some windows. It returns their unpaid bytes with a mistaken price.
func (r *repricing) correctWindows(member model.MemberID, judged repricedClaims, windows model.Period, due *ledger.Corrected) (withheld int64, _ error) {
	paid, unpaid := byTorrent{}, byTorrent{}
	var pairs []directory.Pair
	for hash, claims := range judged {
		for _, c := range claims {
			if c.windowMs >= windows.FromMs && c.windowMs < windows.ToMs {
				paid.add(c.part(c.Bytes - c.unpaid))
				unpaid.add(c.part(c.unpaid))
			}
		}
		if _, claimed := paid[hash]; claimed {
			pairs = append(pairs, directory.Pair{Member: member, InfoHash: hash})
		}
	}
	prices, err := r.prices(pairs, model.Period{FromMs: r.around.FromMs, ToMs: windows.ToMs})
	for i, price := range prices {
		hash := pairs[i].InfoHash
		if due.Add(&ledger.Correction{Upload: shortfall(paid[hash], price.Up)}); shortfall(unpaid[hash], price.Up) != 0 {
			withheld = model.Add(withheld, unpaid[hash].Bytes)
		}
	}
	return withheld, err
}

type byTorrent map[model.InfoHash]ledger.Priced

func (b byTorrent) add(p ledger.Priced) {
	b[p.InfoHash] = ledger.Priced{Bytes: model.Add(b[p.InfoHash].Bytes, p.Bytes), Worth: model.Add(b[p.InfoHash].Worth, max(0, p.Worth))}
}

// readHistory returns the member's judged upload around the blunder and later, and the sum of its repricings of each period.
func (r *repricing) readHistory(member *ledger.Active) (judged, later repricedClaims, repricings []ledger.Correction, _ error) {
	judged, later = repricedClaims{}, repricedClaims{}
	err := r.walk(member.Member, member.Since, func(step *ledger.StoredStep) bool {
		if step.Position > member.Last {
			return false
		}
		judged.follow(step, r.around)
		later.follow(step, r.laterWindows())
		made := step.Correction
		if i := slices.IndexFunc(repricings, func(sum ledger.Correction) bool { return sum.Repriced == made.Repriced }); i >= 0 {
			repricings[i].Upload += made.Upload
			repricings[i].Download += made.Download
		} else if made.Repriced != (model.Period{}) {
			repricings = append(repricings, made)
		}
		return true
	})
	return judged, later, repricings, err
}

// accountFor returns the sum of the repricings within the blunder, and has the plan reverse those around it.
func (r *repricing) accountFor(repricings []ledger.Correction, plan *memberPlan) (within ledger.Correction, _ error) {
	marginMs := r.around.ToMs - r.mistaken.ToMs
	for _, sum := range repricings {
		other, counted := sum.Repriced, r.countedPart(sum.Repriced)
		switch {
		case sum.Upload == 0 && sum.Download == 0:
		case r.takesIn(other):
			within.Upload, within.Download = within.Upload+sum.Upload, within.Download+sum.Download
		case r.narrows(other, counted) && (len(r.cancelled) > 0 || !r.allNamed):
			reversal := plan.MemberCorrection
			reversal.Correction = ledger.Correction{Upload: -sum.Upload, Download: -sum.Download, Repriced: other}
			plan.reversals = append(plan.reversals, reversal)
			plan.After.Add(&reversal.Correction)
		case counted.FromMs-marginMs <= r.around.ToMs && counted.ToMs+marginMs >= r.around.FromMs:
			return within, r.errSharesWindows(other)
		}
	}
	return within, nil
}

// takesIn reports whether the period of another repricing lies within this one's, and begins in the part that counts.
func (r *repricing) takesIn(other model.Period) bool {
	return other.FromMs >= r.blunder.FromMs && other.ToMs <= r.blunder.ToMs && other.FromMs <= r.mistaken.ToMs
}

// narrows reports whether this period lies within that of another repricing, and begins in the part that has counted.
func (r *repricing) narrows(other, counted model.Period) bool {
	return other.FromMs <= r.blunder.FromMs && other.ToMs >= r.blunder.ToMs && r.blunder.FromMs < counted.ToMs
}

func (r *repricing) errSharesWindows(other model.Period) error {
	return fsm.Refuse(fsm.Conflict, "an earlier repricing shares windows with this one; give a period that covers both, from %s to %s",
		formatMs(min(other.FromMs, r.blunder.FromMs)), formatMs(max(other.ToMs, r.blunder.ToMs)))
}

func (r *repricing) apply() error {
	if err := r.note(); err != nil {
		return err
	}
	if err := r.leaveUnfinished(); err != nil {
		return err
	}
	return r.correct()
}

func (r *repricing) correct() error {
	rows := byGroup[ledger.MemberCorrection]{}
	for _, correction := range r.corrections {
		rows.add(r.Layout().MemberGroup(correction.Member), correction)
	}
	return inParts(rows, func(shard fsm.Group, _ uint64, part []ledger.MemberCorrection) error {
		overtaken, err := ledger.Reprice.Call(r.Cluster, shard, new(ledger.Corrections(part)))
		if overtaken > 0 {
			return errCorrectedMeanwhile
		}
		return err
	})
}

func (r *repricing) report() Repriced {
	report, policy := Repriced{Cancelled: r.cancelled}, r.Directory.Policy()
	var reversed model.Period
	for i, correction := range r.corrections {
		if i == 0 || correction.Member != r.corrections[i-1].Member {
			report.Largest = append(report.Largest, RepricedMember{Member: correction.Member})
		}
		net := &report.Largest[len(report.Largest)-1]
		net.Upload, net.Download = net.Upload+correction.Upload, net.Download+correction.Download
		if correction.Repriced != r.blunder {
			reversed = correction.Repriced
		}
	}
	report.Members = len(report.Largest)
	for _, net := range report.Largest {
		report.Add(&ledger.Correction{Upload: net.Upload, Download: net.Download})
	}
	size := func(m RepricedMember) int64 { return max(m.Upload, -m.Upload, -m.Download) }
	slices.SortStableFunc(report.Largest, func(a, b RepricedMember) int { return cmp.Compare(size(b), size(a)) })
	report.Largest = report.Largest[:min(len(report.Largest), repricedListedMax)]
	note := func(applies bool, format string, args ...any) {
		if applies {
			report.Notes = append(report.Notes, fmt.Sprintf(format, args...))
		}
	}
	settledMs := r.around.ToMs + policy.WindowMs + policy.DueAfterMs() + policy.DeadlineAfterMs()
	note(report.Members == 0, "Nothing is to be corrected now. Only multipliers that were both set and replaced within the period count as mistaken.")
	note(reversed != model.Period{}, "This takes back the repricing from %s to %s. Reprice any other blunder of that period again.", formatMs(reversed.FromMs), formatMs(reversed.ToMs))
	note(r.mistaken != r.blunder, "The period has not ended. Multipliers that are replaced from now on count as mistaken only if you run this again.")
	note(!r.allNamed, "The period has more changes than can be listed. The audit log has them all.")
	note(len(r.unjudged) > 0 && (len(r.cancelled) > 0 || !r.allNamed),
		"Some of the period's verdicts are still to come, and will be repriced automatically. Run this again after %s, to see whether that is done.",
		formatMs(max(settledMs, r.NowMs()+policy.WindowMs)))
	note(!r.finishesRepricings() && r.NowMs() < settledMs,
		"Upload is repriced only once it is paid. Run this again after %s, when the period's last verdicts are due.", formatMs(settledMs))
	later := "Run this again"
	if r.finishesRepricings() {
		later = "It will be repriced automatically"
	}
	note(r.withheld > 0, "%s of upload with a mistaken price is withheld. %s if it is released or pardoned.", model.FormatBytes(r.withheld), later)
	note(r.blunder.FromMs-r.around.FromMs < r.around.ToMs-r.mistaken.ToMs && r.around.FromMs > 0,
		"Windows that began before %s are not repriced, since multipliers are recorded only from feature level 4.", formatMs(r.around.FromMs))
	note(r.lacksCharges, "Download from before feature level 5 is not repriced, and its earlier refunds stay. That needs the setting transfer_feed, and a period within the last 7 days.")
	return report
}
