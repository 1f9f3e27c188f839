package simulate_test

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/longtest"
	"github.com/lanternhold/lanternhold/internal/offline/backtest"
	"github.com/lanternhold/lanternhold/internal/offline/simulate"
	"github.com/lanternhold/lanternhold/internal/trace"
)

func backtestOf(t *testing.T, s simulate.Scenario, written []byte) []backtest.Result {
	t.Helper()
	results, err := backtest.Run(t.Context(), bytes.NewReader(written), backtest.Options{WindowMs: s.IntervalMs, IntervalMs: s.IntervalMs})
	if err != nil {
		t.Fatal(err)
	}
	return results
}

// The truth is kept apart from the product's counting, so each checks the other.
// Counting may resolve a doubt downward, but never upward.
func TestTheProductCountsWhatTheTruthSays(t *testing.T) {
	for _, name := range []string{"hard+outage+jumps", "storm"} {
		s := small(scenario(t, name))
		written, outcome := text(t, s, 4)
		var counted, claimed int64
		for i, result := range backtestOf(t, s, written) {
			want := outcome.Members[i].ClaimedUploaded
			if result.Claimed > want {
				t.Errorf("%s: member %d is counted %d bytes, and announced %d", name, result.Member, result.Claimed, want)
			}
			counted, claimed = counted+result.Claimed, claimed+want
		}
		if counted < claimed-claimed/1000 {
			t.Errorf("%s: %d of %d bytes were counted", name, counted, claimed)
		}
	}
}

func TestBacktestOfAnAuditedTraceEndsWhereTheLoopDid(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	s := small(scenario(t, "fakers+ring+outage+addresses"))
	engine, err := backtest.New(backtest.Options{WindowMs: s.IntervalMs, IntervalMs: s.IntervalMs})
	if err != nil {
		t.Fatal(err)
	}
	var written []byte
	assigned := map[model.AuditKind]int{}
	_, err = simulate.Run(t.Context(), simulate.Config{Scenario: s, Seed: 5, Auditor: engine, Emit: func(line *trace.Line) error {
		written = trace.Append(written, line)
		if line.Assignment != nil {
			assigned[line.Assignment.Kind]++
		}
		return nil
	}})
	if err != nil {
		t.Fatal(err)
	}
	inLoop, err := engine.Finish()
	if err != nil {
		t.Fatal(err)
	}
	convicted := 0
	for i, again := range backtestOf(t, s, written) {
		if !reflect.DeepEqual(again, inLoop[i]) {
			t.Errorf("in the loop: %+v\nfrom the trace: %+v", inLoop[i], again)
		}
		if again.Standing == judge.Convicted {
			convicted++
		}
	}
	if assigned[model.AuditTrial] == 0 || assigned[model.AuditServing] == 0 || convicted == 0 {
		t.Errorf("the run shows too little: assignments %v, %d convicted", assigned, convicted)
	}
}
