package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/offline/backtest"
)

// triedPolicy is the part of the policy that bears on outcomes, under the API's names.
type triedPolicy struct {
	api.TriedPolicy
	HeldExpiryMs *int64 `json:"held_expiry_ms"`
}

// readPolicy takes JSON, or the name of a file that holds it.
func readPolicy(given string) (p triedPolicy, err error) {
	text := []byte(given)
	if !strings.HasPrefix(given, "{") {
		if text, err = os.ReadFile(given); err != nil {
			return p, fmt.Errorf("policy: %w", err)
		}
	}
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(text, []byte("\uFEFF"))))
	decoder.DisallowUnknownFields()
	switch err := decoder.Decode(&p); {
	case err != nil:
		return p, fmt.Errorf("policy: must be a JSON object with some of the fields that --help names: %w", err)
	case p.HeldExpiryMs != nil && (*p.HeldExpiryMs < 0 || *p.HeldExpiryMs > 100*365*model.DayMs):
		return p, errors.New("policy: held_expiry_ms must be from 0 to 100 years")
	}
	if err := p.Check(); err != nil {
		return p, fmt.Errorf("policy: %w", err)
	}
	return p, nil
}

func (p *triedPolicy) change(policy model.Policy) model.Policy {
	policy.HeldExpiryMs = *cmp.Or(p.HeldExpiryMs, &policy.HeldExpiryMs)
	return p.Change(policy)
}

func (c *replayCommand) tryPolicy(ctx context.Context, cluster *client.Client) error {
	policy, err := readPolicy(c.Policy)
	switch {
	case err != nil:
		return err
	case !c.All:
		return errors.New("policy: needs --all, since an outcome rests on all of a member's torrents")
	case policy.HeldExpiryMs != nil:
		return errors.New("policy: only backtest can try held_expiry_ms, since history lacks the expiries that did not happen")
	}
	var report api.TrialReport
	for request := (api.TrialRequest{TriedPolicy: policy.TriedPolicy}); ; {
		page, err := api.TryPolicy.Call(ctx, cluster, &request)
		if err != nil {
			return err
		}
		report.Members, report.Changed = report.Members+page.Members, append(report.Changed, page.Changed...)
		if request.After = page.Next; page.Next == 0 {
			break
		}
	}
	slices.SortFunc(report.Changed, func(a, b ledger.ChangedOutcome) int { return cmp.Compare(a.Member, b.Member) })
	return c.report(&report, nil)
}

func (c *backtestCommand) tryPolicy(ctx context.Context) (report api.TrialReport, _ error) {
	policy, err := readPolicy(c.Policy)
	if err != nil {
		return report, err
	}
	if info, err := os.Stat(c.Trace); c.Trace == "-" || err == nil && !info.Mode().IsRegular() {
		return report, errors.New("policy: the trace is read twice, so it must be a file")
	}
	is, err := c.results(ctx, model.DefaultPolicy, backtest.Run)
	if err != nil {
		return report, err
	}
	wouldBe, err := c.results(ctx, func(windowMs, intervalMs int64) model.Policy {
		return policy.change(model.DefaultPolicy(windowMs, intervalMs))
	}, backtest.Run)
	if err != nil {
		return report, err
	}
	if len(is) != len(wouldBe) {
		return report, fmt.Errorf("%s changed while it was read", c.Trace)
	}
	outcome := func(r *backtest.Result) ledger.Outcome {
		return ledger.Outcome{Standing: r.Standing, Credited: r.Credited, Held: r.Held, Forfeited: r.Forfeited}
	}
	report.Members = len(is)
	for i := range is {
		if a, b := outcome(&is[i]), outcome(&wouldBe[i]); a != b {
			report.Changed = append(report.Changed, ledger.ChangedOutcome{Member: is[i].Member, Is: a, WouldBe: b})
		}
	}
	return report, nil
}
