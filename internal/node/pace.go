package node

import (
	"context"
	"time"

	"github.com/lanternhold/lanternhold/internal/sleep"
	"github.com/lanternhold/lanternhold/internal/yield"
)

// All are chosen; journal/pacing-by-load.md has the measurements.
const (
	// finalizingQuickest leaves some of the 10 s in which verdicts should follow for judging, a bad estimate or a change of leader.
	finalizingQuickest = 6500 * time.Millisecond
	// finalizingSlowest ends before a member shard stops waiting for the torrent shard.
	finalizingSlowest = 25 * time.Second
	judgingSlowest    = 10 * time.Second
	// Work is slowed from slowedFromPercent of the busiest node's cores, and is slowest from slowestFromPercent.
	slowedFromPercent, slowestFromPercent = yield.BusyPercent, 80
	// lateMax is longer than a collection.
	lateMax = 400 * time.Millisecond
	// restsPerWork bounds a rest, so that a small backlog is not kept waiting for nothing. The slowest pace has three times as many.
	restsPerWork = 8
)

// spread is the time that some work may take, with cores to spare and with none. Work that is late has none.
type spread struct{ quickest, slowest time.Duration }

// finalizingSpread and judgingSpread are for windows that have been due for lag. Together they end before
// the next window is due, since that is sealed with the priors that the verdicts leave.
func finalizingSpread(window, lag time.Duration) spread {
	return spread{max(0, min(finalizingQuickest, window/2)-lag), max(0, min(finalizingSlowest, window*3/5)-lag)}
}

func judgingSpread(window, lag time.Duration) spread {
	return spread{0, max(0, min(judgingSlowest, min(finalizingSlowest+judgingSlowest, window*17/20)-lag))}
}

// pace spreads a known weight of work evenly, over a time that grows as announces fill the cores.
// A change of load alters only the pace of what is left, so it causes no rush and no halt.
type pace struct {
	spread      spread
	busyPercent func() int
	weight      int64

	began, resumed time.Time
	// share of the weight is done, and should have been at doneAt.
	share  float64
	doneAt time.Time
}

func newPace(now time.Time, spread spread, weight int64, busyPercent func() int) *pace {
	return &pace{spread: spread, busyPercent: busyPercent, weight: weight, began: now, resumed: now, doneAt: now}
}

// slowness is 0 for the quickest pace, and 1 for the slowest.
func (p *pace) slowness() float64 {
	return min(max(float64(p.busyPercent()-slowedFromPercent)/(slowestFromPercent-slowedFromPercent), 0), 1)
}

// takes returns the time for a share of the work.
func (p *pace) takes(share, slowness float64) time.Duration {
	return time.Duration(share * (float64(p.spread.quickest) + slowness*float64(p.spread.slowest-p.spread.quickest)))
}

// endsAt returns when all should be done, if the load stays as it is.
func (p *pace) endsAt() time.Time { return p.doneAt.Add(p.takes(1-p.share, p.slowness())) }

// onTime reports whether the work is at most lateMax behind.
func (p *pace) onTime(now time.Time) bool {
	return p.takes(1, p.slowness()) > 0 && now.Sub(p.doneAt) <= lateMax
}

// wait is for the time between two pieces of work.
func (p *pace) wait(ctx context.Context, done int64) {
	if sleep.For(ctx, p.rest(time.Now(), done)); p.onTime(time.Now()) {
		yield.AfterCollection()
	}
}

// rest takes the weight that is done in all, and returns how long to wait before the next piece.
func (p *pace) rest(now time.Time, done int64) (rest time.Duration) {
	share, slowness := float64(done)/float64(max(1, p.weight, done)), p.slowness()
	p.doneAt, p.share = p.doneAt.Add(p.takes(share-p.share, slowness)), share
	// Work that has fallen behind a quicker pace need not make up for that.
	if behind := min(now.Sub(p.doneAt), p.began.Add(p.takes(share, slowness)).Sub(p.doneAt)); behind > 0 {
		p.doneAt = p.doneAt.Add(behind)
	}
	if done < p.weight {
		longest := time.Duration(restsPerWork * (1 + 2*slowness) * float64(now.Sub(p.resumed)))
		rest = max(0, min(p.doneAt.Sub(now), longest))
	}
	p.resumed = now.Add(rest)
	return rest
}
