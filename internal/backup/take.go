package backup

import (
	"cmp"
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
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

const (
	// holdMs is how long a hold on an outbox lasts, and so how long a backup whose node has died goes on
	// costing disk. It is renewed every renewEvery. Below model.RenewedHolds it lasts for unrenewedHoldMs instead.
	holdMs, unrenewedHoldMs = 60 * 1000, 5 * 60 * 1000
	renewEvery              = 10 * time.Second
	// holdingMax ends the renewals for a reader that is too slow, since all that is delivered meanwhile is kept on disk.
	holdingMax = 30 * time.Minute
)

// stuckFor ends a backup in which nothing moves, as beside a disk that hangs. Its reader then turns to another node.
// It is chosen, well above disk.PadEvery and the time after which a call fails.
const stuckFor = 20 * time.Second

// statesAtOnce is how many shards are cut together. Each waits in a spool, packed, for its turn in the file.
const statesAtOnce = 4

// A step that finds its group unavailable is tried again, every retryEvery, for retryFor. If the directory does
// not answer either, this node may be the one that is cut off, so after cutOffFor it leaves the backup to another.
const (
	retryFor   = 5 * time.Minute
	cutOffFor  = 30 * time.Second
	retryEvery = 100 * time.Millisecond
)

// Cluster is the part of a cluster.Node that a backup reads.
type Cluster interface {
	fsm.Caller
	Layout() fsm.Layout
	ClusterID() uint64
	Epoch() uint64
	Spool() *disk.Spool
	State(group fsm.Group, packed io.Writer) (last fsm.Stamp, err error)
	History(group fsm.Group, through uint64, packed io.Writer) error
	HistoryBetween(group fsm.Group, after, through uint64, packed io.Writer) error
	StateAndHistory(group fsm.Group, state, history io.Writer) (last fsm.Stamp, err error)
}

// shardsInOrder lists the shards in the order that makes a backup consistent.
func shardsInOrder(layout fsm.Layout) []fsm.Group {
	return slices.Concat(layout.MemberGroups(), layout.TorrentGroups())
}

func groupsInOrder(layout fsm.Layout) []fsm.Group {
	return append(shardsInOrder(layout), fsm.Directory)
}

// Take writes a backup that holds everything acknowledged before the call. What it has written is of
// no use if it fails. It pads the file while its work moves and it has nothing else to send, and stops when ctx ends or w fails.
func Take(ctx context.Context, cluster Cluster, w io.Writer) error {
	began := time.Now()
	t := taker{cluster: cluster, began: began, writer: newWriter(w, cluster.ClusterID(), cluster.Layout(), began)}
	t.manifest.Lease = rand.Uint64()
	t.progress.Note()
	if err := disk.WhilePadding(ctx, t.padWhileMoving, t.writeGroups); err != nil {
		return err
	}
	t.manifest.TakenAt = time.UnixMilli(t.beganAtMs).UTC()
	return t.finish()
}

type taker struct {
	*writer
	cluster Cluster
	// began is by this node's clock, which may be wrong. beganAtMs is the same by the logs, or a little earlier.
	began     time.Time
	beganAtMs int64
	progress  disk.Progress
}

func (t *taker) padWhileMoving() error {
	if !t.writing.TryLock() { // An entry is being sent, which the reader sees for itself.
		t.progress.Note()
		return nil
	}
	defer t.writing.Unlock()
	if err := t.progress.Check(stuckFor); err != nil {
		return err
	}
	defer t.noteIfSlow(time.Now())
	return t.pad()
}

// noteIfSlow keeps a wait for the reader from counting as the backup's own.
func (t *taker) noteIfSlow(began time.Time) {
	if time.Since(began) > disk.PadEvery {
		t.progress.Note()
	}
}

func (t *taker) writeGroups(ctx context.Context) error {
	if err := t.writeShardSnapshots(ctx); err != nil {
		return err
	}
	if err := t.writeDirectory(ctx); err != nil {
		return err
	}
	t.manifest.setEpoch(t.cluster.Epoch())
	// The directory's level never falls, and no shard's is ever above it.
	level, err := t.readLevel(ctx)
	if err != nil {
		return err
	}
	t.manifest.setLevel(level)
	for _, shard := range t.manifest.Layout.MemberGroups() {
		if level.Follows(model.KeptActs) {
			if err := t.writeActs(ctx, shard); err != nil {
				return fmt.Errorf("%v: %w", shard, err)
			}
		}
	}
	for _, shard := range shardsInOrder(t.manifest.Layout) {
		if err := t.writeShardHistory(ctx, shard); err != nil {
			return fmt.Errorf("%v: %w", shard, err)
		}
	}
	return nil
}

// writeShardHistory gives the time of a hold an entry of its own. That has usage, which must outlast damage to the far larger rest.
func (t *taker) writeShardHistory(ctx context.Context, shard fsm.Group) error {
	at := t.manifest.Shards[shard.String()]
	err := t.writeHistory(ctx, historyName(shard), func(w io.Writer) error { return t.cluster.History(shard, cmp.Or(at.HeldAfter, at.Index), w) })
	if err != nil || at.HeldAfter == 0 {
		return err
	}
	return t.writeHistory(ctx, heldName(shard), func(w io.Writer) error { return t.cluster.HistoryBetween(shard, at.HeldAfter, at.Index, w) })
}

func (t *taker) readLevel(ctx context.Context) (level model.Level, _ error) {
	err := t.retry(ctx, func() error {
		plan, err := directory.Planning.Call(t.cluster, fsm.Directory, new(codec.Empty))
		level = plan.Policy.FeatureLevel()
		return err
	})
	return level, err
}

// retry runs a step until its group is available.
func (t *taker) retry(ctx context.Context, step func() error) error {
	var failedAt, connectedAt time.Time
	for ; ctx.Err() == nil; sleep.For(ctx, retryEvery) {
		t.progress.Note()
		err := step()
		t.progress.Note()
		if !errors.Is(err, fsm.ErrUnavailable) || errors.Is(err, errBrokenOff) {
			return err
		}
		if failedAt.IsZero() {
			failedAt, connectedAt = time.Now(), time.Now()
		}
		if time.Since(connectedAt) > cutOffFor/2 {
			if _, err := directory.Planning.Call(t.cluster, fsm.Directory, new(codec.Empty)); err == nil {
				connectedAt = time.Now()
			}
		}
		if time.Since(failedAt) > retryFor || time.Since(connectedAt) > cutOffFor {
			return err
		}
	}
	return context.Cause(ctx)
}

// errBrokenOff marks a step that cannot be repeated, since a part of it is in the file.
var errBrokenOff = errors.New("the copy broke off")

// whileWanted returns a writer that fails once ctx has ended, which ends the work of whoever writes to it.
func (t *taker) whileWanted(ctx context.Context, w io.Writer) io.Writer {
	return writerFunc(func(p []byte) (int, error) {
		if t.progress.Note(); ctx.Err() != nil {
			return 0, context.Cause(ctx)
		}
		return w.Write(p)
	})
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

// noteTime takes an entry that has been logged by now.
func (t *taker) noteTime(last fsm.Stamp) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.beganAtMs = max(t.beganAtMs, last.AtMs-time.Since(t.began).Milliseconds())
}

func (t *taker) writeShardSnapshots(ctx context.Context) (err error) {
	level, err := t.readLevel(ctx)
	if err != nil {
		return err
	}
	var renewals sync.WaitGroup
	defer renewals.Wait()
	// The first failure ends the others' work, and the renewals.
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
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
			holds.Go(func() error { return t.beginHold(ctx, shard, level, &renewals) })
		}
		return layout, holds.Wait()
	}); err != nil {
		return err
	}
	write := func(group fsm.Group) error {
		err := t.writeShardSnapshot(ctx, group)
		if err != nil {
			end(fmt.Errorf("%v: %w", group, err))
		}
		return err
	}
	if together(statesAtOnce, t.manifest.Layout.MemberGroups(), write) != nil || together(statesAtOnce, shards, write) != nil {
		return context.Cause(ctx)
	}
	return nil
}

// beginHold holds a shard's outbox until that is released or ctx ends.
func (t *taker) beginHold(ctx context.Context, shard fsm.Group, level model.Level, renewals *sync.WaitGroup) error {
	renews, forMs := level.Follows(model.RenewedHolds), int64(unrenewedHoldMs)
	if renews {
		forMs = holdMs
	}
	if err := t.retry(ctx, func() error { _, err := t.hold(shard, forMs); return err }); err != nil || !renews {
		return err
	}
	renewal := torrent.Lease{ID: t.manifest.Lease, ForMs: holdMs}
	renewals.Go(func() {
		for sleep.For(ctx, renewEvery) && time.Since(t.began) < holdingMax {
			if reply, err := torrent.RenewHold.Call(t.cluster, shard, &renewal); err == nil && !reply.Held {
				return
			}
		}
	})
	return t.retry(ctx, func() error {
		reply, err := torrent.RenewHold.Call(t.cluster, shard, &renewal)
		t.noteHold(shard, reply.Index)
		return err
	})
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

func (t *taker) writeShardSnapshot(ctx context.Context, group fsm.Group) error {
	packed := t.cluster.Spool()
	defer packed.Reset()
	if err := t.retry(ctx, func() error {
		packed.Reset()
		last, err := t.cluster.State(group, t.whileWanted(ctx, packed))
		t.noteTime(last)
		t.notePosition(group, last)
		return err
	}); err != nil {
		return err
	}
	if group.Kind() == fsm.KindTorrent {
		if err := t.endHold(ctx, group, packed); err != nil {
			return err
		}
	}
	return t.writeSnapshot(group, packed.Reader())
}

// endHold fails unless the hold has lasted until the shard's snapshot.
func (t *taker) endHold(ctx context.Context, shard fsm.Group, packed *disk.Spool) error {
	var wasHeld bool
	if err := t.retry(ctx, func() (err error) { wasHeld, err = t.hold(shard, 0); return err }); err != nil || wasHeld {
		return err
	}
	// The hold has lapsed, or a change of leader has had the release applied twice. The snapshot tells which.
	m := emptyMachine(t.manifest.Layout, shard, nowhere{})
	err := disk.Unpack(packed.Reader(), func(r io.Reader) error {
		bytes, err := openState(r, true)
		if err == nil {
			_, err = checkSnapshot(m, stateDecoder(r, bytes))
		}
		return err
	})
	if err == nil && !m.(*torrent.Shard).HeldBy(t.manifest.Lease) {
		return fmt.Errorf("%w: the outbox was not held until its snapshot", fsm.ErrUnavailable)
	}
	return err
}

// writeDirectory takes its state and history together, since a torrent's file may be deleted at any time.
func (t *taker) writeDirectory(ctx context.Context) error {
	packed := t.cluster.Spool()
	defer packed.Reset()
	if err := t.writeHistory(ctx, historyName(fsm.Directory), func(history io.Writer) error {
		packed.Reset()
		last, err := t.cluster.StateAndHistory(fsm.Directory, t.whileWanted(ctx, packed), history)
		t.notePosition(fsm.Directory, last)
		return err
	}); err != nil {
		return fmt.Errorf("%v: %w", fsm.Directory, err)
	}
	return t.writeSnapshot(fsm.Directory, packed.Reader())
}

func (t *taker) writeHistory(ctx context.Context, name string, export func(io.Writer) error) error {
	return t.writeEntry(name, func(entry io.Writer) error {
		return t.retry(ctx, func() error {
			var written byteCount
			err := export(t.whileWanted(ctx, io.MultiWriter(&written, entry)))
			if err != nil && written > 0 {
				return fmt.Errorf("%w: %w", errBrokenOff, err)
			}
			return err
		})
	})
}
