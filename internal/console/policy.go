package console

import (
	"cmp"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	outcomesShown = 200
	// trialWait is when a trial stops and offers to go on, well before a proxy would give up.
	trialWait = 15 * time.Second
	// exportStallMax is how long a browser may take over one page of an export.
	exportStallMax = time.Minute
)

// policyPage is the form for the policy, and what a trial of it found.
type policyPage struct {
	Fields map[string]string
	Trial  *trialSummary
}

// trialSummary counts all of a trial's outcomes, and keeps the largest.
type trialSummary struct {
	api.TrialPage
	Count, Standings int
	More, Less       int64 // paid bytes
	IsLaterPart      bool
}

func (s *trialSummary) add(page *api.TrialPage) {
	s.Members, s.Next, s.Count = s.Members+page.Members, page.Next, s.Count+len(page.Changed)
	gain := func(c ledger.ChangedOutcome) int64 { return c.WouldBe.Paid() - c.Is.Paid() }
	standings := func(c ledger.ChangedOutcome) int {
		if c.Is.Standing == c.WouldBe.Standing {
			return 0
		}
		return 1
	}
	for _, c := range page.Changed {
		s.More, s.Less, s.Standings = model.Add(s.More, max(0, gain(c))), model.Add(s.Less, max(0, -gain(c))), s.Standings+standings(c)
	}
	s.Changed = append(s.Changed, page.Changed...)
	slices.SortStableFunc(s.Changed, func(a, b ledger.ChangedOutcome) int {
		return cmp.Or(standings(b)-standings(a), cmp.Compare(max(gain(b), -gain(b)), max(gain(a), -gain(a))))
	})
	s.Changed = s.Changed[:min(len(s.Changed), outcomesShown)]
}

// whole reads a field that holds an integer, or nothing.
func (v *visit) whole(name string) (*int64, error) {
	if v.field(name) == "" {
		return nil, nil
	}
	n, err := strconv.ParseInt(v.field(name), 10, 64)
	if err != nil {
		return nil, fsm.Refuse(fsm.Invalid, "%s: must be a whole number", name)
	}
	return &n, nil
}

// optionalAmount reads a field that holds an amount of bytes, or nothing.
func (v *visit) optionalAmount(name string) (*int64, error) {
	if v.field(name) == "" {
		return nil, nil
	}
	bytes, err := v.amount(name)
	return &bytes, err
}

func (v *visit) triedPolicy() (api.TriedPolicy, error) {
	percent, percentErr := v.whole("allowance_percent")
	bytes, bytesErr := v.optionalAmount("allowance_bytes")
	floor, floorErr := v.optionalAmount("allowance_floor_bytes")
	policy := api.TriedPolicy{Enforcement: model.Enforcement(v.field("enforcement")), AllowancePercent: percent, AllowanceBytes: bytes, AllowanceFloorBytes: floor}
	return policy, cmp.Or(bytesErr, floorErr, percentErr)
}

func (v *visit) policy() error {
	page := policyPage{Fields: map[string]string{}}
	given := false
	for _, name := range []string{"enforcement", "allowance_percent", "allowance_bytes", "allowance_floor_bytes"} {
		page.Fields[name] = v.field(name)
		given = given || v.field(name) != ""
	}
	if given {
		if trial, err := v.tryPolicy(); err != nil {
			_, v.Alert = v.service.Explain(v.inFormsWords(err))
		} else {
			page.Trial = &trial
		}
	}
	return v.show("policy", page)
}

// policyLabels has what the form calls its fields.
var policyLabels = strings.NewReplacer("allowance_percent", "The allowance's percentage", "allowance_floor_bytes", "The amount for a first good piece",
	"allowance_bytes", "The allowance's limit", "witness_budget_ppm", "The budget")

func (v *visit) inFormsWords(err error) error {
	if err == nil {
		return nil
	}
	if status, message := v.service.Explain(err); status == http.StatusBadRequest {
		return fsm.Refuse(fsm.Invalid, "%s", policyLabels.Replace(message))
	}
	return err
}

func (v *visit) tryPolicy() (summary trialSummary, _ error) {
	policy, err := v.triedPolicy()
	if err != nil {
		return summary, err
	}
	after, err := strconv.ParseUint(cmp.Or(v.field("after"), "0"), 10, 64)
	if err != nil {
		return summary, fsm.Refuse(fsm.Invalid, "after: must be a member's id")
	}
	summary.Next, summary.IsLaterPart = model.MemberID(after), after != 0
	for began := time.Now(); ; {
		page, err := run(v, api.TryPolicy, &api.TrialRequest{TriedPolicy: policy, After: summary.Next})
		summary.add(&page)
		if err != nil || page.Next == 0 || time.Since(began) > trialWait {
			return summary, err
		}
	}
}

func (v *visit) setPolicy() error {
	return v.finish(rulesChanged, v.inFormsWords(v.changePolicy()))
}

func (v *visit) changePolicy() error {
	tried, err := v.triedPolicy()
	if err != nil {
		return err
	}
	change := api.PolicyChange{AllowancePercent: tried.AllowancePercent, AllowanceBytes: tried.AllowanceBytes, AllowanceFloorBytes: tried.AllowanceFloorBytes}
	if tried.Enforcement != "" {
		change.Enforcement = &tried.Enforcement
	}
	if change.WitnessBudgetPPM, err = v.whole("witness_budget_ppm"); err != nil {
		return err
	}
	if change == (api.PolicyChange{}) {
		return fsm.Refuse(fsm.Invalid, "Nothing changed, since no field is filled in.")
	}
	_, err = run(v, api.ChangePolicy, &change)
	return err
}

func (v *visit) exportVerdicts() error {
	began := false
	write := func(lines []byte) (int, error) {
		began = true
		v.w.Header().Set("Content-Type", api.TypeLines)
		v.w.Header().Set("Content-Disposition", `attachment; filename="verdicts.jsonl"`)
		// Without support for deadlines the server's own still holds.
		_ = http.NewResponseController(v.w).SetWriteDeadline(time.Now().Add(exportStallMax))
		return v.w.Write(lines)
	}
	err := api.CopyVerdicts(func(cursor *api.VerdictCursor) ([]byte, error) {
		reply, err := run(v, api.ExportVerdicts, cursor)
		lines, _ := reply.(api.VerdictLines) // none comes with an error
		return lines, err
	}, write)
	switch {
	case err == nil:
		_, _ = write(nil) // no verdicts make an empty file
	case began:
		panic(http.ErrAbortHandler) // or the browser would keep a part as if it were all
	}
	return err
}
