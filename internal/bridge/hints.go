package bridge

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

// A hint says only which row to read, so one that is lost, late or repeated costs time and nothing else. The row is
// copied like a call that has been committed: it outranks a pass that was under way, and no later one.
// Hints are for the holder of the lease, and for a bridge that watches.

const (
	// An uploader announces at once, and a ring can be done with a torrent within one pass. So the newest rows are read far more often than the rest.
	newestEvery = 500 * time.Millisecond
	newestRows  = 500
)

// copyRow sends a row that has just been read.
func (b *Bridge) copyRow(ctx context.Context, subject string, row fields, send func(context.Context) error) error {
	if b.watching {
		return send(ctx)
	}
	return b.asWriter(ctx, func(ctx context.Context) error {
		// A later pass lays a note only over a row that still reads as it was, which changes nothing here.
		if err := b.writeNotes(ctx, note{subject: subject, said: row, was: row, made: time.Now()}); err != nil {
			return err
		}
		return send(ctx)
	})
}

// RefreshMember copies a member's row. One that is gone or cannot announce is left to a pass, which it asks for.
func (b *Bridge) RefreshMember(ctx context.Context, id uint64) error {
	rows, err := b.site.Members(ctx, id)
	if err != nil {
		return err
	}
	var tracked trackedMember
	err = b.Get(ctx, MemberPath(id), &tracked)
	isKnown := err == nil
	switch {
	case ignoreUnknown(err) != nil || tracked.Erased:
		return err
	case len(rows) == 0 || !rows[0].hasPasskey():
		if isKnown && !tracked.Disabled {
			b.ReconcileSoon()
		}
		return nil
	case !isKnown && rows[0].Disabled, isKnown && tracked.agreesWith(&rows[0]):
		return nil
	}
	return b.copyRow(ctx, MemberPath(id), fieldsOf(rows[0]), func(ctx context.Context) error { return b.API.Import(ctx, rows[0].line()) })
}

// RefreshTorrent copies a torrent's row, if it has one.
func (b *Bridge) RefreshTorrent(ctx context.Context, id uint64) error {
	rows, err := b.site.Torrents(ctx, id)
	if err != nil || len(rows) == 0 {
		return err
	}
	return b.copyTorrent(ctx, rows[0])
}

// copyTorrent leaves to the passes a file that cannot be used, and the choice between two rows with one info hash.
func (b *Bridge) copyTorrent(ctx context.Context, t Torrent) error {
	var tracked trackedTorrent
	err := b.Get(ctx, TorrentPath(t.InfoHash), &tracked)
	if err == nil {
		tracked.Status = cmp.Or(tracked.Status, Approved)
	}
	if ignoreUnknown(err) != nil || !tracked.needsLine(&t) {
		return ignoreUnknown(err)
	}
	if outranked, err := b.isOutranked(ctx, &t, &tracked); outranked || err != nil {
		return err
	}
	row := fieldsOf(t.TorrentRules)
	maps.Copy(row, fieldsOf(presence{Deleted: false}))
	return b.copyRow(ctx, TorrentPath(t.InfoHash), row, func(ctx context.Context) error {
		err := b.importTorrent(ctx, t)
		if err == nil && !tracked.HasFile {
			_ = b.uploadFile(ctx, &t) // the next pass tries again, and logs what is wrong
		}
		return err
	})
}

// isOutranked reports whether the tracker serves another row with the same info hash. That may have been deleted without a hint.
func (b *Bridge) isOutranked(ctx context.Context, t *Torrent, tracked *trackedTorrent) (bool, error) {
	if tracked.SiteID == t.SiteID || tracked.SiteID == 0 || tracked.Status != Approved || tracked.Deleted {
		return false, nil
	}
	rows, err := b.site.Torrents(ctx, tracked.SiteID)
	return len(rows) > 0 && rows[0].InfoHash == t.InfoHash, err
}

// FollowNewest copies the newest torrents and the sitewide multipliers whenever they change, until ctx ends.
func (b *Bridge) FollowNewest(ctx context.Context) {
	var copied map[uint64]TorrentRules
	var prices *SitePrices
	for sleep.For(ctx, newestEvery) {
		if rows, err := b.site.NewestTorrents(ctx, newestRows); err == nil { // the passes log what is wrong
			copied = b.copyChanged(ctx, rows, copied)
		}
		if wants, err := b.site.Settings(ctx); err == nil && wants.SitePrices != nil && (prices == nil || *prices != *wants.SitePrices) {
			if !passing(b.copyPrices(ctx, wants.SitePrices)) {
				prices = wants.SitePrices
			}
		}
	}
}

// copyChanged returns the rows that need no further try.
func (b *Bridge) copyChanged(ctx context.Context, rows []Torrent, before map[uint64]TorrentRules) map[uint64]TorrentRules {
	var mu sync.Mutex
	copied, first := map[uint64]TorrentRules{}, map[model.InfoHash]bool{}
	rows = slices.DeleteFunc(rows, func(t Torrent) bool {
		repeats := first[t.InfoHash]
		if first[t.InfoHash] = true; before[t.SiteID] != t.TorrentRules {
			return repeats
		}
		copied[t.SiteID] = t.TorrentRules
		return true
	})
	_ = Together(rows, func(t Torrent) error { // a failure shows in copied
		if !passing(b.copyTorrent(ctx, t)) {
			mu.Lock()
			defer mu.Unlock()
			copied[t.SiteID] = t.TorrentRules
		}
		return nil
	})
	return copied
}

func (b *Bridge) copyPrices(ctx context.Context, prices *SitePrices) error {
	if has, err := b.Rules(ctx); err != nil || has.agreesWith(prices) {
		return err
	}
	return b.copyRow(ctx, SettingsPath, fieldsOf(prices), func(ctx context.Context) error { return b.Patch(ctx, SettingsPath, prices) })
}

// hintedDeletions holds the ids of the torrents that the site says it has deleted, until a pass has looked.
type hintedDeletions struct{ ids sync.Map }

func (h *hintedDeletions) list() map[uint64]bool {
	ids := map[uint64]bool{}
	for id := range h.ids.Range {
		ids[id.(uint64)] = true
	}
	return ids
}

// TorrentDeleted asks for a pass, which unregisters the torrent without approval if it has no row.
func (b *Bridge) TorrentDeleted(id uint64) {
	b.deletions.ids.Store(id, true)
	b.ReconcileSoon()
}

// deleteHinted takes the hints that came before the plan was read. It deletes as for a call, so that a restore brings none back.
func (r *reconciler) deleteHinted(ctx context.Context, plan *Plan, hinted map[uint64]bool) (err error) {
	deleted := func(hash model.InfoHash) bool {
		if !hinted[plan.lackedIDs[hash]] || err != nil {
			return false
		}
		err = r.DeleteTorrent(ctx, hash, "")
		return true
	}
	plan.Delete, plan.withheld = slices.DeleteFunc(plan.Delete, deleted), slices.DeleteFunc(plan.withheld, deleted)
	if err == nil {
		for id := range hinted {
			r.deletions.ids.Delete(id)
		}
	}
	return err
}
