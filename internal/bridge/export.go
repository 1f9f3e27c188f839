package bridge

import (
	"context"
	"database/sql"
	"errors"
	"net/url"
	"time"

	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/sleep"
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

// keepExporting is the exporter.
func (b *Bridge) keepExporting(ctx context.Context) {
	for ctx.Err() == nil {
		more, err := b.export(ctx)
		b.Warn(ctx, "the site's tables could not be written; trying again", err)
		if err == nil {
			b.failingSince.Store(nil)
		} else {
			b.failingSince.CompareAndSwap(nil, new(time.Now()))
		}
		if !more || err != nil {
			sleep.For(ctx, exportEvery)
		}
	}
}

// export writes one page of peers and one of the feed. The peers go first, so that a
// snatch finds its peer's address.
func (b *Bridge) export(ctx context.Context) (more bool, _ error) {
	morePeers, peersErr := b.exportPeers(ctx)
	moreFeed, err := b.exportFeed(ctx)
	return morePeers || moreFeed, errors.Join(peersErr, err)
}

func (b *Bridge) exportFeed(ctx context.Context) (more bool, _ error) {
	began := time.Now()
	var feed feedPage
	var rules Rules
	var missed missedTotals
	var behind bool
	err := b.exportPage(ctx, "feed", &feed.Next, func(after string) (err error) {
		if rules, err = b.Rules(ctx); err == nil {
			err = b.Get(ctx, "/v1/feed"+afterCursor(after), &feed)
		}
		if isOtherCluster(err) {
			err = b.endTerm()
		}
		if err == nil {
			err = b.capSnatches(ctx, &feed)
		}
		if err == nil && !feed.More && !feed.Delayed {
			missed, err = b.readMissed(ctx)
		}
		return err
	}, func(tx *Tx) {
		if feed.Restored {
			noteRestore(tx)
			b.putOffSnatches(tx, &rules)
		}
		tx.setMark(lineage, rules.Lineage)
		noteMultipliers(tx, &rules, began.UnixMilli())
		noteTotals(tx, feed.Members)
		noteSeeding(tx, feed.Members)
		if len(feed.Members) > 0 {
			requireApproval(tx, findOlderThanLog(tx))
		}
		if !feed.More && !feed.Delayed {
			resetUnconfirmed(tx)
		}
		behind = followGap(tx, &feed, &missed)
		b.writeCredit(tx, verdictDelayMs(&rules), attribute(tx, unrepeated(tx, b.site, feed.Transfers)))
	})
	if refusal, refused := errors.AsType[*unreconciledError](err); refused {
		return false, b.refuseRestore(ctx, refusal)
	}
	if b.feedDelayed.Store(err != nil || feed.Delayed); err == nil && !feed.More && !behind {
		b.feedReadAt.Store(&began)
	}
	if feed.Restored {
		b.restored.Store(true)
		b.ReconcileSoon()
	}
	if feed.Gap {
		b.Log.Warn("the bridge was away for over a week, so it reads the members' totals by torrent again")
	}
	return behind && !feed.Delayed || feed.More && (!feed.Delayed || len(feed.Members)+len(feed.Transfers) > 0), err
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
func (b *Bridge) exportPage(ctx context.Context, column string, next *string, fetch func(after string) error, write func(*Tx)) error {
	query := "SELECT COALESCE(" + column + ", '') FROM lanternhold_cursors"
	var after string
	if err := b.DB.QueryRowContext(ctx, query).Scan(&after); err != nil {
		return err
	}
	if err := b.watched(func() error { return fetch(after) }); err != nil {
		return err
	}
	return b.transact(ctx, func(tx *Tx) {
		tx.awaitTables(b.site.Written())
		b.requireTransactions(tx)
		var stored string
		tx.each(query+" FOR UPDATE", func(rows *sql.Rows) error { return rows.Scan(&stored) })
		if !tx.Failed() && stored == after {
			write(tx)
			tx.Exec("UPDATE lanternhold_cursors SET "+column+" = ?", *next)
		}
	})
}
