package bridge

import (
	"context"
	"database/sql"
	"errors"
	"net/url"
	"time"

	"github.com/lanternhold/lanternhold/internal/api/client"
)

// exportEvery is the pause once the site's tables have caught up.
const exportEvery = time.Second

type feedPage struct {
	Members   []memberTotals `json:"members"`
	Transfers []Transfer     `json:"transfers"`
	Next      string         `json:"next"`
	More      bool           `json:"more"`
	Gap       bool           `json:"gap"`
	Delayed   bool           `json:"delayed"`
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
	morePeers, peersErr := b.exportPeers(ctx)
	var rules Rules
	err := b.watched(func() (err error) { rules, err = b.Rules(ctx); return err })
	if err != nil {
		return false, errors.Join(peersErr, err)
	}
	var feed feedPage
	began := time.Now()
	err = b.exportPage(ctx, "feed", "/v1/feed", &feed, &feed.Next, func(tx *Tx) {
		if feed.Restored {
			noteRestore(tx)
			// The members that the backup has are sent again.
			tx.Exec("UPDATE lanternhold_totals SET held = 0, pending = 0 WHERE held > 0 OR pending > 0")
		}
		noteTotals(tx, feed.Members)
		b.pay(tx, verdictDelayMs(&rules))
		writeRows(b, tx, rowKind[Transfer]{"transfer", (*Transfer).refusedID, b.site.WriteTransfers}, attribute(tx, unrepeated(tx, b.site, feed.Transfers)))
	})
	if err == nil && !feed.More {
		b.feedReadAt.Store(&began)
	}
	if feed.Restored {
		b.restored.Store(true)
		b.ReconcileSoon()
	}
	if feed.Gap {
		b.Log.Warn("the bridge was away for over a week, so some figures by torrent are lost; members' totals are not")
	}
	return morePeers || feed.More && (!feed.Delayed || len(feed.Members)+len(feed.Transfers) > 0), errors.Join(peersErr, err)
}

// watched makes a request of the exporter's, and notes since when the cluster has answered none.
func (b *Bridge) watched(request func() error) error {
	b.unansweredSince.CompareAndSwap(nil, new(time.Now()))
	err := request()
	if !errors.Is(err, client.ErrUnavailable) {
		b.unansweredSince.Store(nil)
	}
	return err
}

// exportPage fetches the page after the cursor in a column of lanternhold_cursors, and writes it
// unless that cursor has moved meanwhile, as by a commit whose answer was lost.
func (b *Bridge) exportPage(ctx context.Context, column, path string, page any, next *string, write func(*Tx)) error {
	query := "SELECT COALESCE(" + column + ", '') FROM lanternhold_cursors"
	var after string
	if err := b.DB.QueryRowContext(ctx, query).Scan(&after); err != nil {
		return err
	}
	if err := b.watched(func() error { return b.Get(ctx, path+afterCursor(after), page) }); err != nil {
		return err
	}
	return b.transact(ctx, func(tx *Tx) {
		tx.awaitTables(b.site.Written())
		var stored string
		tx.each(query+" FOR UPDATE", func(rows *sql.Rows) error { return rows.Scan(&stored) })
		if tx.err == nil && stored == after {
			write(tx)
			tx.Exec("UPDATE lanternhold_cursors SET "+column+" = ?", *next)
		}
	})
}
