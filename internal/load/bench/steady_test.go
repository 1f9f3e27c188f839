package bench

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/offline/backtest"
	"github.com/lanternhold/lanternhold/internal/trace"
)

// The first half fills the longest memory, which is of the last 512 requests of a client without tracker ids.
func TestTheShardsStateStopsGrowingUnderSteadyTraffic(t *testing.T) {
	t.Parallel()
	const peers, windows = 100, 520
	engine, err := backtest.New(backtest.Options{WindowMs: intervalMs, IntervalMs: intervalMs})
	if err != nil {
		t.Fatal(err)
	}
	feed := func(line *trace.Line) bool {
		if err := engine.Feed(line); err != nil {
			t.Fatal(err)
		}
		return true
	}
	p := newPopulation(&Options{Peers: peers, Members: 20, Torrents: 8, Seed: 1, Parts: 1})
	p.declarations(feed)
	nowMs, random := int64(1_800_000_000_000), rand.New(rand.NewPCG(1, 1))
	var sizes [2]int
	for half := range sizes {
		for turn := range windows * peers {
			nowMs += intervalMs / peers
			p.advance(turn%peers, random)
			feed(p.announceLine(turn%peers, nowMs))
		}
		for _, shard := range slices.Concat(engine.Layout().TorrentGroups(), engine.Layout().MemberGroups()) {
			sizes[half] += len(engine.Snapshot(shard))
		}
	}
	if sizes[1] > sizes[0]*105/100 {
		t.Errorf("the shards have %d bytes after %d windows, and %d after twice as many", sizes[0], windows, sizes[1])
	}
}
