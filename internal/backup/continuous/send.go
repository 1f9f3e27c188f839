package continuous

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/lanternhold/lanternhold/internal/backup/objects"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

// The store can change under a follower: another may take over, and a share may be unmounted, or come back
// over a backup that was begun on its mount point. So nothing is replaced or deleted without a look at the head.

var (
	errGone         = errors.New("the backup is gone from its place; mount its disk, or restart the follower to begin a new one")
	errOtherBackup  = errors.New("the place now holds another backup, or an older copy of this one")
	errStillWriting = errors.New("another follower is still writing")
)

// send stores the unsent segment, if there is one. A store that keeps refusing it may be full.
func (f *Follower) send(ctx context.Context) error {
	if f.unsent == nil {
		return nil
	}
	defer f.dropOldHeads(ctx)
	head := &f.unsent.head
	err := f.storeUnsent(ctx)
	switch {
	case err == nil:
		if head.Base != nil && head.Base.FromMs == head.MomentMs {
			f.Logger.Info("a base is complete", "number", head.Base.Number, "restorable_from", FormatMoment(head.MomentMs), "snapshot_bytes", head.Base.SnapshotBytes)
		}
		if !f.hasTakenOver() {
			f.mounts = f.countMounts(ctx)
		}
		f.head, f.unsent = new(*head), nil
		return nil
	case errors.Is(err, errGone) || errors.Is(err, errOtherBackup) || errors.Is(err, errStillWriting):
		return errors.Join(err, f.withdraw(ctx, errors.Is(err, errGone)))
	}
	if f.unsent.failures++; f.unsent.failures%failuresPerDeletion == 0 {
		err = errors.Join(err, f.makeRoom(ctx))
	}
	return err
}

// storeUnsent stores the segment, and then its head. It does all within the head's Put, which
// a folder fails if its disk changes meanwhile. So both go to the disk whose head was checked.
func (f *Follower) storeUnsent(ctx context.Context) error {
	head := &f.unsent.head
	var written bool
	defer func() {
		if written {
			f.headAt = time.Now()
		}
	}()
	return f.Store.Put(ctx, f.nameFor(head), func(w io.Writer) error {
		if err := objects.PutBytes(ctx, f.Store, head.segmentName(head.Segment), f.unsent.bytes); err != nil {
			return err
		}
		f.paceHead(ctx)
		if err := f.mayReplaceHead(ctx); err != nil {
			return err
		}
		written = true
		return head.write(w, f.SigningKey)
	})
}

// paceHead waits until the store takes another write of the head.
func (f *Follower) paceHead(ctx context.Context) {
	if store, is := f.Store.(objects.Paced); is {
		f.readyAt = time.Now()
		sleep.For(ctx, min(f.Every, store.RewriteAfter())-time.Since(f.headAt))
	}
}

// mayReplaceHead allows that for this follower's own, and for one that is damaged or that an earlier follower has written late.
func (f *Follower) mayReplaceHead(ctx context.Context) error {
	stored, err := f.lookAtHead(ctx)
	missing := errors.Is(err, fs.ErrNotExist)
	later := err == nil && stored.writer() > f.head.writer()
	switch {
	case err != nil && !missing && !errors.Is(err, errAltered):
		return err
	case err == nil && (stored.SHA256 == f.head.SHA256 || stored.SHA256 == f.unsent.head.SHA256), err != nil && f.head.Segment == 0:
		return nil
	case err == nil && !f.hasTakenOver():
		return errStillWriting
	case later && stored.hasWriter(f.head.writer()):
		return finalError{ErrTakenOver}
	}
	// Only the backup that it has been writing has its last segment, and a store that has lost no write has all since that head.
	_, err = get(ctx, f.Store, f.head.segmentName(f.head.Segment), discard)
	for number := stored.Segment + 1; err == nil && stored.Segment > 0 && number < f.head.Segment; number++ {
		_, err = get(ctx, f.Store, f.head.segmentName(number), discard)
	}
	switch elsewhere := errors.Is(err, fs.ErrNotExist); {
	case elsewhere && (missing || f.countMounts(ctx) < f.mounts): // a bare mount point may have a stray backup
		return errGone
	case elsewhere:
		return errOtherBackup
	case err == nil && later:
		return finalError{ErrTakenOver}
	}
	return err
}

func (f *Follower) countMounts(ctx context.Context) int {
	if store, is := f.Store.(objects.Mounted); is {
		return store.Mounts(ctx)
	}
	return 0
}

// withdraw takes the unsent segment out of a store where it does not belong.
// The follower then waits for its backup to return, or else goes on with the one that is there.
func (f *Follower) withdraw(ctx context.Context, waits bool) error {
	f.upkeep.abandon()
	if err := f.Store.Delete(ctx, f.unsent.head.segmentName(f.unsent.head.Segment)); err != nil || waits {
		return err
	}
	if err := f.Resume(ctx); err != nil {
		return err
	}
	f.unsent = nil
	return nil
}

// deleteListed deletes objects that were chosen for a stored head, unless the store has become another since.
func (f *Follower) deleteListed(ctx context.Context, head *Head, names []string) error {
	for i, name := range names {
		if i%deletionsPerLook == 0 {
			if stored, err := readHead(ctx, f.Store); err != nil {
				return err
			} else if !stored.hasWriter(head.writer()) || stored.Segment < head.Segment {
				return errOtherBackup
			}
		}
		if err := f.Store.Delete(ctx, name); err != nil {
			return fmt.Errorf("deleting %s: %w", name, err)
		}
	}
	return nil
}

const deletionsPerLook = 100
