package continuous

import (
	"context"
	"errors"
	"io"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

// Check reads and decrypts every object that the backup refers to, and returns their number and a fault for each that is not sound.
// Those that a running follower expires meanwhile are no faults.
func (r *Reader) Check(ctx context.Context) (count int, faults []error, _ error) {
	// lastUser has the newest base that needs each object.
	lastUser, found := map[Ref]uint64{}, map[error]uint64{}
	for _, base := range r.Bases {
		for _, ref := range base.refs() {
			lastUser[ref] = base.Number
		}
	}
	var noting sync.Mutex
	checks, checking := errgroup.WithContext(ctx)
	checks.SetLimit(2 * runtime.GOMAXPROCS(0))
	for ref, base := range lastUser {
		checks.Go(func() error {
			err := r.Read(checking, ref, func(r io.Reader) error { _, err := io.Copy(io.Discard, r); return err })
			if err == nil || errors.Is(err, ErrWrongIdentity) {
				return err
			}
			noting.Lock()
			defer noting.Unlock()
			found[err] = base
			return nil
		})
	}
	if err := checks.Wait(); err != nil {
		return 0, nil, err
	}
	count = 1 + len(r.Bases) + len(lastUser) + r.checkSegments(ctx, found)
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
	return count, faults, ctx.Err()
}

// checkSegments reads each with the newest base that needs it.
func (r *Reader) checkSegments(ctx context.Context, found map[error]uint64) (count int) {
	for i, base := range r.Bases {
		through := base.End.Segment
		if i+1 < len(r.Bases) {
			through = min(through, r.Bases[i+1].FirstSegment-1)
		}
		for _, err := range r.Segments(ctx, base.FirstSegment, through) {
			if count++; ctx.Err() != nil {
				return count
			} else if err != nil {
				found[err] = base.Number
			}
		}
	}
	return count
}
