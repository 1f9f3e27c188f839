package simulate_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/longtest"
	"github.com/lanternhold/lanternhold/internal/offline/simulate"
	"github.com/lanternhold/lanternhold/internal/offline/truth"
	"github.com/lanternhold/lanternhold/internal/trace"
)

const hourMs = 3_600_000

func scenario(t *testing.T, name string) simulate.Scenario {
	t.Helper()
	s, err := simulate.Find(name)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// small shrinks a scenario to a fraction of a second.
func small(s simulate.Scenario) simulate.Scenario {
	s.Members, s.DurationMs = min(s.Members, 250), min(s.DurationMs, 24*hourMs)
	return s
}

func play(t *testing.T, s simulate.Scenario, seed uint64, emit func(*trace.Line) error) *simulate.Outcome {
	t.Helper()
	outcome, err := simulate.Run(t.Context(), simulate.Config{Scenario: s, Seed: seed, Emit: emit})
	if err != nil {
		t.Fatal(err)
	}
	return outcome
}

func text(t *testing.T, s simulate.Scenario, seed uint64) ([]byte, *simulate.Outcome) {
	t.Helper()
	var written []byte
	outcome := play(t, s, seed, func(line *trace.Line) error {
		written = trace.Append(written, line)
		return nil
	})
	return written, outcome
}

func TestTheSeedDecidesTheTrace(t *testing.T) {
	s := small(scenario(t, "hard+ring-booking+fakers+outage"))
	first, _ := text(t, s, 1)
	again, _ := text(t, s, 1)
	other, _ := text(t, s, 2)
	if !bytes.Equal(first, again) || bytes.Equal(first, other) {
		t.Error("the same seed must give the same trace, and another seed another")
	}
}

func TestEveryScenarioIsAValidTraceWithAConsistentTruth(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, s := range simulate.Scenarios() {
		t.Run(s.Name, func(t *testing.T) {
			t.Parallel()
			written, outcome := text(t, small(s), 3)
			var lastMs int64
			for line, err := range trace.Lines(bytes.NewReader(written)) {
				if err != nil {
					t.Fatal(err)
				}
				if line.AtMs != 0 && line.AtMs < lastMs {
					t.Fatalf("line %d goes back in time", line.Number)
				}
				lastMs = max(lastMs, line.AtMs)
			}
			checkTruth(t, outcome)
		})
	}
}

func checkTruth(t *testing.T, outcome *simulate.Outcome) {
	t.Helper()
	var sent int64
	for _, m := range outcome.Members {
		sent += m.TrueUploaded
		// Transmission adds 0.08% of its own.
		lied := m.ClaimedUploaded > m.TrueUploaded+m.TrueUploaded/1000
		if m.ClaimedUploaded < m.TrueUploaded || lied && (m.Role == truth.Honest || m.FirstLieAtMs == 0) {
			t.Errorf("inconsistent truth: %+v", m)
		}
	}
	if sent == 0 || sent > outcome.MovedBytes+outcome.MovedBytes/50 {
		t.Errorf("members sent %d bytes of the %d that moved", sent, outcome.MovedBytes)
	}
	cheats := slices.ContainsFunc(outcome.Members, func(m truth.Member) bool { return m.Role != truth.Honest })
	if lies := slices.ContainsFunc(outcome.Members, func(m truth.Member) bool { return m.FirstLieAtMs != 0 }); lies != cheats {
		t.Errorf("has cheats: %v, but has lies: %v", cheats, lies)
	}
}

func TestBadRequestsAreRefusedByName(t *testing.T) {
	for name, want := range map[string]string{"rnig": `"rnig"`, "ring+": `""`, "ring+storm": "storm cannot"} {
		if _, err := simulate.Find(name); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("Find(%q) gave %v", name, err)
		}
	}
	few, brief := scenario(t, "ring"), scenario(t, "ring")
	few.Members, brief.DurationMs = 3, -1
	crowded := small(scenario(t, strings.Repeat("ring+", 10)+"ring"))
	for want, s := range map[string]simulate.Scenario{"members: must": few, "duration": brief, "too few": crowded} {
		_, err := simulate.Run(t.Context(), simulate.Config{Scenario: s, Emit: func(*trace.Line) error { return nil }})
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want an error about %q, got %v", want, err)
		}
	}
}

func TestARunEndsWhenCancelled(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := simulate.Run(ctx, simulate.Config{Scenario: scenario(t, "ordinary"), Emit: func(*trace.Line) error {
		cancel()
		return nil
	}})
	if !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}
