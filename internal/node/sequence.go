package node

import (
	"context"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/panics"
)

// sequenceEvery is the most that looking for a window's last findings adds to the delay of its verdicts.
const sequenceEvery = 250 * time.Millisecond

// sequence judges a member shard's findings, which all become ready when the last torrent shard has delivered its own.
func (n *node) sequence(ctx context.Context, shard fsm.Group) {
	plan := new(timetable) // of the last turn that had one
	sequencer := pipeline.Sequencer{
		Caller: asLeader{n.cluster.Background(plan.due), shard, n.cluster.Leads}, Layout: n.layout, Shard: shard, Together: panics.Together,
	}
	sequencer.Pace = func(turn *ledger.Patience) ledger.Pace {
		window, lag := time.Duration(turn.WindowMs)*time.Millisecond, time.Duration(n.cluster.NowMs()-turn.LastDueMs)*time.Millisecond
		*plan = timetable{began: time.Now(), allowance: judgingAllowance(window, lag), weight: int64(turn.Findings)}
		return func(done int) bool {
			plan.done.Store(int64(done))
			plan.noteLoad(n.cluster.BusyPercent())
			return plan.onTime(time.Now())
		}
	}
	n.whileLeading(ctx, shard, "judge", func() time.Duration { return min(n.period(), sequenceEvery) }, func() error {
		return sequencer.Run(n.cluster.NowMs())
	})
}
