package simulate_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/longtest"
	"github.com/lanternhold/lanternhold/internal/offline/backtest"
	"github.com/lanternhold/lanternhold/internal/offline/simulate"
	"github.com/lanternhold/lanternhold/internal/trace"
)

// judged is all that a backtest decides.
type judged struct {
	results  []backtest.Result
	verdicts map[string]string
}

// judgeOn backtests a trace, with splits at even distances through it.
func judgeOn(t *testing.T, intervalMs int64, written []byte, layout fsm.Layout, splits int) judged {
	t.Helper()
	j := judged{verdicts: map[string]string{}}
	options := backtest.Options{WindowMs: intervalMs, IntervalMs: intervalMs, Layout: layout, OnStep: func(step *ledger.StoredStep) {
		if f := &step.Finding; step.Kind == ledger.StepFinding {
			j.verdicts[fmt.Sprint(step.Member, f.InfoHash, f.WindowStartMs)] = fmt.Sprint(step.Position, step.Outcome.Verdict)
		}
	}}
	lines, made := bytes.Count(written, []byte("\n")), 0
	options.BeforeLine = func(engine *backtest.Engine, line *trace.Line) error {
		if made >= min(splits, line.Number*(splits+1)/lines) {
			return nil
		}
		made++
		return engine.Split()
	}
	var err error
	if j.results, err = backtest.Run(t.Context(), bytes.NewReader(written), options); err != nil || made != splits {
		t.Fatalf("%v, after %d splits", err, made)
	}
	return j
}

func TestTheNumberOfShardsChangesNoVerdict(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, name := range []string{"fakers+ring+addresses", "storm"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := small(scenario(t, name))
			s.DurationMs = min(s.DurationMs, 14*hourMs)
			auditor, err := backtest.New(backtest.Options{WindowMs: s.IntervalMs, IntervalMs: s.IntervalMs})
			if err != nil {
				t.Fatal(err)
			}
			var written []byte
			if _, err = simulate.Run(t.Context(), simulate.Config{Scenario: s, Seed: 5, Auditor: auditor, Emit: func(line *trace.Line) error {
				written = trace.Append(written, line)
				return nil
			}}); err != nil {
				t.Fatal(err)
			}
			one := fsm.Layout{TorrentShards: 1, MemberShards: 1}
			want := judgeOn(t, s.IntervalMs, written, one, 0)
			judgeOn(t, s.IntervalMs, written, fsm.Layout{TorrentShards: 12, MemberShards: 5}, 0).mustEqual(t, "with twelve shards", want)
			judgeOn(t, s.IntervalMs, written, one, 11).mustEqual(t, "with splits", want)
		})
	}
}

func (j judged) mustEqual(t *testing.T, name string, want judged) {
	t.Helper()
	if len(j.verdicts) != len(want.verdicts) || len(want.verdicts) == 0 {
		t.Errorf("%s there are %d verdicts, not %d", name, len(j.verdicts), len(want.verdicts))
	}
	for key, verdict := range want.verdicts {
		if j.verdicts[key] != verdict {
			t.Errorf("%s, %s has %s, not %s", name, key, j.verdicts[key], verdict)
		}
	}
	for i, result := range j.results {
		if result != want.results[i] {
			t.Errorf("%s: %+v\nnot %+v", name, result, want.results[i])
		}
	}
}
