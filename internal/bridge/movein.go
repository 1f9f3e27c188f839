package bridge

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

// settingsSpreadTime is twice what a new setting takes to reach the shards.
const settingsSpreadTime = 2 * time.Second

// moveIn loads the site into the cluster, once. Every step can be repeated, so a bridge
// that is killed midway starts again.
func (b *Bridge) moveIn(ctx context.Context) error {
	var movedIn bool
	var feed sql.NullString
	if err := b.DB.QueryRowContext(ctx, "SELECT moved_in, (SELECT feed FROM lanternhold_cursors) FROM lanternhold_state").Scan(&movedIn, &feed); err != nil {
		return err
	}
	if movedIn {
		return b.resume(ctx)
	}
	if err := b.checkCluster(ctx); err != nil {
		return err
	}
	if review, err := b.review(ctx); err != nil || len(review.Refusals) > 0 {
		return cmp.Or(err, review.refusal())
	}
	if _, err := b.reconcile.plan(ctx); err != nil {
		return err // a site that cannot be read has changed nothing
	}
	if err := b.adoptEnforcement(ctx); err != nil {
		return err
	}
	if !feed.Valid {
		// The cluster may be serving, and is not closed until all its totals can be read.
		if _, err := b.completeFeedPage(ctx, ""); err != nil {
			return err
		}
	}
	err := b.load(ctx, !feed.Valid)
	if err != nil && !passing(err) && !errors.Is(err, errUnsettled) {
		err = errors.Join(err, b.giveUpMove(ctx))
	}
	return err
}

// giveUpMove lets a cluster that was in use before serve again. A new one stays closed, since its peers are not loaded.
func (b *Bridge) giveUpMove(ctx context.Context) error {
	// Until skipEarlierCredit has listed the members that the cluster had, no bridge has added any.
	var inUse, untouched bool
	err := b.DB.QueryRowContext(ctx, "SELECT EXISTS (SELECT 1 FROM lanternhold_totals), feed IS NULL FROM lanternhold_cursors").Scan(&inUse, &untouched)
	if err == nil && untouched {
		var page struct {
			Members []Member `json:"members"`
		}
		err = b.Get(ctx, membersPath, &page)
		inUse = len(page.Members) > 0
	}
	if err != nil || !inUse {
		return errors.Join(err, errors.New("the cluster stays moving in until a bridge has loaded the site"))
	}
	return b.setMoving(ctx, false)
}

// setMoving starts or ends the move. During the first one every announce is told to try again.
func (b *Bridge) setMoving(ctx context.Context, moving bool) error {
	change := map[string]bool{"moving_in": moving, "transfer_feed": true}
	if moving {
		change["loading"] = true
	}
	return b.asHolder(ctx, func(ctx context.Context) error {
		err := b.Patch(ctx, SettingsPath, change)
		// skipEarlierCredit sees to a used cluster. Nodes that do not refuse one do not know this field either.
		if moving && client.StatusOf(err) == http.StatusConflict {
			change["earlier_totals_applied"] = true
			err = b.Patch(ctx, SettingsPath, change)
		}
		return err
	})
}

func (b *Bridge) load(ctx context.Context, firstTry bool) error {
	began := time.Now()
	if err := b.setMoving(ctx, true); err != nil {
		return err
	}
	sleep.For(ctx, settingsSpreadTime)
	if firstTry {
		if err := b.skipEarlierCredit(ctx); errors.Is(err, errUnsettled) {
			return errors.Join(err, b.setMoving(ctx, false))
		} else if err != nil {
			return err
		}
	}
	if err := b.site.LearnZone(ctx); err != nil {
		return err
	}
	plan, err := b.reconcile.run(ctx, false)
	if err != nil {
		return err
	}
	peers, err := b.loadCounters(ctx)
	if err != nil {
		return err
	}
	rules, err := b.Rules(ctx)
	if err != nil {
		return err
	}
	// The cluster stays closed until the move is noted, since a second load would undo what members have done meanwhile.
	err = b.transact(ctx, func(tx *Tx) {
		// The site's counts stand until that scan replaces them, since its jobs act on a torrent without seeders.
		tx.setMark(peerScans, 1)
		tx.setMark(firstScan, 1)
		tx.setMark(lineage, rules.Lineage)
		tx.Exec("UPDATE lanternhold_state SET moved_in = 1")
	})
	if err != nil {
		return err
	}
	b.Log.Info("the site has moved in", "members", len(plan.Members), "torrents", len(plan.Torrents), "peers", peers, "took", time.Since(began).Round(time.Second))
	return b.setMoving(ctx, false) // or catchUp does
}

var errUnsettled = errors.New("the cluster holds earlier upload that is pending or held, which the old tracker has paid and the bridge " +
	"would pay again; move into a new cluster")

// skipEarlierCredit takes what the cluster counted before the move for paid, since the old
// tracker paid it during a trial. After the example consumer of earlier releases, its
// table says what was paid.
func (b *Bridge) skipEarlierCredit(ctx context.Context) error {
	earlier, next, err := b.earlierTotals(ctx)
	if err == nil && len(earlier) > 0 && refuseUnsettled(earlier) == nil {
		err = b.restartTotalsByTorrent(ctx)
	}
	if err != nil {
		return err
	}
	return b.transact(ctx, func(tx *Tx) {
		noteTotals(tx, earlier)
		beginCourses(tx, earlier, b.API.Now().UnixMilli())
		noConsumer := tx.attempt(func(err error) bool { return errorNumber(err) == errNoSuchTable }, func(tx *Tx) {
			tx.Exec("UPDATE lanternhold_members m STRAIGHT_JOIN lanternhold_totals t FORCE INDEX (PRIMARY) USING (id) SET t.awarded = m.awarded, t.charged = m.charged")
		})
		if noConsumer != nil {
			tx.Fail(refuseUnsettled(earlier))
			tx.Exec("UPDATE lanternhold_totals SET awarded = ledger_awarded, charged = ledger_charged")
		}
		tx.Exec("UPDATE lanternhold_cursors SET feed = ?", next)
	})
}

// restartTotalsByTorrent takes a trial's bytes out of those totals, which the site is given whole after a gap in the feed.
func (b *Bridge) restartTotalsByTorrent(ctx context.Context) error {
	return b.asHolder(ctx, func(ctx context.Context) error {
		if err := b.Patch(ctx, SettingsPath, map[string]bool{"transfer_feed": false}); err != nil {
			return err
		}
		return b.Patch(ctx, SettingsPath, map[string]bool{"transfer_feed": true})
	})
}

// earlierTotals reads the feed to its end, and returns that cursor.
func (b *Bridge) earlierTotals(ctx context.Context) (_ []memberTotals, next string, err error) {
	latest := map[uint64]memberTotals{}
	page := feedPage{More: true}
	for page.More {
		if page, err = b.completeFeedPage(ctx, page.Next); err != nil {
			return nil, "", err
		}
		for _, m := range page.Members {
			latest[m.Member] = m
		}
	}
	return slices.Collect(maps.Values(latest)), page.Next, nil
}

func refuseUnsettled(earlier []memberTotals) error {
	if slices.ContainsFunc(earlier, func(m memberTotals) bool { return m.Pending > 0 || m.Held > 0 }) {
		return errUnsettled
	}
	return nil
}

func (b *Bridge) completeFeedPage(ctx context.Context, after string) (page feedPage, err error) {
	if err = b.Get(ctx, "/v1/feed"+afterCursor(after), &page); err == nil && page.Delayed {
		err = fmt.Errorf("%w: a shard is away or catching up", client.ErrUnavailable)
	}
	return page, err
}

// loadCounters imports opening balances and live peers, whose counters are their base.
func (b *Bridge) loadCounters(ctx context.Context) (peers int, _ error) {
	known, err := b.servedRows(ctx)
	if err != nil {
		return 0, err
	}
	const importsAtOnce = 3
	imports, importing := errgroup.WithContext(ctx)
	imports.SetLimit(importsAtOnce)
	var lines [][]byte
	flush := func() {
		batch := lines
		lines = nil
		imports.Go(func() error { return b.importLines(importing, batch) })
	}
	add := func(kind string, member uint64, row any) error {
		if known.members[member] {
			lines = append(lines, line(kind, row, ""))
		}
		if len(lines) == importLinesMax {
			flush()
		}
		return importing.Err()
	}
	var waiting []opening
	table, key := b.site.Totals()
	err = Each(ctx, b.DB, fmt.Sprintf("SELECT %s, GREATEST(uploaded, 0), GREATEST(downloaded, 0) FROM %s", key, table), func(rows *sql.Rows) error {
		var o opening
		if err := rows.Scan(&o.Member, &o.Uploaded, &o.Downloaded); err != nil {
			return err
		}
		if !known.members[o.Member] && o.Uploaded|o.Downloaded != 0 {
			waiting = append(waiting, o)
		}
		return add("balance", o.Member, o)
	})
	if err == nil && !b.watching {
		err = b.noteOpenings(ctx, waiting, false)
	}
	if err == nil {
		err = b.site.LivePeers(ctx, func(p *LivePeer) error {
			if !known.torrents[p.InfoHash] {
				return nil
			}
			if !p.IP.IsValid() { // hidden by the site; the tracker takes this for no endpoint
				p.IP, p.Port = netip.IPv4Unspecified(), 0
			}
			peers++
			return add("peer", p.Member, p)
		})
	}
	flush()
	return peers, errors.Join(imports.Wait(), err)
}

type served struct {
	members  map[uint64]bool
	torrents map[model.InfoHash]bool
}

// servedRows returns the members and torrents that the tracker serves.
func (b *Bridge) servedRows(ctx context.Context) (served, error) {
	known := served{map[uint64]bool{}, map[model.InfoHash]bool{}}
	members, err := list[Member](ctx, b, membersPath, "members")
	for _, m := range members {
		known.members[m.ID] = !m.Disabled
	}
	torrents, unlisted := list[Torrent](ctx, b, "/v1/torrents", "torrents")
	for _, t := range torrents {
		known.torrents[t.InfoHash] = t.Status == "" || t.Status == Approved
	}
	return known, errors.Join(err, unlisted)
}
