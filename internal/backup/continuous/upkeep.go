package continuous

import (
	"context"
	"encoding/json"
	"io"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster"
)

const (
	// A base is due once the segments since the last are half as large as its snapshots, which bounds the time of a restore.
	// loggedBytesMin spares a small cluster a base every minute.
	loggedBytesMin = 64 << 20
	// A base is also due after baseAgeMax, or this share of the retention, since moments expire a base at a time.
	baseAgeMax        = 6 * time.Hour
	basesPerRetention = 4
	// Upkeep that has failed is tried again after one segment, then after two, four and so on up to this.
	retrySegmentsMax = 64
)

// upkeep is the follower's slow work: copying bases, and deleting what has expired. One job runs at a time, beside the rounds.
// A job touches only the catalog. It ends by handing the follower a function that records its result.
type upkeep struct {
	cancel  context.CancelFunc // nil unless a job runs
	ended   chan func()
	catalog catalog

	// copied is a base whose objects are stored, and copiedMs the moment of the first segment that was asked for after that.
	copied   *baseCopy
	copiedMs int64
	kept     kept
	// No base is begun before the segment retryAt.
	retryAt, retrySegments uint64
}

func (u *upkeep) start(ctx context.Context, job func(context.Context) (record func())) {
	ctx, cancel := context.WithCancel(ctx)
	u.cancel = cancel
	go func() {
		defer cancel()
		record := job(ctx)
		u.ended <- func() {
			u.cancel = nil
			record()
		}
	}()
}

func (u *upkeep) collect() {
	select {
	case finish := <-u.ended:
		finish()
	default:
	}
}

// abandon gives up a base that is not complete, since the segments that it needs will not come.
func (u *upkeep) abandon() {
	if u.cancel != nil {
		u.cancel()
		<-u.ended
	}
	u.cancel, u.copied, u.retryAt = nil, nil, 0
}

// Close ends the upkeep.
func (f *Follower) Close() { f.upkeep.abandon() }

// AwaitUpkeep waits for the job that a Round has started, if any.
func (f *Follower) AwaitUpkeep() {
	if f.upkeep.cancel != nil {
		(<-f.upkeep.ended)()
	}
}

func (f *Follower) baseIsDue(logs *cluster.Logs) bool {
	last := f.head.Base
	if last == nil || last.End != nil || last.Level < logs.Level {
		return true
	}
	old := f.head.MomentMs-last.FromMs >= min(baseAgeMax, f.Retention/basesPerRetention).Milliseconds()
	return old || f.head.LoggedBytes >= max(loggedBytesMin, last.SnapshotBytes/2)
}

func (f *Follower) startUpkeep(ctx context.Context, logs *cluster.Logs) {
	u, head := &f.upkeep, f.head
	switch {
	case u.cancel != nil || u.copied != nil:
	case head.Base != nil && head.MomentMs >= u.kept.untilMs:
		u.start(ctx, func(ctx context.Context) func() {
			kept, err := f.tidy(ctx, head)
			return func() {
				if u.kept = kept; err != nil {
					f.Logger.Warn("expired objects were not deleted", "error", err)
				}
			}
		})
	case f.baseIsDue(logs) && head.Segment >= u.retryAt:
		base := f.newBaseCopy(head, logs)
		u.start(ctx, func(ctx context.Context) func() {
			if err := base.run(ctx); err != nil {
				return func() {
					u.retrySegments = min(max(1, 2*u.retrySegments), retrySegmentsMax)
					u.retryAt = f.head.Segment + 1 + u.retrySegments
					f.Logger.Warn("a base has failed, and will be begun again", "error", err)
				}
			}
			return func() { u.copied, u.copiedMs, u.retrySegments = base, 0, 0 }
		})
	}
}

// noteUpkeep puts the jobs' results into the next head.
//
// A base is complete once every group's log has been read past all its copying. The logs then have the cause of everything
// in a snapshot, each delivery that an outbox has forgotten, and each deletion that the history's copy shows.
func (f *Follower) noteUpkeep(ctx context.Context, next *Head) error {
	u := &f.upkeep
	next.FirstBase = max(next.FirstBase, u.kept.firstBase)
	for len(next.Writers) > 1 && next.Writers[1].FromSegment <= u.kept.firstSegment {
		next.Writers = next.Writers[1:]
	}
	if u.copied != nil && u.copiedMs == 0 {
		u.copiedMs = next.MomentMs
	}
	if u.copied == nil || f.head.confirmedMs() < u.copiedMs {
		return nil
	}
	base := u.copied.Base
	base.FromMs, base.Previous = next.MomentMs, next.Base
	ref, err := put(ctx, f.Store, u.copied.folder+"/manifest.json", func(w io.Writer) error { return json.NewEncoder(w).Encode(&base) })
	if err != nil {
		u.copied = nil // this manifest may yet arrive, so no other may have its name
		return err
	}
	next.Base, next.LoggedBytes = &Link{Ref: ref, Outline: base.Outline}, next.LoggedBytes-u.copied.head.LoggedBytes
	u.copied, u.kept.untilMs = nil, 0
	return nil
}
