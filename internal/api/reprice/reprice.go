package reprice

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/api/fanout"
	"github.com/lanternhold/lanternhold/internal/api/rest"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const repricedListedMax = 200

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

var errCorrectedMeanwhile = fmt.Errorf("%w: some members had another correction meanwhile", fsm.ErrUnavailable)

func (c *Cluster) attempt(r *RepricingRequest, act directory.Act) (_ Repriced, err error) {
	job := newRepricing(c, act, r, newRecordedUploads(c))
	if err := job.check(); err != nil {
		return Repriced{}, err
	}
	if job.mistaken, err = c.pastPart(job.blunder); err != nil {
		return Repriced{}, err
	}
	if err := job.readPeriod(); err != nil {
		return Repriced{}, err
	}
	if job.cancelled, job.allNamed, err = c.cancelledMultipliers(job.mistaken); err != nil {
		return Repriced{}, err
	}
	job.cancels = len(job.cancelled) > 0 || !job.allNamed
	for _, shard := range c.Layout().MemberGroups() {
		if err := cmp.Or(job.checkStanding(shard), job.checkUnfinished(shard)); err != nil {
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
	*Cluster
	act     directory.Act
	request *RepricingRequest
	uploads *recordedUploads
	// blunder is the period that staff gave, which names the repricing. Only its part that had passed by then, mistaken,
	// says which multipliers are cancelled, however late the job runs. around is from directory.ReadAround.
	blunder, mistaken, around model.Period
	revisions                 directory.Revisions
	windowMs                  int64
	// corrections has those of one member together, and in order.
	corrections []ledger.MemberCorrection
	cancelled   []CancelledMultiplier
	allNamed    bool
	// cancels is set if some multiplier may be mistaken.
	cancels bool
	// plannedAt has the position of each member shard before it was planned.
	plannedAt  map[fsm.Group]uint64
	remainders fanout.ByGroup[ledger.RepricingRun]
	// withheld is the upload with a mistaken price that has not been paid.
	withheld   int64
	unfinished fanout.ByGroup[ledger.Unfinished]
	// unjudged has the member shards that await verdicts of the period.
	unjudged []fsm.Group
	// unended is from ledger.ListUnended, of the shard that is being planned.
	unended ledger.UnfinishedList
	// lacksCharges is set if some of the period's download has left no record, so that its refunds cannot be worked out anew.
	lacksCharges bool
}

func newRepricing(c *Cluster, act directory.Act, request *RepricingRequest, uploads *recordedUploads) *repricing {
	return &repricing{
		Cluster: c, act: act, request: request, uploads: uploads, windowMs: c.Directory.Policy().WindowMs,
		plannedAt: map[fsm.Group]uint64{}, remainders: fanout.ByGroup[ledger.RepricingRun]{}, unfinished: fanout.ByGroup[ledger.Unfinished]{},
	}
}

// readPeriod asks the directory where the bytes of the mistaken period are.
func (r *repricing) readPeriod() (err error) {
	if r.around, err = directory.ReadAround.Call(r.Caller, fsm.Directory, &r.mistaken); err != nil || !r.namesPrices() {
		r.revisions.UnnamedToMs = math.MaxInt64
		return err
	}
	r.revisions, err = directory.ReadRevisions.Call(r.Caller, fsm.Directory, &r.mistaken)
	return err
}

func formatMs(atMs int64) string { return time.UnixMilli(atMs).UTC().Format(time.RFC3339Nano) }

func (r *repricing) check() error {
	from, badFrom := time.Parse(time.RFC3339, r.request.From)
	to, badTo := time.Parse(time.RFC3339, r.request.To)
	r.blunder = model.Period{FromMs: from.UnixMilli(), ToMs: to.UnixMilli()}
	switch {
	case badFrom != nil:
		return &rest.FieldError{Field: "from", Problem: "must be a time such as 2027-01-08T14:00:00Z"}
	case badTo != nil || !to.After(from):
		return &rest.FieldError{Field: "to", Problem: "must be a time such as 2027-01-08T14:05:00Z, and later than from"}
	case r.request.DryRun:
		return nil
	}
	return directory.CheckText("reason", r.request.Reason, 1, directory.ReasonBytesMax)
}

func (r *repricing) plan(shard fsm.Group) error {
	if err := r.readUnended(shard); err != nil {
		return err
	}
	refunds, err := r.readRefunds(shard, func(model.MemberID) bool { return true })
	for request := (ledger.ActiveRequest{Period: r.around}); err == nil; {
		var page ledger.Holders
		if page, err = r.listHolders(shard, &request); len(page) == 0 {
			break
		}
		request.After = page[len(page)-1].Row
		var plans []memberPlan
		plans, err = fanout.Each(page, func(member ledger.Holder) (memberPlan, error) { return r.planMember(&member, refunds[member.Member]) })
		for i, plan := range plans {
			if plan.left.Withheld > 0 {
				r.remainders.Add(shard, ledger.RepricingRun{Member: plan.Member, Remainder: plan.left})
			}
			if plan.withholdsUnnamed {
				r.unfinished.Add(shard, r.order(plan.Member, page[i].WithheldBytes()))
			}
			r.corrections, r.withheld = append(r.corrections, plan.corrections()...), model.Add(r.withheld, plan.withheld)
		}
	}
	return err
}

// listHolders gives no holds if no bytes name a revision of the period.
func (r *repricing) listHolders(shard fsm.Group, request *ledger.ActiveRequest) (page ledger.Holders, _ error) {
	if !r.revisions.Named.Empty() {
		return ledger.ListHolders.Call(r.Caller, shard, request)
	}
	members, err := ledger.ListActive.Call(r.Caller, shard, request)
	for _, member := range members {
		page = append(page, ledger.Holder{Active: member})
	}
	return page, err
}

type memberPlan struct {
	reversals []ledger.MemberCorrection
	ledger.MemberCorrection
	// withheld is the upload with a mistaken price that has not been paid. left is for what of it names a revision.
	withheld         int64
	left             ledger.Remainder
	withholdsUnnamed bool
	// lacksInputs is set if a window's inputs have expired, by which an earlier run may have corrected more.
	lacksInputs bool
}

func (p *memberPlan) corrections() []ledger.MemberCorrection {
	if p.Upload == 0 && p.Download == 0 {
		return p.reversals
	}
	return append(p.reversals, p.MemberCorrection)
}

func (r *repricing) planMember(member *ledger.Holder, refund int64) (plan memberPlan, _ error) {
	if row, err := r.Directory.Member(member.Member); err == nil && row.Erased {
		return plan, nil // its old multipliers are gone
	}
	past, err := r.readHistory(&member.Active)
	if err != nil {
		return plan, err
	}
	plan.MemberCorrection = ledger.MemberCorrection{Member: member.Member, Actor: r.act.Actor, Reason: r.request.Reason, After: member.Corrected}
	earlier, err := r.accountFor(past.repricings, &plan)
	if err != nil {
		return plan, err
	}
	if r.lacksCharges {
		refund = max(refund, plan.After.DownloadAdded-member.Corrected.DownloadAdded) // what the reversals take
	}
	var due ledger.Corrected
	if r.hasUnnamed(r.blunder) {
		err = r.correctUnnamed(&plan, &member.Active, past.around, past.later, &due)
	}
	if err := cmp.Or(err, r.correctNamed(&plan, past.claims, member.Holds, &due)); err != nil {
		return plan, err
	}
	plan.Correction = ledger.Correction{Upload: due.UploadAdded - due.UploadRemoved - earlier.Upload, Download: min(0, -refund-earlier.Download), Repriced: r.blunder}
	if givesBack := cmp.Compare(plan.Upload, 0) == cmp.Compare(0, earlier.Upload); givesBack && plan.lacksInputs {
		plan.Upload = 0
	}
	return plan, nil
}

// repricedHistory is a member's since the blunder.
type repricedHistory struct {
	// claims has all its judged upload. around and later have that in which the unnamed bytes are sought.
	claims, around, later repricedClaims
	// repricings has the sum of its repricings of each period.
	repricings []ledger.Correction
}

func (r *repricing) readHistory(member *ledger.Active) (repricedHistory, error) {
	past := repricedHistory{claims: repricedClaims{}, around: repricedClaims{}, later: repricedClaims{}}
	err := r.WalkHistory(member.Member, member.Since, func(step *ledger.StoredStep) bool {
		if step.Position > member.Last {
			return false
		}
		if !r.revisions.Named.Empty() {
			past.claims.follow(step, model.Period{FromMs: r.around.FromMs, ToMs: math.MaxInt64})
		}
		if r.hasUnnamed(r.blunder) {
			past.around.follow(step, r.around)
			past.later.follow(step, r.laterWindows())
		}
		made := step.Correction
		if i := slices.IndexFunc(past.repricings, func(sum ledger.Correction) bool { return sum.Repriced == made.Repriced }); i >= 0 {
			past.repricings[i].Upload += made.Upload
			past.repricings[i].Download += made.Download
		} else if made.Repriced != (model.Period{}) {
			past.repricings = append(past.repricings, made)
		}
		return true
	})
	return past, err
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
		case r.narrows(other, counted) && r.cancels:
			reversal := plan.MemberCorrection
			reversal.Correction = ledger.Correction{Upload: -sum.Upload, Download: -sum.Download, Repriced: other}
			plan.reversals = append(plan.reversals, reversal)
			plan.After.Add(&reversal.Correction)
		case r.clashes(counted, model.Period{FromMs: counted.FromMs - marginMs, ToMs: counted.ToMs + marginMs}):
			return within, r.errSharesWindows(other)
		}
	}
	return within, nil
}

// clashes reports whether another repricing may correct the same bytes, given its mistaken and around.
func (r *repricing) clashes(mistaken, around model.Period) bool {
	near := around.FromMs <= r.around.ToMs && around.ToMs >= r.around.FromMs
	return mistaken.OverlapMs(r.mistaken) > 0 || near && r.hasUnnamed(mistaken) && r.hasUnnamed(r.blunder)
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
	if err := directory.Note.Do(r.Caller, r.act, &codec.Empty{}); err != nil {
		return err
	}
	if err := r.leaveUnfinished(); err != nil {
		return err
	}
	if err := r.leaveStanding(); err != nil {
		return err
	}
	return r.correct()
}

func (r *repricing) correct() error {
	rows := fanout.ByGroup[ledger.MemberCorrection]{}
	for _, correction := range r.corrections {
		rows.Add(r.Layout().MemberGroup(correction.Member), correction)
	}
	return fanout.InParts(rows, func(shard fsm.Group, _ uint64, part []ledger.MemberCorrection) error {
		overtaken, err := ledger.Reprice.Call(r.Caller, shard, new(ledger.Corrections(part)))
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
	note(len(r.unjudged) > 0 && r.cancels,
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
