package continuous

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

// Check reads and decrypts every object that the backup refers to, and returns their number and a fault for each that is not sound.
// Those that a running follower expires meanwhile are no faults. It fails if the store does.
func (r *Reader) Check(ctx context.Context) (count int, faults []error, _ error) {
	// lastUser has the newest base that needs each object.
	lastUser, found := map[Ref]uint64{}, map[error]uint64{}
	for _, base := range r.Bases {
		for _, ref := range base.refs() {
			lastUser[ref] = base.Number
		}
	}
	r.damage = damage{objects: map[Ref]bool{}}
	var noting sync.Mutex
	checks, checking := errgroup.WithContext(ctx)
	checks.SetLimit(2 * runtime.GOMAXPROCS(0))
	for ref, base := range lastUser {
		checks.Go(func() error {
			err := r.Read(checking, ref, discard)
			if !IsFault(err) {
				return err
			}
			noting.Lock()
			defer noting.Unlock()
			found[err], r.damage.objects[ref] = base, true
			return nil
		})
	}
	if err := checks.Wait(); err != nil {
		return 0, nil, err
	}
	segments, err := r.checkSegments(ctx, found)
	if err := cmp.Or(ctx.Err(), err); err != nil {
		return 0, nil, err
	}
	firstBase := r.Head.FirstBase
	if now, err := readHead(ctx, r.store); err == nil {
		firstBase = now.FirstBase
	}
	for fault, base := range found {
		if base >= firstBase {
			faults = append(faults, fault)
		}
	}
	slices.SortFunc(faults, func(a, b error) int { return strings.Compare(a.Error(), b.Error()) })
	return 1 + len(r.Bases) + len(lastUser) + segments, faults, ctx.Err()
}

// checkSegments reads each with the newest base that needs it.
func (r *Reader) checkSegments(ctx context.Context, found map[error]uint64) (count int, _ error) {
	var soundToMs int64
	for i, base := range r.Bases {
		through := base.End.Segment
		if i+1 < len(r.Bases) {
			through = min(through, r.Bases[i+1].FirstSegment-1)
		}
		number := base.FirstSegment
		for segment, err := range r.Segments(ctx, number, through) {
			switch {
			case err == nil:
				soundToMs = min(segment.Head.confirmedMs(), segment.Head.ClosedMs)
			case IsFault(err):
				found[err], r.damage.breaks = base.Number, append(r.damage.breaks, Mark{number, soundToMs})
			default:
				return 0, err
			}
			count, number = count+1, number+1
		}
	}
	return count, nil
}
