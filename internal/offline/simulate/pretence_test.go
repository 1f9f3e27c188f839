package simulate_test

import (
	"bytes"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score"
	"github.com/lanternhold/lanternhold/internal/offline/backtest"
	"github.com/lanternhold/lanternhold/internal/offline/simulate"
)

func TestWindowsWithUnprovedDownloadsReplayFromTheirRecordedInputs(t *testing.T) {
	s := scenario(t, "spoofers-known+freeleech-site")
	s.Members, s.DurationMs = 200, 2*model.DayMs
	seen := map[evidence.Misses]bool{}
	engine, err := backtest.New(backtest.Options{WindowMs: s.IntervalMs, IntervalMs: s.IntervalMs, OnWindow: func(in *evidence.Inputs, want *evidence.Result) {
		var recorded evidence.Inputs
		if err := codec.Decode(codec.Encode(in), &recorded); err != nil {
			t.Fatal(err)
		}
		if got, err := score.Window(&recorded); err != nil || !bytes.Equal(codec.Encode(&got), codec.Encode(want)) {
			t.Fatalf("the window of %v at %d replays differently: %v", in.InfoHash, in.Window.FromMs, err)
		}
		for i := range recorded.Priors {
			seen[recorded.Priors[i].Misses] = true
		}
	}})
	if err != nil {
		t.Fatal(err)
	}
	if _, err = simulate.Run(t.Context(), simulate.Config{Scenario: s, Seed: 1, Auditor: engine}); err != nil {
		t.Fatal(err)
	}
	if !seen[evidence.MissesOwed] || !seen[evidence.MissesHabitual] {
		t.Errorf("the recorded priors have only the misses %v", seen)
	}
}
