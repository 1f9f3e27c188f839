package backup

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// holdMs bounds the copying of snapshots, and how long a backup whose node dies
// makes outboxes grow. The hold is never renewed: a renewal that is sent twice
// could hide that it had lapsed.
const holdMs = 5 * 60 * 1000

// statesAtOnce is how many shards are cut together. Each waits in memory, packed, for its turn in the file.
const statesAtOnce = 4

// Cluster is the part of a cluster.Node that a backup reads.
type Cluster interface {
	fsm.Caller
	Layout() fsm.Layout
	ClusterID() uint64
	State(group fsm.Group, packed io.Writer) (last fsm.Stamp, err error)
	History(group fsm.Group, through uint64, packed io.Writer) error
	StateAndHistory(group fsm.Group, state, history io.Writer) (last fsm.Stamp, err error)
}

// shardsInOrder lists the shards in the order that makes a backup consistent.
func shardsInOrder(layout fsm.Layout) []fsm.Group {
	return slices.Concat(layout.MemberGroups(), layout.TorrentGroups())
}

func groupsInOrder(layout fsm.Layout) []fsm.Group {
	return append(shardsInOrder(layout), fsm.Directory)
}

// Take writes a backup that holds everything acknowledged before the call.
// What it has written is of no use if it fails.
func Take(cluster Cluster, w io.Writer) error {
	t := taker{cluster: cluster, lease: rand.Uint64(), writer: newWriter(w, cluster.ClusterID(), cluster.Layout(), time.Now())}
	if err := t.writeShardSnapshots(); err != nil {
		return err
	}
	if err := t.writeDirectory(); err != nil {
		return err
	}
	// The directory's level never falls, and no shard's is ever above it.
	plan, err := directory.Planning.Call(cluster, fsm.Directory, new(codec.Empty))
	if err != nil {
		return err
	}
	t.manifest.setLevel(plan.Policy.FeatureLevel())
	for _, shard := range shardsInOrder(t.manifest.Layout) {
		if err := t.writeHistory(shard); err != nil {
			return err
		}
	}
	return t.finish()
}

type taker struct {
	*writer
	cluster Cluster
	lease   uint64
}

func (t *taker) writeShardSnapshots() (err error) {
	shards := t.manifest.Layout.TorrentGroups()
	defer func() {
		if err != nil {
			var releases sync.WaitGroup
			for _, shard := range shards {
				releases.Go(func() { _, _ = t.hold(shard, 0) }) // one that fails will lapse
			}
			releases.Wait()
		}
	}()
	var holds errgroup.Group
	for _, shard := range shards {
		holds.Go(func() error { _, err := t.hold(shard, holdMs); return err })
	}
	if err := holds.Wait(); err != nil {
		return err
	}
	if err := together(statesAtOnce, t.manifest.Layout.MemberGroups(), t.writeShardSnapshot); err != nil {
		return err
	}
	return together(statesAtOnce, shards, t.writeShardSnapshot)
}

// together works on a few groups at a time, and begins no more after a failure.
func together(limit int, groups []fsm.Group, work func(fsm.Group) error) error {
	running, failed := errgroup.WithContext(context.Background())
	running.SetLimit(limit)
	for _, group := range groups {
		running.Go(func() error {
			if failed.Err() != nil {
				return nil
			}
			if err := work(group); err != nil {
				return fmt.Errorf("%v: %w", group, err)
			}
			return nil
		})
	}
	return running.Wait()
}

func (t *taker) hold(shard fsm.Group, forMs int64) (wasHeld bool, _ error) {
	reply, err := torrent.HoldOutbox.Call(t.cluster, shard, &torrent.Lease{ID: t.lease, ForMs: forMs})
	return reply.WasHeld, err
}

// cut returns a group's packed state, and notes its position.
func (t *taker) cut(group fsm.Group) (*disk.Gathered, error) {
	packed := new(disk.Gathered)
	last, err := t.cluster.State(group, packed)
	t.notePosition(group, last)
	return packed, err
}

func (t *taker) writeShardSnapshot(group fsm.Group) error {
	snapshot, err := t.cut(group)
	if err != nil {
		return err
	}
	if group.Kind() == fsm.KindTorrent {
		if wasHeld, err := t.hold(group, 0); err != nil {
			return err
		} else if !wasHeld {
			return fmt.Errorf("%w: the outbox may not have been held until its snapshot", fsm.ErrUnavailable)
		}
	}
	return t.writeSnapshot(group, snapshot)
}

// writeDirectory takes its state and history together, since a torrent's file may be deleted at any time.
func (t *taker) writeDirectory() error {
	history, err := t.create(historyName(fsm.Directory))
	if err != nil {
		return err
	}
	snapshot := new(disk.Gathered)
	last, err := t.cluster.StateAndHistory(fsm.Directory, snapshot, history)
	if err != nil {
		return err
	}
	t.notePosition(fsm.Directory, last)
	return t.writeSnapshot(fsm.Directory, snapshot)
}

func (t *taker) writeHistory(group fsm.Group) error {
	entry, err := t.create(historyName(group))
	if err != nil {
		return err
	}
	return t.cluster.History(group, t.manifest.Shards[group.String()].Index, entry)
}
