package backtest

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/report"
)

func TestTheReportSaysWhatARunUnderEachStageGives(t *testing.T) {
	text := append(load(t, recorded+"real-a-ring.jsonl.gz"), `{"type":"left_out","cause":"unregistered","count":7}`+"\n"...)
	options := minute
	options.Parallel = true
	plain, site := run(t, text, minute), map[model.MemberID]report.Amounts{}
	for _, r := range plain {
		site[r.Member] = report.Amounts{Uploaded: r.Claimed}
	}
	results, r, err := RunAndReport(t.Context(), bytes.NewReader(text), options, site)
	if err != nil || !reflect.DeepEqual(results, plain) {
		t.Fatalf("the report changes the results (%v)", err)
	}
	for _, stage := range r.Stages {
		options.Founding = func(windowMs, intervalMs int64) model.Policy {
			policy := model.DefaultPolicy(windowMs, intervalMs)
			policy.Enforcement = stage.Enforcement
			return policy
		}
		var claimed, withheld int64
		var convicted int
		for _, result := range run(t, text, options) {
			if claimed, withheld = claimed+result.Claimed, withheld+result.Held+result.Forfeited; result.Standing == judge.Convicted {
				convicted++
			}
		}
		// A mirror runs under observe, and its report must foretell the other stages too.
		_, other, err := RunAndReport(t.Context(), bytes.NewReader(text), options, nil)
		for i := 0; err == nil && i < len(r.Stages); i++ {
			if got, want := other.Stages[i], r.Stages[i]; got.Convicted != want.Convicted || max(got.Withheld-want.Withheld, want.Withheld-got.Withheld) > want.Withheld/1000 {
				t.Errorf("under %s the report has %+v, and under convict %+v", stage.Enforcement, got, want)
			}
		}
		if err != nil || claimed != r.Judged || withheld != stage.Withheld || convicted != stage.Convicted || (withheld == 0) != (stage.Enforcement == model.EnforceObserve) {
			t.Errorf("the report has %+v of %d, and a run withholds %d of %d and convicts %d (%v)", stage, r.Judged, withheld, claimed, convicted, err)
		}
	}
	if last := r.Timeline[len(r.Timeline)-1]; last.Upload != (report.Upload{Judged: r.Judged, UnderHold: r.Stages[1].Withheld, UnderConvict: r.Stages[2].Withheld}) {
		t.Errorf("the timeline ends at %+v", last)
	}
	if announces := int64(bytes.Count(text, []byte(`"announce"`))); r.Announces.Understood != announces || r.Announces.Total != announces+7 {
		t.Errorf("of %d announces it says %+v", announces, r.Announces)
	}
	if c := r.Comparison; c.Ours.Uploaded != c.Site.Uploaded || c.Ours.Downloaded == 0 {
		t.Errorf("the comparison is %+v", c.Reading)
	}
}
