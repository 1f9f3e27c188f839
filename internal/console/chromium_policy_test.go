//go:build debian

package console_test

import (
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestAPolicyIsTriedAndAdoptedInChromium(t *testing.T) {
	viewer, site := startSignedIn(t, 2)
	site.ClaimUnbacked(t, 2, 1500)
	const percent, amount, budget = `[name="allowance_percent"]`, `[name="allowance_bytes"]`, `[name="witness_budget_ppm"]`
	rules := func() api.Rules { return apitest.Call(t, site, api.GetRules, api.None{}) }

	csrf := viewer.signIn(addStaff(t, site, "viewer"))
	viewer.want(viewer.open("/console/verdicts", nil), 200, `{"member":2,"n":1500,`)
	viewer.want(viewer.open("/console/policy", url.Values{"csrf": {csrf}, "allowance_percent": {"50"}}), 403, "may not")
	viewer.want(viewer.open("/console/import", url.Values{"csrf": {csrf}}), 403, "Only an admin")

	c := startChromium(t)
	do(c, chromedp.EmulateViewport(1280, 960))
	c.visit("policy-sign-in", "Your staff token", chromedp.Navigate(site.URL))
	c.visit("policy-cases", "", enter("#token", addStaff(t, site, "admin")+"\r"))
	c.visit("policy", "Export all verdicts", click(`nav a[href="/console/policy"]`))
	do(c, chromedp.Evaluate[string](`document.querySelector("select").value = "observe"`))
	c.visit("policy-no-unit", "with its unit", enter(percent, "0"), enter(amount, "2"), click("#try"))
	c.wantTyped(amount, "2")
	do(c, chromedp.Evaluate[string](`document.querySelector("[name=allowance_bytes]").value += " GB"`))
	c.visit("policy-tried", "It would change 1 of 1 members", enter(`[name="allowance_floor_bytes"]`, "1 GB"), click("#try"))
	if got := rules().Enforcement; got != model.EnforceConvict {
		t.Errorf("the trial set enforcement to %s", got)
	}
	c.visit("policy-adopted", "The rules are changed", click("#adopt"))
	do(c, chromedp.Evaluate[string](`document.querySelector("[name=witness_budget_ppm]").value = "0.5"`))
	c.visit("policy-bad-budget", "whole number", click("#set-budget"))
	c.wantTyped(budget, "0.5")
	do(c, chromedp.Evaluate[string](`document.querySelector("[name=witness_budget_ppm]").value = "0"`))
	c.visit("policy-budget", "The rules are changed", click("#set-budget"))
	if got := rules(); got.Enforcement != model.EnforceObserve || got.Allowance != (model.Allowance{Bytes: 2e9, FloorBytes: 1e9}) || got.WitnessBudgetPPM != 0 {
		t.Errorf("the rules are %+v", got)
	}
	do(c, chromedp.EmulateViewport(400, 800))
	c.visit("phone-policy", "It would change", chromedp.Navigate(site.URL+"/console/policy?enforcement=observe"))
}

func TestAnImportIsTriedAndTheTokenRotatedInChromium(t *testing.T) {
	_, site := startSignedIn(t, 2)
	choose := func(lines string) step {
		path := filepath.Join(t.TempDir(), "members.jsonl")
		if err := os.WriteFile(path, []byte(lines), 0o600); err != nil {
			t.Fatal(err)
		}
		return enter(`[name="lines"]`, path)
	}
	var lines strings.Builder // larger than any other form may be
	for id := range 5000 {
		fmt.Fprintf(&lines, `{"type":"member","id":%d,"passkey":"secret%026[1]d"}`+"\n", id+1)
	}

	c := startChromium(t)
	do(c, chromedp.EmulateViewport(1280, 960))
	c.visit("operator-sign-in", "Your staff token", chromedp.Navigate(site.URL+"/console/log"))
	c.visit("operator-log", "Audit log", enter("#token", apitest.Token+"\r"))
	c.visit("import", "Nothing changes", click(`a[href="/console/import"]`))
	c.visit("import-bad", "line 5001", choose(lines.String()+"{"), click("#try"))
	c.visit("import-tried", "passkey that would be replaced: 2", choose(lines.String()), click("#try"))
	if shown := do(c, chromedp.Text(chromedp.CSS("main"))); strings.Contains(shown, "secret") || !strings.Contains(shown, "4,998 added") {
		t.Errorf("the dry run shows:\n%.1000s", shown)
	}
	if got := apitest.Call(t, site, api.GetStats, api.None{}).Members; got != 2 {
		t.Errorf("the dry run left %d members", got)
	}

	c.visit("operator-log-again", "Audit log", click(`nav a[href="/console/log"]`))
	c.visit("rotation", "Make a new token", click(`a[href="/console/rotation"]`))
	c.visit("rotated", "accepts both tokens", click("#rotate"))
	renewed := site.ClientOf(t, do(c, chromedp.Text(chromedp.CSS("#token"))))
	if _, err := api.GetRules.Call(t.Context(), renewed, &api.None{}); err != nil {
		t.Errorf("the new token is refused: %v", err)
	}
	c.visit("rotation-refused", "must first restart", click("#end"))
	c.visit("rotation-ended", "The rotation is abandoned", click("#abandon"))
	if _, err := api.GetRules.Call(t.Context(), renewed, &api.None{}); err == nil {
		t.Error("a token that no node was given outlasts the rotation")
	}
}
