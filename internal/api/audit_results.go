package api

import (
	"fmt"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Test is the result of one audit of a member or, under the first rules, of one test of its swarm's totals.
type Test struct {
	WindowStartMs int64          `json:"window_start"`
	InfoHash      model.InfoHash `json:"info_hash"`
	Kind          string         `json:"kind" help:"closed, serving, possession or balance."`
	Adverse       bool           `json:"adverse"`
	Shown         bool           `json:"shown" help:"Whether a witness was sent. Under the first rules a closed audit without one was a control."`
	Excess        int64          `json:"excess" help:"In a closed audit, the claim beyond what the witness asked for."`
	Host          model.HostID   `json:"machine,omitempty"`
	Void          bool           `json:"void,omitempty" help:"Whether its machine has been revoked, so that it counts for nothing."`
	Result        string         `json:"result" help:"What happened, in a sentence."`
}

const (
	passedResult  = "Passed."
	refutedResult = "Could not produce a piece that it said it had."
)

func testsOf(f *evidence.Finding) (tests []Test) {
	for i := range f.Samples {
		tests = append(tests, sampleTest(&f.Samples[i]))
	}
	for i := range f.Trials {
		if trial := &f.Trials[i]; trial.Kind == model.AuditTrial {
			tests = append(tests, closedTest(trial))
		}
	}
	for i := range f.Hosts {
		if test := hostTest(&f.Hosts[i]); test.Result != "" {
			tests = append(tests, test)
		}
	}
	for i := range tests {
		tests[i].WindowStartMs, tests[i].InfoHash = f.WindowStartMs, f.InfoHash
	}
	return tests
}

func closedTest(trial *evidence.Trial) Test {
	_, usable := trial.Multiple()
	test := Test{Kind: "closed", Shown: true, Adverse: usable, Host: trial.Host}
	figures := fmt.Sprintf("Asked for %d bytes, and claimed %d.", trial.TakeBytes, trial.Claimed)
	if trial.Later > 0 {
		figures += fmt.Sprintf(" It claimed %d more before its next announce was due.", trial.Later)
	}
	if trial.Trailing > 0 {
		figures += fmt.Sprintf(" It claimed %d more in its next regular announce.", trial.Trailing)
	}
	switch {
	case trial.End == evidence.TrialDiscarded && trial.Claimed > 0 && !trial.Disturbed:
		test.Result = fmt.Sprintf("The witness could not ask for anything, and the member claimed %d bytes with no leecher listed.", trial.WholeClaim())
	case trial.End == evidence.TrialDiscarded:
		test.Result = "The witness could not ask for anything."
	case trial.End == evidence.TrialMissing:
		test.Result = "No result came in time, which counts for the member."
	case trial.Passed():
		test.Result = passedResult + " " + figures
	case usable:
		test.Excess, test.Result = trial.WholeClaim()-trial.TakeBytes, figures
	default:
		test.Excess, test.Result = trial.WholeClaim()-trial.TakeBytes, figures+" That is other traffic, or no multiple of the request."
	}
	return test
}

// hostTest has no Result if the host learnt nothing.
func hostTest(seen *evidence.HostObservation) Test {
	test := Test{Kind: "serving", Shown: true, Adverse: true, Host: seen.Host}
	switch {
	case seen.Refuted:
		test.Kind, test.Result = "possession", refutedResult
	case seen.Failed > 0:
		test.Result = fmt.Sprintf("Sent pieces that failed their hash check: %d.", seen.Failed)
	case seen.Verified > 0:
		test.Adverse, test.Result = false, fmt.Sprintf("Sent %s of good data.", model.FormatBytes(seen.Verified))
	case seen.Denied > 0 && !seen.Unreported:
		test.Result = "Claimed upload while this witness got no good data."
	}
	return test
}

// sampleTest describes a sample of the first scorer.
func sampleTest(sample *evidence.Sample) Test {
	test := Test{Adverse: sample.Adverse, Shown: sample.Shown, Excess: sample.Excess, Host: sample.Host}
	switch sample.Test {
	case evidence.TestBalance:
		test.Kind, test.Result = "balance", "Nobody received most of the claim."
	case evidence.TestServing, evidence.TestCrowded:
		test.Kind, test.Result = "serving", "Claimed upload while giving a witness nothing."
	case evidence.TestPossession:
		test.Kind, test.Result = "possession", refutedResult
	case evidence.TestClosed:
		test.Kind, test.Result = "closed", fmt.Sprintf("Claimed %s with no leecher shown.", model.FormatBytes(sample.Excess))
		if sample.Shown {
			test.Result = fmt.Sprintf("Claimed %s more than the only leecher, a witness, received.", model.FormatBytes(sample.Excess))
		}
	}
	if !sample.Adverse {
		test.Result = passedResult
	}
	return test
}
