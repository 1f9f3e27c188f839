package node

import (
	"context"
	"math"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/panics"
)

// sequenceEvery is the most that looking for a window's last findings adds to the delay of its verdicts.
const sequenceEvery = 250 * time.Millisecond

// Short pages take five times as many round trips. They are for near nodes, in the first seconds of a run or while it
// keeps its pace. These are chosen, so that they cost an idle cluster's verdicts about a second at most.
const (
	shortPagesTripMax = 5 * time.Millisecond
	shortPagesFor     = 3 * time.Second
)

// sequence judges a member shard's findings, which all become ready when the last torrent shard has delivered its own.
func (n *node) sequence(ctx context.Context, shard fsm.Group) {
	var began time.Time
	quickest := time.Duration(math.MaxInt64) // of all runs, most of which are a single read
	sequencer := pipeline.Sequencer{Caller: asLeader{n.cluster, shard, n.cluster.Leads}, Layout: n.layout, Shard: shard, Together: panics.Together}
	sequencer.Pace = func(turn *ledger.Patience) ledger.Pace {
		spread := judgingSpread(time.Duration(turn.WindowMs)*time.Millisecond, time.Duration(n.cluster.NowMs()-turn.LastDueMs)*time.Millisecond)
		pace := newPace(time.Now(), spread, int64(turn.Findings), n.cluster.BusyPercent)
		return func(done int) bool {
			pace.wait(ctx, int64(done))
			return quickest <= shortPagesTripMax && (time.Since(began) < shortPagesFor || pace.onTime(time.Now()))
		}
	}
	n.whileLeading(ctx, shard, "judge", func() time.Duration { return min(n.period(), sequenceEvery) }, func() error {
		began = time.Now()
		err := sequencer.Run(n.cluster.NowMs())
		if err == nil {
			quickest = min(quickest, time.Since(began))
		}
		return err
	})
}
