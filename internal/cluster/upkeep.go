package cluster

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/cluster/transfer"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

const (
	tendEvery  = 5 * time.Second
	fetchEvery = 500 * time.Millisecond
	// fetchesBeforeJoin is chosen. Usually another node has a whole copy, and joining reads the damaged one many times.
	fetchesBeforeJoin = 4

	scrubCheckEvery  = time.Hour
	scrubEvery       = 7 * 24 * time.Hour
	scrubBytesPerSec = 8 << 20
)

// tendDisk tells the Host how much room is left. It also deletes what was set
// aside, once that is surely not the last copy of anything.
func (e *engine) tendDisk() {
	for e.ctx.Err() == nil {
		if usage, err := e.node.DiskUsage(); err == nil {
			e.inbox.enqueue(func() { e.host.SetDiskSpace(usage.AvailBytes, usage.TotalBytes) })
		}
		if dir := e.node.dir; sleep.For(e.ctx, tendEvery) && dir.HasSetAside() {
			if status, _ := ask(e, (*replica.Host).Status); status.FullyReplicated {
				e.logger.Info("fully replicated again; deleting the damaged data", "error", dir.DeleteSetAside())
			}
		}
	}
}

// watchFiles looks for files that have been cut short or removed.
func (e *engine) watchFiles() {
	for sleep.For(e.ctx, tendEvery) && !e.diskFull.Load() {
		e.checkFiles()
	}
}

func (e *engine) checkFiles() {
	tell, err := e.store.MendFiles()
	e.noteWrite(err)
	e.inbox.enqueue(func() { tell(e.host) })
	_ = e.store.Archive.CheckFiles() // damage fails the archive, which the node then replaces
}

// keepHistoryComplete closes each gap in the archive: from the damaged archive itself
// where that was spared, which is tried once, and otherwise from another node. If no other
// node has it all, the damaged archive may still hold the end that one of them lacks.
func (e *engine) keepHistoryComplete() {
	failures := map[fsm.Group]int{}
	for sleep.For(e.ctx, fetchEvery) {
		if err := e.store.TakeSuppliedHistory(e.node.Epoch()); err != nil {
			e.logger.Warn("cannot answer the command that mends the history", "error", err)
		}
		for _, group := range e.node.Layout().Groups() {
			if e.ctx.Err() != nil || e.groups[group].archive.Complete() {
				continue
			}
			if failures[group] == 0 && e.store.SalvageHistory(e.ctx, group) || e.fetchHistory(group, failures[group] > fetchesBeforeJoin) {
				e.logger.Info("the history is complete again", "shard", group.String())
			} else if failures[group] == fetchesBeforeJoin {
				e.store.SalvageLaterHistory(e.ctx, group)
			}
			failures[group]++
		}
	}
}

// fetchHistory asks a replica that is behind only as a last resort, since that holds all groups up for seconds.
func (e *engine) fetchHistory(group fsm.Group, lastResort bool) (filled bool) {
	status, _ := ask(e, (*replica.Host).Status)
	sources := status.PromptHolders(group)
	if len(sources) == 0 && lastResort {
		sources = status.OtherHolders(group)
	}
	if len(sources) == 0 {
		return false
	}
	source := sources[rand.IntN(len(sources))]
	err := e.transferWith(source, transfer.WholeHistory(group), func(conn *transfer.Conn) error {
		return conn.FillHistory(e.store, group)
	})
	if err != nil && e.ctx.Err() == nil {
		e.logger.Warn("history not fetched", "shard", group.String(), "from", source, "error", err)
	}
	return err == nil
}

// keepScrubbing reads all history now and then. Most of it is never read
// otherwise, so damage could gather on every node unseen, and come to light
// just when one of them has to be rebuilt from the others.
func (e *engine) keepScrubbing() {
	for sleep.For(e.ctx, scrubCheckEvery) {
		if time.Since(e.store.LastScrub()).Abs() >= scrubEvery {
			e.scrub()
		}
	}
}

func (e *engine) scrub() {
	switch err := e.store.Scrub(slowSink{e.ctx}, time.Now); {
	case err == nil:
		e.logger.Info("the scrub has read all history, and found it sound")
	case e.ctx.Err() == nil:
		e.logger.Warn("the scrub did not finish, and will start again within an hour", "error", err)
	}
}

func (e *engine) measureUpkeep(gauge func(name, help string, value uint64)) {
	var incomplete uint64
	for _, queues := range e.groups {
		incomplete += one(!e.store.InMemory && !queues.archive.Complete())
	}
	gauge("incomplete_histories", "Shards whose history this node is fetching again.", incomplete)
	gauge("damaged_data_kept", "1 while this node keeps damaged data that it has set aside.", one(e.node.dir.HasSetAside()))
	gauge("scrub_finished_timestamp_seconds", "When this node last read all its history without a fault, or 0.", uint64(e.store.LastScrub().Unix()))
}

// slowSink discards what it is given at scrubBytesPerSec.
type slowSink struct{ ctx context.Context }

func (s slowSink) Write(p []byte) (int, error) {
	sleep.For(s.ctx, time.Duration(len(p))*time.Second/scrubBytesPerSec)
	return len(p), s.ctx.Err()
}
