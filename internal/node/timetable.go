package node

import (
	"sync/atomic"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/yield"
)

// All are chosen; journal/a-share-of-the-beat.md has the measurements.
const (
	// With cores to spare, these leave some of the 10 s in which verdicts should follow for a bad estimate or a change of leader.
	finalizingCalm, judgingCalm = 6500 * time.Millisecond, 2 * time.Second
	// finalizingBusy ends before a member shard stops waiting for the torrent shard.
	finalizingBusy = pipeline.SlowShardWaitMs*time.Millisecond - 5*time.Second
	// Judging has what that leaves of verdictsBusy. Every replica does all of it, so it is the heaviest step.
	verdictsBusy = 35 * time.Second
	lateMax      = cluster.BackgroundLateMax
)

// allowance is the longest that some work may take, with cores to spare and without. Work that is late has none.
type allowance struct{ calm, busy time.Duration }

// finalizingAllowance and judgingAllowance are for windows that have been due for lag. Together they end before
// the next window is due, since that is sealed with the priors that the verdicts leave.
func finalizingAllowance(window, lag time.Duration) allowance {
	return allowance{max(0, min(finalizingCalm, window/2)-lag), max(0, min(finalizingBusy, window*3/5)-lag)}
}

func judgingAllowance(window, lag time.Duration) allowance {
	left := max(0, min(verdictsBusy, window*17/20)-lag)
	return allowance{min(judgingCalm, left), left}
}

// timetable gives each piece of a known weight of work its deadline, evenly over the allowance. It holds nothing
// back: the work goes as fast as the cluster's share for background commands lets it, and no slower than this.
type timetable struct {
	began     time.Time
	allowance allowance
	weight    int64

	done atomic.Int64
	// wasBusy stays set, or each lull would bring the deadlines forward and cause a rush.
	wasBusy atomic.Bool
}

// noteLoad takes the cluster's BusyPercent.
func (t *timetable) noteLoad(busyPercent int) {
	if busyPercent >= yield.BusyPercent {
		t.wasBusy.Store(true)
	}
}

func (t *timetable) length() time.Duration {
	if t.wasBusy.Load() {
		return t.allowance.busy
	}
	return t.allowance.calm
}

// due returns when the work should have come as far as it has.
func (t *timetable) due() time.Time {
	done := t.done.Load()
	return t.began.Add(time.Duration(float64(t.length()) * float64(done) / float64(max(1, t.weight, done))))
}

func (t *timetable) end() time.Time { return t.began.Add(t.length()) }

// onTime reports whether the work is at most lateMax behind.
func (t *timetable) onTime(now time.Time) bool { return t.length() > 0 && now.Sub(t.due()) <= lateMax }
