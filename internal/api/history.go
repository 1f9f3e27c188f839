package api

import (
	"math"

	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// MemberListing asks for a page of one member's history.
type MemberListing struct {
	MemberRef
	After uint64 `query:"after" help:"The n of the last row already read."`
}

// Verdict is the final word on a member's claims in one torrent's window.
type Verdict struct {
	N               uint32          `json:"n"`
	InfoHash        model.InfoHash  `json:"info_hash"`
	WindowStartMs   int64           `json:"window_start"`
	Verdict         judge.Kind      `json:"verdict" help:"verified, plausible, insufficient_evidence or guilty."`
	Score           float64         `json:"score" help:"The weight of evidence that the member is guilty, in factors of ten."`
	Confidence      float64         `json:"confidence" help:"One less the chance that an honest member ever gets this score."`
	ClaimScore      *float64        `json:"claim_score,omitempty" help:"The three checks' weight of evidence that this claim is too high, in factors of ten. Verdicts from before feature level 2 lack it and the next."`
	ClaimConfidence *float64        `json:"claim_confidence,omitempty" help:"From 0 to 1: how sure it is that this claim is too high."`
	Residuals       judge.Residuals `json:"residuals"`
	Claimed         int64           `json:"claimed"`
	Credited        int64           `json:"credited"`
	Reason          string          `json:"reason"`
	AtMs            int64           `json:"at" help:"When the verdict became final."`
}

// VerdictOf returns the verdict of a step that has one.
func VerdictOf(step *ledger.StoredStep) Verdict {
	v := &step.Outcome.Verdict
	verdict := Verdict{
		N: step.Position.Verdicts(), InfoHash: v.InfoHash, WindowStartMs: v.WindowStartMs, Verdict: v.Kind, Score: v.Score(),
		Confidence: v.Confidence(), Residuals: v.Residuals(), Claimed: v.Claimed, Credited: v.Credited, Reason: judge.Explain(v), AtMs: step.AtMs,
	}
	// An earlier verdict must read as it did when it was given.
	if v.Version >= ruling.Version2 {
		verdict.ClaimScore, verdict.ClaimConfidence = new(v.ClaimScore.Decimal()), new(v.ClaimScore.Confidence())
	}
	return verdict
}

// VerdictList is a page of verdicts.
type VerdictList struct {
	Verdicts []Verdict `json:"verdicts"`
}

// Verdicts pages through a member's verdicts.
var Verdicts = operation("members.verdicts", "GET /v1/members/{id}/verdicts", ScopeRead, "Final verdicts, oldest first, until an empty page.",
	func(c call, r *MemberListing) (list VerdictList, err error) {
		after := ledger.AfterVerdict(uint32(min(r.After, math.MaxUint32)))
		err = c.walk(r.ID, after, func(step *ledger.StoredStep) bool {
			if step.Outcome.HasVerdict {
				list.Verdicts = append(list.Verdicts, VerdictOf(step))
			}
			return len(list.Verdicts) < ledger.PageRowsMax
		})
		return list, err
	}, eager)

// walk visits a member's steps after a place, until visit returns false.
func (s *Service) walk(id model.MemberID, after ledger.Position, visit func(*ledger.StoredStep) bool) error {
	for {
		page, err := askLedger(s, id, ledger.History, &ledger.HistoryRequest{Member: id, After: after})
		if err != nil {
			return err
		}
		for i := range page.Steps {
			after = page.Steps[i].Position
			if !visit(&page.Steps[i]) {
				return nil
			}
		}
		if len(page.Steps) < ledger.PageRowsMax {
			return nil
		}
	}
}

// Entry is one movement of credit, or a decision of staff.
type Entry struct {
	AtMs  int64  `json:"at"`
	Cause string `json:"cause" help:"verdict, release, conviction, expiry, pardon, staff_release, voided_evidence, dismissal, ban, salvaged, correction, charge_order, charge_cancelled, ban_on_judgment, ban_without_case, new_rules, new_passkey, old_passkey, address_confirmed or address_in_doubt."`
	// Verdict is the n of the verdict that the entry goes with or follows.
	Verdict   uint32 `json:"verdict"`
	Credited  int64  `json:"credited"`
	Forfeited int64  `json:"forfeited"`
	Awarded   int64  `json:"awarded"`
	Actor     string `json:"actor,omitempty" help:"Who decided. It needs the scope review."`
	Reason    string `json:"reason,omitempty" help:"Their note. It needs the scope review."`
	Ordered   int64  `json:"ordered,omitempty" help:"For a charge_order, the most hidden download that it charges, before multipliers. For a charge_cancelled it is negative, and takes back that much of the orders before it."`
	ledger.Corrected
}

// entriesOf leaves staff's names and notes out unless forStaff is set.
func entriesOf(step *ledger.StoredStep, forStaff bool) []Entry {
	var entries []Entry
	var actor, reason string
	if forStaff {
		actor, reason = step.Actor, step.Reason
	}
	add := func(cause string, moved judge.Entry) {
		entries = append(entries, Entry{
			AtMs: step.AtMs, Cause: cause, Verdict: step.Position.Verdicts(), Credited: moved.Credited, Forfeited: moved.Forfeited,
			Awarded: moved.Awarded, Actor: actor, Reason: reason,
		})
	}
	if step.Kind != ledger.StepFinding {
		add(step.Kind.String(), step.Outcome.Later)
		entries[0].Add(&step.Correction)
		if entries[0].Ordered = step.OrderedBytes; step.OrderedBytes < 0 {
			entries[0].Cause = "charge_cancelled"
		}
		return entries
	}
	for _, moved := range []judge.Entry{step.Outcome.Credit, step.Outcome.Later} {
		if !moved.Empty() {
			add(moved.Cause.String(), moved)
		}
	}
	return entries
}

// EntryListing asks for a page of a member's credit history.
type EntryListing struct {
	MemberRef
	After ledger.Position `query:"after" help:"The previous page's next."`
}

// EntryList is a page of credit history. The history ends with an empty page.
type EntryList struct {
	Entries []Entry         `json:"entries"`
	Next    ledger.Position `json:"next"`
}

// Entries pages through a member's credit history.
var Entries = operation("members.entries", "GET /v1/members/{id}/entries", ScopeRead,
	"Credit history, oldest first, until an empty page. The entries add up to the member's totals.",
	func(c call, r *EntryListing) (EntryList, error) {
		list := EntryList{Next: r.After}
		err := c.walk(r.ID, r.After, func(step *ledger.StoredStep) bool {
			list.Entries, list.Next = append(list.Entries, entriesOf(step, c.who.Can(ScopeReview))...), step.Position
			return len(list.Entries) < ledger.PageRowsMax
		})
		return list, err
	}, eager)
