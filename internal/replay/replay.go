// Package replay recomputes what a cluster has finalized from the inputs that it
// recorded, with this build's scorer, and compares the two bit for bit.
package replay

import (
	"context"
	"fmt"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// Run is one replay. Its zero value with a Client is ready.
type Run struct {
	Client *client.Client

	mu     sync.Mutex
	report api.Replay
}

// Report returns what has been checked so far.
func (r *Run) Report() api.Replay {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.report
}

func (r *Run) record(update func(*api.Replay)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	update(&r.report)
}

// All replays every member's whole history and every recorded window, and checks
// that the one was given what the other gives.
func (r *Run) All(ctx context.Context) error {
	layout, err := r.layout(ctx)
	if err != nil {
		return err
	}
	findings, err := newMatcher(layout)
	if err != nil {
		return err
	}
	defer findings.close()
	// Histories go first, so that no window behind them is finalized too late to be read.
	err = eachShard(ctx, layout.MemberShards, func(ctx context.Context, shard uint16) error {
		return r.history(ctx, api.HistoryRequest{Shard: shard}, findings)
	})
	if err != nil {
		return err
	}
	if layout, err = r.layout(ctx); err != nil { // a new shard may have finalized some of them
		return err
	}
	err = eachShard(ctx, layout.TorrentShards, func(ctx context.Context, shard uint16) error {
		return r.windows(ctx, api.WindowsRequest{Shard: shard}, findings.addWindow)
	})
	if err != nil {
		return err
	}
	// This is asked last, so that it covers the windows that expired while they were read.
	retention := sync.OnceValues(func() (api.Retention, error) { return api.RecordedRetention.Call(ctx, r.Client, new(api.None)) })
	expired, err := findings.compare(retention, func(difference error) { r.record(func(report *api.Replay) { report.Note(difference) }) })
	r.record(func(report *api.Replay) { report.Expired = expired })
	return err
}

func eachShard(ctx context.Context, count int, replay func(context.Context, uint16) error) error {
	shards, ctx := errgroup.WithContext(ctx)
	// Twice the cores, so that some shards score while others wait for a page.
	shards.SetLimit(2 * runtime.GOMAXPROCS(0))
	for i := range count {
		shards.Go(func() error { return replay(ctx, uint16(i)) })
	}
	return shards.Wait()
}

// Torrent replays one torrent's windows.
func (r *Run) Torrent(ctx context.Context, hash model.InfoHash) error {
	layout, err := r.layout(ctx)
	if err != nil {
		return err
	}
	for _, shard := range layout.Lineage(layout.TorrentGroup(hash)) {
		first := api.WindowsRequest{Shard: uint16(shard.Index()), InfoHash: hash}
		if err := r.windows(ctx, first, func(window.ID, []evidence.Finding) {}); err != nil {
			return err
		}
	}
	return nil
}

func (r *Run) layout(ctx context.Context) (fsm.Layout, error) {
	var layout fsm.Layout
	err := r.Client.JSON(ctx, api.GetCluster.Method, api.GetCluster.Path, nil, &layout)
	if err == nil && layout.TorrentShards < 1 {
		err = fmt.Errorf("%s names no shards; is this a Lanternhold API?", api.GetCluster.Path)
	}
	return layout, err
}

func (r *Run) windows(ctx context.Context, first api.WindowsRequest, scored func(window.ID, []evidence.Finding)) error {
	for replayed, err := range api.ReplayWindows(ctx, r.Client, first) {
		if err != nil {
			return fmt.Errorf("torrent shard %d: %w", first.Shard, err)
		}
		scored(window.ID{InfoHash: replayed.Inputs.InfoHash, StartMs: replayed.Inputs.Window.FromMs}, replayed.Result.Findings)
		r.record(func(report *api.Replay) {
			report.Windows++
			report.Note(replayed.Difference)
		})
	}
	return nil
}

func (r *Run) history(ctx context.Context, first api.HistoryRequest, findings *matcher) error {
	var replayer ledger.Replayer
	for page, err := range api.HistoryPages(ctx, r.Client, first) {
		if err != nil {
			return fmt.Errorf("member shard %d: %w", first.Shard, err)
		}
		for i := range page.Steps {
			findings.addStep(&page.Steps[i])
		}
		before := replayer.Verdicts
		differences := replayer.Check(page)
		r.record(func(report *api.Replay) {
			report.Verdicts += replayer.Verdicts - before
			report.Note(differences...)
		})
	}
	draws, differences, err := api.ReplayDraws(ctx, r.Client, first.Shard)
	r.record(func(report *api.Replay) {
		report.Draws += draws
		report.Note(differences...)
	})
	return err
}
