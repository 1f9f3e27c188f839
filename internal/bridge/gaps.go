package bridge

import (
	"context"
	"fmt"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// The feed keeps transfers for a week, and the ledger its totals by torrent for good. After a gap, the members that the feed
// names up to its end wait in lanternhold_behind. Their totals on each torrent are then read, and the site gets what it lacks.

const (
	// feedGap is the mark that says how far that has come.
	feedGap     = "feed_gap"
	behindTable = `CREATE TABLE IF NOT EXISTS lanternhold_behind (id BIGINT UNSIGNED PRIMARY KEY) ENGINE=InnoDB`
	// transfersKeptMs is the feed's. What a gap held is older.
	transfersKeptMs = 7 * model.DayMs
)

// The values of feedGap.
const (
	noGap = iota
	listingMembers
	readingTotals
)

// missedTotals is the totals by torrent of some members that are behind, as transfers without a rise.
type missedTotals struct {
	members   []uint64
	transfers []Transfer
}

// readMissed reads nothing until the feed has reached its end.
func (b *Bridge) readMissed(ctx context.Context) (c missedTotals, err error) {
	c.members, err = All(ctx, b.DB, "SELECT id FROM lanternhold_behind WHERE (SELECT value FROM lanternhold_marks WHERE name = ?) = ? LIMIT ?",
		func(id *uint64) []any { return []any{id} }, feedGap, readingTotals, requestsAtOnce)
	byMember := map[uint64]*[]Transfer{}
	for _, id := range c.members {
		byMember[id] = new([]Transfer)
	}
	if err == nil {
		err = Together(c.members, func(id uint64) error { return ignoreUnknown(b.readPairs(ctx, id, byMember[id])) })
	}
	for _, id := range c.members {
		c.transfers = append(c.transfers, *byMember[id]...)
	}
	return c, err
}

func (b *Bridge) readPairs(ctx context.Context, member uint64, pairs *[]Transfer) error {
	atMs := b.API.Now().UnixMilli() - transfersKeptMs
	for after := ""; ; {
		var page struct {
			Torrents []struct {
				InfoHash model.InfoHash `json:"info_hash"`
				SiteID   uint64         `json:"site_id"`
				PairTotals
			} `json:"torrents"`
		}
		if err := b.Get(ctx, fmt.Sprintf("%s/torrents%s", MemberPath(member), afterCursor(after)), &page); err != nil || len(page.Torrents) == 0 {
			return err
		}
		for _, row := range page.Torrents {
			*pairs = append(*pairs, Transfer{Member: member, SiteID: row.SiteID, InfoHash: row.InfoHash, AtMs: atMs, PairTotals: &row.PairTotals, onlyTotals: true})
			after = row.InfoHash.String()
		}
	}
}

// followGap adds the transfers of a missedTotals to a page. It reports whether more can be read.
func followGap(tx *Tx, feed *feedPage, c *missedTotals) (behind bool) {
	phase := tx.mark(feedGap, "")
	if feed.Gap {
		phase = listingMembers
	}
	if phase == noGap {
		return false
	}
	if phase == listingMembers {
		insert(tx, "REPLACE INTO lanternhold_behind", len(feed.Members), func(i int) []any { return []any{feed.Members[i].Member} })
	} else {
		for _, id := range c.members {
			tx.Exec("DELETE FROM lanternhold_behind WHERE id = ?", id)
		}
		feed.Transfers = append(feed.Transfers, c.transfers...)
	}
	for i := range feed.Transfers {
		feed.Transfers[i].afterGap = true
	}
	if !feed.More && !feed.Delayed {
		phase = readingTotals
	}
	if phase == readingTotals && !hasRows(tx, "SELECT 1 FROM lanternhold_behind") {
		phase = noGap
	}
	tx.setMark(feedGap, phase)
	return phase == readingTotals
}
