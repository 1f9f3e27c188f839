package continuous

import (
	"context"
	"time"
)

// tidyAgainMax is how long a failed deletion, or a damaged manifest, waits for another look.
const tidyAgainMax = 10 * time.Minute

// kept says what the next heads must keep.
type kept struct {
	// firstBase is the newest that reaches back the whole retention, and firstSegment is zero unless it is known.
	firstBase, firstSegment uint64
	// untilMs is when to look again.
	untilMs int64
}

// tidy deletes what a stored head does not refer to, and finds what has expired since. The newest base is always kept.
func (f *Follower) tidy(ctx context.Context, head *Head) (kept, error) {
	k := kept{firstBase: head.FirstBase, untilMs: head.MomentMs + min(tidyAgainMax, f.Retention).Milliseconds()}
	bases, err := f.upkeep.catalog.read(ctx, f.Store, head)
	if err == nil {
		k.firstSegment, err = bases[0].FirstSegment, f.deleteUnused(ctx, head, bases[0].FirstSegment)
	}
	for _, base := range bases {
		if base.Previous == nil || base.Number == head.FirstBase {
			continue
		}
		// The bases before this one are needed for the moments up to here.
		neededToMs := base.FromMs
		if base.Previous.End != nil {
			neededToMs = base.Previous.End.MomentMs
		}
		expiryMs := neededToMs + f.Retention.Milliseconds()
		if k.untilMs = min(k.untilMs, expiryMs); expiryMs <= head.MomentMs {
			k.firstBase = base.Number
		}
	}
	return k, err
}

// deleteUnused touches no number above the head's, which may be that of a follower that has taken over.
func (f *Follower) deleteUnused(ctx context.Context, head *Head, firstSegment uint64) error {
	used := map[string]bool{}
	for manifest, base := range f.upkeep.catalog {
		for _, ref := range append(base.refs(), manifest) {
			used[ref.Name] = true
		}
	}
	for object, err := range f.Store.List(ctx, basesFolder) {
		if number, ours := baseNumber(object.Name); ours && number <= head.Base.Number && !used[object.Name] {
			err = f.Store.Delete(ctx, object.Name)
		}
		if err != nil {
			return err
		}
	}
	for object, err := range f.Store.List(ctx, logFolder) {
		if number, ours := segmentNumber(object.Name); ours && number >= firstSegment {
			break
		} else if ours {
			err = f.Store.Delete(ctx, object.Name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
