package bridge

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"

	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/report"
	"github.com/lanternhold/lanternhold/internal/sleep"
	"github.com/lanternhold/lanternhold/internal/upkeep"
)

// A bridge that watches keeps a trial cluster current while the old tracker serves. It only reads the database, takes
// no calls and needs no lease. Nobody reads that cluster's replies, so a removal harms no member and needs no approval.
// That ends with a move. So a watcher stops once a bridge holds the lease, and its writes name a writer that the move supersedes.
// The site's totals at the start lie in the cluster, as opening balances, so a watcher may be restarted.

var errMovedIn = errors.New("this site has moved in, so there is no old tracker to watch; leave out --watch")

// largeRemovalPasses is for how many passes a large removal is not copied, since its table may be being loaded.
const largeRemovalPasses = 3

type watcher struct {
	*Bridge
	// spared counts those passes, by the kind of removal.
	spared     map[string]int
	loaded     bool
	accounts   Accounts
	comparison *report.Comparison
}

// Watch runs until ctx ends, or until it finds that the site cannot be loaded.
func (b *Bridge) Watch(ctx context.Context) error {
	b.watching = true
	w := &watcher{Bridge: b, spared: map[string]int{}}
	for {
		err := w.watch(ctx)
		if !passing(err) {
			return err
		}
		if b.Warn(ctx, "the database or the cluster is away; trying again", err); !sleep.For(ctx, min(retryAfter, b.ReconcileEvery)) {
			return nil
		}
	}
}

func (w *watcher) watch(ctx context.Context) error {
	if err := w.checkNotMoved(ctx); err != nil {
		return err
	}
	writer, err := w.writerID(ctx)
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(client.AsWriter(ctx, writer))
	var jobs sync.WaitGroup
	defer jobs.Wait()
	defer stop()
	if err := w.begin(ctx); err != nil {
		return err
	}
	w.Log.Info("the site is being watched")
	jobs.Go(func() { w.confirmAddresses(ctx) })
	jobs.Go(func() { w.FollowNewest(ctx) })
	for {
		err := w.checkNotMoved(ctx)
		if err == nil {
			err = w.copySite(ctx)
		}
		if errors.Is(err, errMovedIn) {
			return err
		} else if isSuperseded(err) {
			return errors.New("another program has begun to write to this cluster, so this bridge watches no longer")
		}
		w.Warn(ctx, "the tracker was not reconciled with the site; trying again", err)
		w.reconcile.offerAddressRound()
		w.Warn(ctx, "the totals were not compared with the site's; trying again", w.compare(ctx))
		if !sleep.For(ctx, w.ReconcileEvery) {
			return nil
		}
	}
}

// checkNotMoved also looks at the lease, since the move may be under way, or the account may not read the bridge's tables.
func (w *watcher) checkNotMoved(ctx context.Context) error {
	_, movedIn, err := w.state(ctx)
	if err != nil && !errors.Is(err, sql.ErrNoRows) && !slices.Contains([]uint16{errNoSuchTable, errTableDenied}, errorNumber(err)) {
		return err
	}
	var database string
	var leased bool
	if err = w.DB.QueryRowContext(ctx, "SELECT DATABASE()").Scan(&database); err == nil {
		err = w.DB.QueryRowContext(ctx, "SELECT IS_USED_LOCK(?) IS NOT NULL", leaseLock(database)).Scan(&leased)
	}
	if movedIn || leased {
		return errMovedIn
	}
	return err
}

// begin loads the site like a move, unless the cluster has counted bytes already. So both sides count on from the same counters.
func (w *watcher) begin(ctx context.Context) error {
	review, err := w.review(ctx)
	if err != nil {
		return err
	}
	w.Warn(ctx, "the move would be refused, and the totals may differ", review.refusal())
	if _, err := w.reconcile.plan(ctx); err != nil {
		return err // a site that cannot be read has changed nothing
	}
	err = w.Patch(ctx, SettingsPath, map[string]bool{"moving_in": true, "loading": true})
	if HasStatus(err, http.StatusConflict) {
		w.loaded = true
		w.Log.Info("the cluster has counted bytes, so its opening balances stay; the totals compare only if a watching bridge has loaded it")
		return nil
	}
	if err != nil {
		return err
	}
	sleep.For(ctx, settingsSpreadTime)
	w.reconcile.loading = true
	if err = w.copySite(ctx); err != nil {
		return err
	}
	if _, err = w.loadCounters(ctx); err == nil {
		err = w.Patch(ctx, SettingsPath, map[string]bool{"moving_in": false})
	}
	w.loaded, w.reconcile.loading = err == nil, false
	return err
}

func (w *watcher) copySite(ctx context.Context) error {
	plan, err := w.reconcile.plan(ctx)
	if err != nil {
		return err
	}
	for _, table := range plan.guarded() {
		if !table.isLarge() {
			delete(w.spared, table.kind)
		} else if w.spared[table.kind]++; w.spared[table.kind] <= largeRemovalPasses {
			w.Log.Warn("a large removal is not copied yet, since the table may be being loaded", "reason", table.request().What)
			table.spare()
		}
	}
	if err := w.addNewcomers(ctx, plan); err != nil {
		return err
	}
	return (&pass{&w.reconcile, 0, map[model.InfoHash]bool{}}).apply(ctx, plan)
}

// addNewcomers sends each new member in one request with its totals. If those came later, a restart could lose them.
func (w *watcher) addNewcomers(ctx context.Context, plan *Plan) error {
	newcomers := slices.DeleteFunc(slices.Clone(plan.Members), func(m Member) bool { return plan.taken[m.ID] })
	if !w.loaded || len(newcomers) == 0 {
		return nil
	}
	totals, err := w.siteTotals(ctx)
	for chunk := range slices.Chunk(newcomers, turnRowsMax) {
		var lines [][]byte
		for _, m := range chunk {
			total := totals[model.MemberID(m.ID)]
			lines = append(lines, append(m.line(), line("balance", opening{m.ID, uint64(total.Uploaded), uint64(total.Downloaded)}, "")...))
		}
		if err == nil {
			err = w.importLines(ctx, lines)
		}
	}
	return err
}

func (w *watcher) siteTotals(ctx context.Context) (map[model.MemberID]report.Amounts, error) {
	totals := map[model.MemberID]report.Amounts{}
	table, key := w.site.Totals()
	query := fmt.Sprintf("SELECT %s, GREATEST(%s, 0), GREATEST(%s, 0) FROM %s", key, Sum("uploaded", "0"), Sum("downloaded", "0"), table)
	return totals, Each(ctx, w.DB, query, func(rows *sql.Rows) error {
		var member model.MemberID
		var total report.Amounts
		err := rows.Scan(&member, &total.Uploaded, &total.Downloaded)
		totals[member] = total
		return err
	})
}

// compare gives the cluster the rise of the site's totals beside its own.
func (w *watcher) compare(ctx context.Context) error {
	totals, err := w.siteTotals(ctx)
	if err != nil {
		return err
	}
	maps.DeleteFunc(totals, func(member model.MemberID, _ report.Amounts) bool { return !w.reconcile.taken[uint64(member)] })
	if err := w.accounts.CatchUp(ctx, w.API); err != nil {
		return err
	}
	for member, total := range totals {
		account := w.accounts.byMember[member]
		totals[member] = report.Amounts{Uploaded: total.Uploaded - account.OpeningUploaded, Downloaded: total.Downloaded - account.OpeningDownloaded}
	}
	comparison := report.Compare(w.accounts.Unenforced(), totals)
	comparison.Follow(w.comparison, w.API.Now().UnixMilli())
	w.comparison = comparison
	return w.tell(ctx, upkeep.BridgeNote{Comparison: comparison})
}
