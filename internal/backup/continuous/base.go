package continuous

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternhold/lanternhold/internal/cluster"
	"github.com/lanternhold/lanternhold/internal/cluster/archive"
	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

const (
	// groupsAtOnce lets one group be sent while the next is encoded. Each waits in its node's memory.
	groupsAtOnce = 2
	// objectAttemptsMax is how often an object is begun, a segment's time apart, before its base is given up.
	objectAttemptsMax = 8
	// A whole history is copied again after half the retention, or after wholeHistoryEvery if that is longer. Such a copy
	// drops what the cluster has deleted. It also keeps every object that is needed younger than twice the retention, or two days.
	wholeHistoryEvery = 12 * time.Hour
)

// baseCopy is one attempt at a base.
type baseCopy struct {
	Base
	follower *Follower
	// head was stored before the first snapshot was asked for, so the later segments have all that follows each.
	head   *Head
	folder string
}

func (f *Follower) newBaseCopy(head *Head, logs *cluster.Logs) *baseCopy {
	b := &baseCopy{follower: f, head: head, Base: Base{Outline: Outline{Number: 1, Level: logs.Level}, Layout: logs.Layout, FirstSegment: head.Segment + 1}}
	if head.Base != nil {
		b.Number = head.Base.Number + 1
	}
	b.folder = fmt.Sprintf("%s/%08d-%s-%08x", basesFolder, b.Number, head.writer(), rand.Uint32())
	return b
}

// run stores every object but the manifest.
func (b *baseCopy) run(ctx context.Context) error {
	b.deleteAttempts(ctx)
	reusable, err := b.reusableHistory(ctx)
	if err != nil {
		return err
	}
	b.Groups = make([]GroupCopy, len(b.head.Groups))
	copies, copying := errgroup.WithContext(ctx)
	copies.SetLimit(groupsAtOnce)
	for i, g := range b.head.Groups {
		copies.Go(func() (err error) {
			if err = copying.Err(); err == nil {
				b.Groups[i], err = b.copyGroup(copying, g.Position, reusable[g.Group])
			}
			return err
		})
	}
	if err := copies.Wait(); err != nil {
		b.deleteAttempts(ctx)
		return err
	}
	for _, c := range b.Groups {
		b.SnapshotBytes += c.Snapshot.Bytes
	}
	// A share may have been away while one was written.
	sizes, err := b.storedSizes(ctx)
	if err == nil && slices.ContainsFunc(b.refs(), func(ref Ref) bool { return sizes[ref.Name] != ref.Bytes }) {
		return errors.New("the store lacks an object that it has taken")
	}
	return err
}

func (b *baseCopy) storedSizes(ctx context.Context) (map[string]int64, error) {
	sizes := map[string]int64{}
	for object, err := range b.follower.Store.List(ctx, basesFolder) {
		if err != nil {
			return nil, err
		}
		sizes[object.Name] = object.Bytes
	}
	return sizes, nil
}

// deleteAttempts deletes what this follower and earlier ones have stored of this base. A later follower's names sort higher.
func (b *baseCopy) deleteAttempts(ctx context.Context) {
	from := fmt.Sprintf("%s/%08d-", basesFolder, b.Number)
	to := from + b.head.writer() + "."
	var attempts []string
	for object, err := range b.follower.Store.List(ctx, basesFolder) {
		if err == nil && from < object.Name && object.Name < to {
			attempts = append(attempts, object.Name)
		}
	}
	_ = b.follower.deleteListed(ctx, b.head, attempts) // the next complete base deletes the rest
}

// reusableHistory returns the last base's parts, as far as the store still has them.
// It returns none once that base's run has ended, since the cluster may have gone back to old disks unseen.
func (b *baseCopy) reusableHistory(ctx context.Context) (map[fsm.Group][]HistoryPart, error) {
	f, reusable := b.follower, map[fsm.Group][]HistoryPart{}
	bases, _ := f.upkeep.catalog.read(ctx, f.Store, b.head) // without the last manifest, all is copied again
	if len(bases) == 0 || b.head.Base.End != nil {
		return reusable, nil
	}
	sizes, err := b.storedSizes(ctx)
	if err != nil {
		return nil, err
	}
	oldMs := b.head.MomentMs - max(wholeHistoryEvery, f.Retention/2).Milliseconds()
	for _, c := range bases[len(bases)-1].Groups {
		parts := c.History
		if i := slices.IndexFunc(parts, func(p HistoryPart) bool { return sizes[p.Name] != p.Bytes || p.CopiedAtMs < oldMs }); i >= 0 {
			parts = parts[:i]
		}
		reusable[c.Group] = withoutOutgrown(parts)
	}
	return reusable, nil
}

// withoutOutgrown drops the first part that is no larger than all later ones, and those too. They are copied again as one.
// So a history's parts, and the copies of each byte, grow with the logarithm of its size.
func withoutOutgrown(parts []HistoryPart) []HistoryPart {
	keep, laterBytes := len(parts), int64(0)
	for i, part := range slices.Backward(parts) {
		if part.Bytes <= laterBytes {
			keep = i
		}
		laterBytes += part.Bytes
	}
	return parts[:keep:keep]
}

func (b *baseCopy) copyGroup(ctx context.Context, followed Position, history []HistoryPart) (c GroupCopy, err error) {
	source, group := b.follower.Source, followed.Group
	if c.Snapshot, err = b.store(ctx, followed.Name+".snapshot", func(w io.Writer) error {
		last, err := source.State(ctx, b.head.Epoch, group, w)
		if c.Position = positionOf(group, last); err == nil && last.Index < followed.Index {
			return errors.New("the snapshot is older than the log")
		}
		return err
	}); err != nil {
		return c, err
	}
	var after uint64
	if c.History = history; len(history) > 0 {
		after = history[len(history)-1].Through
	}
	if after == c.Index {
		return c, nil
	}
	if group == fsm.Directory && after > 0 {
		if erased, err := b.hasErasure(ctx, after, c.Index); err != nil {
			return c, err
		} else if erased {
			after, c.History = 0, nil
		}
	}
	ref, err := b.store(ctx, followed.Name+".history", func(w io.Writer) error { return source.History(ctx, b.head.Epoch, group, after, c.Index, w) })
	c.History = append(c.History, HistoryPart{ref, c.Index, b.head.MomentMs})
	return c, err
}

// hasErasure reports whether some of the directory's entries erase a member. Earlier parts of its history then must expire with their bases.
func (b *baseCopy) hasErasure(ctx context.Context, after, through uint64) (erased bool, _ error) {
	packed, w := io.Pipe()
	var sending sync.WaitGroup
	sending.Go(func() {
		w.CloseWithError(b.follower.Source.History(ctx, b.head.Epoch, fsm.Directory, after, through, w))
	})
	err := disk.Unpack(packed, func(r io.Reader) error {
		return archive.Deletions(r, fsm.Directory, func(from []byte) { erased = erased || directory.IsErasure(from) })
	})
	packed.CloseWithError(err)
	sending.Wait()
	return erased, err
}

// store encrypts an object as it comes, so none of it reaches this machine's disk in the clear.
func (b *baseCopy) store(ctx context.Context, name string, write func(io.Writer) error) (Ref, error) {
	f := b.follower
	for attempt := 1; ; attempt++ {
		// A write that has failed may still arrive, so each has its own name.
		path := fmt.Sprintf("%s/%s-%d.age", b.folder, name, attempt)
		ref, err := put(ctx, f.Store, path, func(w io.Writer) error { return encrypt(w, f.Recipients.keys, write) })
		if err == nil || attempt == objectAttemptsMax || !sleep.For(ctx, f.Every) {
			return ref, err
		}
	}
}
