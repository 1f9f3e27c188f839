package simulate_test

import (
	"flag"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/offline/simulate"
	"github.com/lanternhold/lanternhold/internal/trace"
)

var (
	exactSeed  = flag.Uint64("exact-seed", 6, "the seed of the communities whose backtests must be exact")
	exactWhole = flag.Bool("exact-whole", false, "give those communities their whole size, and storms 5,000 members")
)

// told sums what each member's clients have announced, in the order in which they read their counters.
type told struct {
	last   map[any]transfer
	totals map[model.MemberID]transfer
	// fell marks the members whose counters have fallen within a run, which no real client's do.
	fell map[model.MemberID]bool
}

type transfer struct{ up, down int64 }

func (t *told) note(run any, a *model.Announce) {
	last, begun := t.last[run]
	if t.last[run] = (transfer{a.Uploaded, a.Downloaded}); !begun {
		return
	}
	if a.Uploaded < last.up || a.Downloaded < last.down {
		t.fell[a.Member], last = true, transfer{}
	}
	total := t.totals[a.Member]
	t.totals[a.Member] = transfer{total.up + a.Uploaded - last.up, total.down + a.Downloaded - last.down}
}

func TestABacktestWithoutLostRequestsIsExactInEveryCommunity(t *testing.T) {
	for _, s := range append(simulate.Scenarios(), scenario(t, "hard+flaky"), scenario(t, "twinned+crashes+flaky")) {
		t.Run(s.Name, func(t *testing.T) {
			t.Parallel()
			if s.Members = min(s.Members, 5000); !*exactWhole {
				s = small(s)
			}
			s.LoseNoAnnounces()
			var written []byte
			clients := told{map[any]transfer{}, map[model.MemberID]transfer{}, map[model.MemberID]bool{}}
			if _, err := simulate.Run(t.Context(), simulate.Config{Scenario: s, Seed: *exactSeed, OnCompose: clients.note, Emit: func(line *trace.Line) error {
				written = trace.Append(written, line)
				return nil
			}}); err != nil {
				t.Fatal(err)
			}
			for _, result := range backtestOf(t, s, written) {
				want := clients.totals[result.Member]
				off := transfer{result.Claimed - want.up, result.Downloaded - want.down}
				if off.up > 0 || off.down > 0 || off != (transfer{}) && !clients.fell[result.Member] {
					t.Errorf("member %d announced %+v, and its count is off by %+v", result.Member, want, off)
				}
			}
		})
	}
}
