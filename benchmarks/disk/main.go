// Disk measures how much history a day adds to a node. It plays a simulated
// community, with audits, through the real state machines into the real archive,
// and reports the size of the archive's files after each simulated day, and
// the memory that the state has come to.
//
// The first day starts from nothing, so read the later ones. docs/architecture.md has the figures.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"os"
	"os/signal"
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternhold/lanternhold/internal/cluster/archive"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/offline/backtest"
	"github.com/lanternhold/lanternhold/internal/offline/simulate"
)

const (
	lanternholdMembers = 400_000
	// A node flushes its archive for each snapshot, and a shard logs an entry about this often.
	flushEveryMs = 5 * 60 * 1000
	entryEveryMs = 10
	// compactionWait lets a compaction end, so that its input and output are not both counted.
	compactionWait = 20 * time.Second
)

func main() {
	name := flag.String("scenario", "ordinary", "as for lanternhold simulate")
	members := flag.Int("members", lanternholdMembers/10, "the size of the community")
	days := flag.Int64("days", 2, "how many to simulate")
	seed := flag.Uint64("seed", 1, "of the simulation")
	flag.Parse()
	runtime.MemProfileRate = sampleEveryBytes
	scenario, err := simulate.Find(*name)
	if err == nil {
		scenario.Members, scenario.DurationMs = *members, *days*model.DayMs
		err = measure(scenario, *seed)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func measure(scenario simulate.Scenario, seed uint64) (err error) {
	dir, err := os.MkdirTemp("", "lanternhold-disk-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	n := &node{members: scenario.Members}
	if n.store, err = archive.Open(vfs.Default, dir, slog.Default(), archive.Serving); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, n.store.Err(), n.store.Close()) }()
	n.engine, err = backtest.New(backtest.Options{WindowMs: scenario.IntervalMs, IntervalMs: scenario.IntervalMs, Parallel: true, Archives: n.archiveOf})
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	_, err = simulate.Run(ctx, simulate.Config{Scenario: scenario, Seed: seed, Auditor: n.engine, Progress: func(float64) { n.step() }})
	return err
}

// node does for the archives what a cluster's node would.
type node struct {
	engine  *backtest.Engine
	store   *archive.Store
	shards  []*shard
	members int

	startMs, flushedMs int64
	days               int64
	diskBytes          uint64 // at the end of the last day
}

// shard is a group's archive, whose writes belong to the log entry of the moment.
type shard struct {
	*archive.Group
	node *node
}

func (s *shard) Put(key, value []byte) {
	s.Enter(max(s.Mark()+1, uint64(s.node.engine.NowMs()-s.node.startMs)/entryEveryMs))
	s.Group.Put(key, value)
}

func (n *node) archiveOf(group fsm.Group) fsm.Archive {
	history, err := n.store.Group(group)
	if err != nil {
		log.Fatal(err) // the store is new and empty
	}
	n.shards = append(n.shards, &shard{history, n})
	return n.shards[len(n.shards)-1]
}

func (n *node) step() {
	nowMs := n.engine.NowMs()
	if n.startMs == 0 {
		n.startMs = nowMs - nowMs%model.DayMs
	}
	for _, s := range n.shards {
		s.Commit()
	}
	if nowMs/flushEveryMs == n.flushedMs/flushEveryMs || n.store.Flush() != nil {
		return // measure reports a failure
	}
	n.flushedMs = nowMs
	if nowMs-n.startMs >= (n.days+1)*model.DayMs {
		time.Sleep(compactionWait)
		total := n.store.DiskBytes()
		added := (float64(total) - float64(n.diskBytes)) / 1e6
		n.days, n.diskBytes = n.days+1, total
		scale := lanternholdMembers / float64(n.members)
		heapBytes, objects := stateHeap()
		fmt.Printf("day %d added %.1f MB. For %d members that is %.0f MB, and the state machines' heap is %.0f MiB in %.1f million objects.\n",
			n.days, added, lanternholdMembers, added*scale, heapBytes*scale/(1<<20), objects*scale/1e6)
	}
}
