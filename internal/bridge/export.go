package bridge

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"net/url"
	"slices"
	"time"
)

// exportEvery is the pause once the site's tables have caught up.
const exportEvery = time.Second

type peerPage struct {
	Peers    []PeerChange  `json:"peers"`
	Torrents []SwarmChange `json:"torrents"`
	Next     string        `json:"next"`
	More     bool          `json:"more"`
}

type feedPage struct {
	Members   []memberTotals `json:"members"`
	Transfers []Transfer     `json:"transfers"`
	Next      string         `json:"next"`
	More      bool           `json:"more"`
	Gap       bool           `json:"gap"`
	Restored  bool           `json:"restored"`
}

func afterCursor(cursor string) string {
	if cursor == "" {
		return ""
	}
	return "?after=" + url.QueryEscape(cursor)
}

// export writes one page of peers and one of the feed. The peers go first, so that a
// snatch finds its peer's address.
func (b *Bridge) export(ctx context.Context) (more bool, _ error) {
	var peers peerPage
	peersErr := b.exportPage(ctx, "peers", "/v1/peer-changes", &peers, &peers.Next, func(tx *Tx) {
		// An imported peer's row is the old tracker's, and stays as it is until the peer ends.
		changed := slices.DeleteFunc(peers.Peers, func(p PeerChange) bool { return p.SiteID == 0 || p.Announces == 0 && p.Active })
		slices.SortStableFunc(changed, func(a, b PeerChange) int { return cmp.Compare(a.LastAtMs, b.LastAtMs) })
		if len(changed) > 0 {
			b.Announces.add(len(changed))
		}
		if len(changed)+len(peers.Torrents) > 0 {
			b.site.WritePeers(tx, changed, latestCounts(peers.Torrents))
		}
	})
	rules, err := b.Rules(ctx)
	if err != nil {
		return false, errors.Join(peersErr, err)
	}
	var feed feedPage
	err = b.exportPage(ctx, "feed", "/v1/feed", &feed, &feed.Next, func(tx *Tx) {
		noteTotals(tx, feed.Members)
		b.pay(tx, verdictDelayMs(&rules))
		if transfers := attribute(tx, unrepeated(tx, feed.Transfers)); len(transfers) > 0 {
			b.site.WriteTransfers(tx, transfers)
		}
	})
	if feed.Restored {
		b.restored.Store(true)
		b.ReconcileSoon()
	}
	if feed.Gap {
		b.Log.Warn("the bridge was away for over a week, so some figures by torrent are lost; members' totals are not")
	}
	return peers.More || feed.More, errors.Join(peersErr, err)
}

// exportPage fetches the page after the cursor in a column of the state, and writes it
// unless another bridge has moved that cursor meanwhile.
func (b *Bridge) exportPage(ctx context.Context, column, path string, page any, next *string, write func(*Tx)) error {
	query := "SELECT COALESCE(" + column + ", '') FROM lanternhold_state WHERE id = 1"
	var after string
	if err := b.DB.QueryRowContext(ctx, query).Scan(&after); err != nil {
		return err
	}
	if err := b.Get(ctx, path+afterCursor(after), page); err != nil {
		return err
	}
	return b.transact(ctx, func(tx *Tx) {
		var stored string
		tx.each(query+" FOR UPDATE", func(rows *sql.Rows) error { return rows.Scan(&stored) })
		if tx.err == nil && stored == after {
			write(tx)
			tx.Exec("UPDATE lanternhold_state SET "+column+" = ?", *next)
		}
	})
}

// latestCounts keeps the last row of each torrent of the site.
func latestCounts(swarms []SwarmChange) []SwarmChange {
	slices.Reverse(swarms)
	slices.SortStableFunc(swarms, func(a, b SwarmChange) int { return cmp.Compare(a.SiteID, b.SiteID) })
	return slices.CompactFunc(swarms, func(a, b SwarmChange) bool { return a.SiteID == b.SiteID })
}

// StageCounts fills the table lanternhold_counts.
func StageCounts(tx *Tx, swarms []SwarmChange) {
	Stage(tx, "lanternhold_counts", "torrent BIGINT UNSIGNED PRIMARY KEY, seeders INT, leechers INT, snatches BIGINT", swarms,
		func(s *SwarmChange) []any { return []any{s.SiteID, s.Seeders, s.Leechers, s.Snatches} })
}
