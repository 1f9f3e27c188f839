package bridge

import (
	"context"
	"database/sql"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A site may still have the tables of version 1. That bridge kept no log of what it wrote, and set each
// torrent's count of snatches from the peer changes, which are ahead of the feed.

// upgradedAt is the mark of when a site that had moved in left version 1.
const upgradedAt = "upgraded_at"

// UpgradedAtMs returns that mark, or zero. A transfer's seeding time is cut to the time since then, since version 1 wrote it from the peers' rows.
func (tx *Tx) UpgradedAtMs() int64 { return tx.mark(upgradedAt, "") }

// snatchesCappedMs is how long after that upgrade the site's counts may still be ahead of the feed, with room for two clocks.
const snatchesCappedMs = int64(10 * time.Minute / time.Millisecond)

// capSnatches keeps the snatches around that upgrade from raising a torrent's count above the tracker's.
// After a restore the tracker's count is too low for that.
func (b *Bridge) capSnatches(ctx context.Context, feed *feedPage) error {
	if feed.Restored || !slices.ContainsFunc(feed.Transfers, func(t Transfer) bool { return t.Snatched }) {
		return nil
	}
	var upgradedMs, restored int64
	if err := b.unfenced(ctx, func(tx *Tx) { upgradedMs, restored = tx.UpgradedAtMs(), tx.mark(restores, "") }); err != nil || restored > 0 {
		return err
	}
	counts := map[model.InfoHash]*Torrent{}
	for i := range feed.Transfers {
		t := &feed.Transfers[i]
		if !t.Snatched || upgradedMs == 0 || t.AtMs > upgradedMs+snatchesCappedMs {
			continue
		}
		if counts[t.InfoHash] == nil {
			counts[t.InfoHash] = new(Torrent)
			if err := ignoreUnknown(b.Get(ctx, TorrentPath(t.InfoHash), counts[t.InfoHash])); err != nil {
				return err
			}
		}
		t.SnatchesMax = counts[t.InfoHash].Snatches
	}
	return nil
}

// dropUnloggedRepeat follows cut, for a transfer from before that upgrade which a restored cluster has sent.
// Without a log only bytes are netted, so the rest is a repeat as long as they are.
// A snatch without bytes may also be the first news, which only the site's tables can tell.
func (b *books) dropUnloggedRepeat(tx *Tx, site Site, t *Transfer, hadBytes bool) {
	if hadBytes {
		b.repeating = t.Amounts == Amounts{}
	}
	if b.repeating || !hadBytes && b.advances[anyTorrent].position() > 0 {
		t.Snatched, t.JudgedHeld = t.Snatched && !hadBytes && !hasRows(tx, site.Snatched(t.Member, t.SiteID)), 0
	}
}

func hasRows(tx *Tx, query string) (found bool) {
	tx.each("SELECT EXISTS ("+query+")", func(rows *sql.Rows) error { return rows.Scan(&found) })
	return found
}
