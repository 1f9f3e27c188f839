package node

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/core/window"
	"github.com/lanternhold/lanternhold/internal/panics"
	"github.com/lanternhold/lanternhold/internal/sleep"
	"github.com/lanternhold/lanternhold/internal/yield"
)

const (
	// spreadMax is the time from falling due over which windows are finalized. It
	// leaves some of the promised 10 s for judging, a bad estimate or a change of leader.
	spreadMax = 6500 * time.Millisecond
	// lateMax is chosen to be longer than a collection.
	lateMax = 400 * time.Millisecond
	// restsPerWork bounds a rest, so that a small backlog is not kept waiting for nothing.
	restsPerWork = 8
)

// finalize takes a shard's due windows to final. They all fall due at the same
// moment, and every replica has to seal, accept and store them, so doing that at
// full speed would leave announces short of cores for seconds.
func (n *node) finalize(ctx context.Context, shard fsm.Group) error {
	backlog, err := torrent.ReadBacklog.Call(n.cluster, shard, &codec.Empty{})
	if err != nil {
		return err
	}
	spread := min(spreadMax, time.Duration(n.settings.Cluster.Window)/2) - time.Duration(backlog.LagMs)*time.Millisecond
	pace := newPace(time.Now(), spread, backlog.Weight)
	overdue := func() bool { return time.Since(pace.began) >= spread }
	scoring := yield.Turn{Work: yield.Scoring, Due: pace.began.Add(spread)}
	finalizer := pipeline.Finalizer{
		Caller: n.cluster, Layout: n.layout(), Shard: shard, Together: together, Unauditable: n.directory.Unauditable,
		Scoring: func(long bool, work func()) {
			if long {
				aside(work)
			} else {
				scoring.Do(work)
			}
		},
		Pause:   scoring.Pause,
		Overdue: overdue,
		OnTime:  func() bool { return pace.onTime(time.Now()) },
		OnScored: func(in *evidence.Inputs, _ *evidence.Result) {
			pace.done += window.Weight(in)
			scoring.Pause()
		},
		OnPage: func() { sleep.For(ctx, pace.rest(time.Now())) },
	}
	return finalizer.Run()
}

// together and aside run work on other goroutines, and pass a panic on to their caller.

func together(calls []func()) {
	var running errgroup.Group
	for _, call := range calls {
		running.Go(func() error { return panics.Catch(call) })
	}
	if err := running.Wait(); err != nil {
		panic(err)
	}
}

func aside(work func()) {
	var err error
	yield.Aside(func() { err = panics.Catch(work) })
	if err != nil {
		panic(err)
	}
}

// pace spreads a known weight of work evenly over a time.
type pace struct {
	began, resumed time.Time
	spread         time.Duration
	weight, done   int64
}

func newPace(now time.Time, spread time.Duration, weight int64) *pace {
	return &pace{began: now, resumed: now, spread: spread, weight: weight}
}

// doneAt returns when the work so far should be done.
func (p *pace) doneAt() time.Time {
	return p.began.Add(time.Duration(float64(p.spread) * float64(p.done) / float64(max(1, p.weight, p.done))))
}

// onTime reports whether the work is at most lateMax behind.
func (p *pace) onTime(now time.Time) bool { return p.spread > 0 && now.Sub(p.doneAt()) <= lateMax }

// rest returns how long to wait before the next piece of work: until the share of
// the time that has passed is the share of the work that is done.
func (p *pace) rest(now time.Time) (rest time.Duration) {
	if p.done < p.weight {
		rest = max(0, min(p.doneAt().Sub(now), restsPerWork*now.Sub(p.resumed)))
	}
	p.resumed = now.Add(rest)
	return rest
}
