package continuous

import (
	"context"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster"
)

// tidyAgainMax is how long a failed deletion, or a damaged manifest, waits for another look.
const tidyAgainMax = 10 * time.Minute

// failuresPerDeletion is how often a segment is refused before an expired base is deleted to make room.
const failuresPerDeletion = 5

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
		k.firstSegment, err = bases[0].FirstSegment, f.deleteUnused(ctx, head, f.upkeep.catalog, bases[0])
	}
	for _, base := range bases {
		if base.Previous == nil || base.Number == head.FirstBase {
			continue
		}
		expiryMs := f.expiryBefore(base)
		if k.untilMs = min(k.untilMs, expiryMs); expiryMs <= head.MomentMs {
			k.firstBase = base.Number
		}
	}
	return k, err
}

// expiryBefore returns when the bases before this one expire.
func (f *Follower) expiryBefore(base *Base) (ms int64) {
	if base.Previous.End != nil {
		return base.Previous.End.MomentMs + f.Retention.Milliseconds()
	}
	return base.FromMs + f.Retention.Milliseconds()
}

// makeRoom deletes the oldest base, if it has expired. A full store cannot first take a head that leaves it out,
// so its manifest stays, and the stored head still leads to every other base.
func (f *Follower) makeRoom(ctx context.Context) error {
	head, err := readHead(ctx, f.Store)
	if err != nil || head.SHA256 != f.head.SHA256 {
		return nil //nolint:nilerr // the store is down, or another follower's
	}
	now, err := f.Source.Logs(ctx, &cluster.LogRequest{StoredMs: head.storedMs()})
	if err != nil || now.Epoch != head.Epoch {
		return err
	}
	manifests, kept := catalog{}, &f.upkeep.kept
	bases, err := manifests.read(ctx, f.Store, head)
	bases = slices.DeleteFunc(bases, func(b *Base) bool { return b.Number < kept.firstBase })
	if err != nil || len(bases) < 2 || f.expiryBefore(bases[1]) > now.AskedAtMs {
		return err
	}
	if err = f.deleteUnused(ctx, head, manifests, bases[1]); err == nil {
		kept.firstBase, kept.untilMs = bases[1].Number, 0
	}
	return err
}

// deleteUnused keeps the manifests, and what the bases from the first on need.
// It touches no number above the head's, which may be that of a follower that has taken over.
func (f *Follower) deleteUnused(ctx context.Context, head *Head, manifests catalog, first *Base) error {
	used := map[string]bool{}
	for manifest, base := range manifests {
		used[manifest.Name] = true
		for _, ref := range base.refs() {
			used[ref.Name] = used[ref.Name] || base.Number >= first.Number
		}
	}
	unused, err := listOldHeads(ctx, f.Store, head)
	if err != nil {
		return err
	}
	for object, err := range f.Store.List(ctx, basesFolder) {
		if err != nil {
			return err
		}
		if number, ours := baseNumber(object.Name); ours && number <= head.Base.Number && !used[object.Name] {
			unused = append(unused, object.Name)
		}
	}
	for object, err := range f.Store.List(ctx, logFolder) {
		if err != nil {
			return err
		}
		if number, ours := segmentNumber(object.Name); ours && number >= first.FirstSegment {
			break
		} else if ours {
			unused = append(unused, object.Name)
		}
	}
	return f.deleteListed(ctx, head, unused)
}
