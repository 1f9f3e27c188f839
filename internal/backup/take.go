package backup

import (
	"bytes"
	"context"
	"errors"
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

// A step that finds its group unavailable is tried again, every retryEvery, for retryFor. That is
// chosen to outlast an election, and to end with its last call before a reader gives a silent node up.
const (
	retryFor   = 8 * time.Second
	retryEvery = 100 * time.Millisecond
)

// Cluster is the part of a cluster.Node that a backup reads.
type Cluster interface {
	fsm.Caller
	Layout() fsm.Layout
	ClusterID() uint64
	Epoch() uint64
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
	began := time.Now()
	t := taker{cluster: cluster, began: began, writer: newWriter(w, cluster.ClusterID(), cluster.Layout(), began)}
	t.manifest.Lease = rand.Uint64()
	if err := t.writeShardSnapshots(); err != nil {
		return err
	}
	if err := t.writeDirectory(); err != nil {
		return err
	}
	t.manifest.setEpoch(cluster.Epoch())
	// The directory's level never falls, and no shard's is ever above it.
	if err := retry(io.Discard, func(io.Writer) error {
		plan, err := directory.Planning.Call(cluster, fsm.Directory, new(codec.Empty))
		t.manifest.setLevel(plan.Policy.FeatureLevel())
		return err
	}); err != nil {
		return err
	}
	for _, shard := range shardsInOrder(t.manifest.Layout) {
		if err := t.writeHistory(shard); err != nil {
			return err
		}
	}
	t.manifest.TakenAt = time.UnixMilli(t.beganAtMs).UTC()
	return t.finish()
}

// retry runs a step until its group is available. Once the step has written to w it cannot be repeated.
func retry(w io.Writer, step func(io.Writer) error) error {
	var giveUp time.Time
	for ; ; time.Sleep(retryEvery) {
		var written byteCount
		err := step(io.MultiWriter(&written, w))
		if giveUp.IsZero() {
			giveUp = time.Now().Add(retryFor)
		}
		if !errors.Is(err, fsm.ErrUnavailable) || written > 0 || time.Now().After(giveUp) {
			return err
		}
	}
}

type taker struct {
	*writer
	cluster Cluster
	// began is by this node's clock, which may be wrong. beganAtMs is the same by the logs, or a little earlier.
	began     time.Time
	beganAtMs int64
}

// noteTime takes an entry that has been logged by now.
func (t *taker) noteTime(last fsm.Stamp) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.beganAtMs = max(t.beganAtMs, last.AtMs-time.Since(t.began).Milliseconds())
}

func (t *taker) writeShardSnapshots() (err error) {
	var shards []fsm.Group
	defer func() {
		if err != nil {
			var releases sync.WaitGroup
			for _, shard := range shards {
				releases.Go(func() { _, _ = t.hold(shard, 0) }) // one that fails will lapse
			}
			releases.Wait()
		}
	}()
	// A shard that is held does not split.
	if t.manifest.Layout, err = fsm.Steady(t.cluster.Layout, func() (fsm.Layout, error) {
		layout := t.cluster.Layout()
		shards = layout.TorrentGroups()
		var holds errgroup.Group
		for _, shard := range shards {
			holds.Go(func() error {
				return retry(io.Discard, func(io.Writer) error { _, err := t.hold(shard, holdMs); return err })
			})
		}
		return layout, holds.Wait()
	}); err != nil {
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
	reply, err := torrent.HoldOutbox.Call(t.cluster, shard, &torrent.Lease{ID: t.manifest.Lease, ForMs: forMs})
	return reply.WasHeld, err
}

// cut returns a group's packed state, and notes its position.
func (t *taker) cut(group fsm.Group) (packed *disk.Gathered, err error) {
	err = retry(io.Discard, func(io.Writer) error {
		packed = new(disk.Gathered)
		last, err := t.cluster.State(group, packed)
		t.noteTime(last)
		t.notePosition(group, last)
		return err
	})
	return packed, err
}

func (t *taker) writeShardSnapshot(group fsm.Group) error {
	snapshot, err := t.cut(group)
	if err != nil {
		return err
	}
	if group.Kind() != fsm.KindTorrent {
		return t.writeSnapshot(group, snapshot)
	}
	var wasHeld bool
	if err := retry(io.Discard, func(io.Writer) (err error) { wasHeld, err = t.hold(group, 0); return err }); err != nil {
		return err
	}
	if wasHeld {
		return t.writeSnapshot(group, snapshot)
	}
	// The hold has lapsed, or a change of leader has had the release applied twice. The snapshot tells which.
	var packed bytes.Buffer
	_, _ = snapshot.WriteTo(&packed) // never fails
	if err := t.checkHeld(group, packed.Bytes()); err != nil {
		return err
	}
	return t.writeSnapshot(group, &packed)
}

func (t *taker) checkHeld(group fsm.Group, packed []byte) error {
	snapshot, err := unpackState(bytes.NewReader(packed), true)
	if err != nil {
		return err
	}
	m, err := restoreMachine(t.manifest.Layout, group, snapshot, new(fsm.MemoryArchive))
	if err == nil && !m.(*torrent.Shard).HeldBy(t.manifest.Lease) {
		return fmt.Errorf("%w: the outbox was not held until its snapshot", fsm.ErrUnavailable)
	}
	return err
}

// writeDirectory takes its state and history together, since a torrent's file may be deleted at any time.
func (t *taker) writeDirectory() error {
	history, err := t.create(historyName(fsm.Directory))
	if err != nil {
		return err
	}
	var snapshot *disk.Gathered
	if err := retry(history, func(history io.Writer) error {
		snapshot = new(disk.Gathered)
		last, err := t.cluster.StateAndHistory(fsm.Directory, snapshot, history)
		t.notePosition(fsm.Directory, last)
		return err
	}); err != nil {
		return err
	}
	return t.writeSnapshot(fsm.Directory, snapshot)
}

func (t *taker) writeHistory(group fsm.Group) error {
	entry, err := t.create(historyName(group))
	if err != nil {
		return err
	}
	return retry(entry, func(w io.Writer) error { return t.cluster.History(group, t.manifest.Shards[group.String()].Index, w) })
}
