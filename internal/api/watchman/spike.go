package watchman

import (
	"fmt"
	"sync/atomic"

	"github.com/lanternhold/lanternhold/internal/api/fanout"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
)

// permitUsedMs is ample for a permit to reach its shard.
const permitUsedMs = 10_000

// Counts has what each member shard last counted towards a spike. A node's watchmen share one.
type Counts []atomic.Pointer[convictionCount]

type convictionCount struct{ resumedAtMs, recent int64 }

// WatchConvictions checks for a spike if there are more convictions than it has seen.
func (w *Watchman) WatchConvictions(seen *ledger.Count) error {
	counts, _, err := fanout.Serving(w.Layout.MemberGroups(), func(group fsm.Group) (ledger.Count, error) {
		return ledger.CountConvictions.Call(w.Caller, group, &codec.Empty{})
	})
	var sum ledger.Count
	for _, count := range fanout.Present(counts) {
		sum += count
	}
	if err != nil || sum == *seen {
		return err
	}
	if _, _, err = w.pauseOnSpike(); err == nil {
		*seen = sum
	}
	return err
}

// CountAcross raises the feature level, and has the last day's convictions count towards a spike from that switch on.
func (w *Watchman) CountAcross(raise func() error) error {
	_, flagged, _ := w.ruled() // a later round adds any that are missed
	if err := raise(); err != nil {
		return err
	}
	return w.countEarlierConvictions(flagged)
}

// countEarlierConvictions tells the directory of the last day's convictions that were made below level 3.
func (w *Watchman) countEarlierConvictions(flagged []ledger.Summary) error {
	recent := w.Directory.Unpermitted(pipeline.RecentConvictions(flagged, w.NowMs()))
	if len(recent) == 0 || !new(w.Directory.Policy()).Follows(model.FencedWrites) {
		return nil
	}
	_, err := directory.CountConvictions.Call(w.Caller, fsm.Directory, &recent)
	return err
}

// pauseOnSpike throws the switch if it must. It returns the shards' tallies of witness machines, and whether any is missing.
func (w *Watchman) pauseOnSpike() (tallies judge.Tallies, partial bool, _ error) {
	policy, settings := w.Directory.Policy(), w.Directory.Settings()
	request := ledger.StatsRequest{SinceMs: max(w.NowMs()-model.DayMs, settings.ResumedAtMs)}
	shards, partial, err := fanout.Serving(w.Layout.MemberGroups(), func(group fsm.Group) (ledger.Stats, error) {
		return ledger.ReadStats.Call(w.Caller, group, &request)
	})
	var recent int64
	for i, shard := range shards {
		// A shard that is down convicts nobody, so its last count stands until a resumption.
		if shard != nil {
			tallies.Merge(shard.Tallies)
			w.Counts[i].Store(&convictionCount{settings.ResumedAtMs, shard.RecentConvictions})
			recent += shard.RecentConvictions
		} else if count := w.Counts[i].Load(); count != nil && count.resumedAtMs == settings.ResumedAtMs {
			recent += count.recent
		}
	}
	// Permits also count the convictions that were undone. The newest are left out, or the pause would overtake their convictions.
	recent = max(recent, w.Directory.PermitsBetween(w.NowMs()-model.DayMs, w.NowMs()-permitUsedMs))
	if err != nil || policy.ConvictionsPaused || recent < settings.SpikeConvictions {
		return tallies, partial, err
	}
	return tallies, partial, w.Actions.PauseConvictions(fmt.Sprintf("%d convictions within 24 hours reached the limit of %d", recent, settings.SpikeConvictions))
}
