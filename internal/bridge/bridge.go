package bridge

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-sql-driver/mysql"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// DefaultReconcileEvery is how often the reconciler reads the site's tables.
const DefaultReconcileEvery = time.Minute

// retryAfter is the pause after a pass that was cut short.
const retryAfter = 10 * time.Second

// Bridge joins one site to one cluster.
type Bridge struct {
	API *client.Client
	DB  *sql.DB
	Log *slog.Logger
	// Torrents is the folder of the site's torrent files.
	Torrents       string
	ReconcileEvery time.Duration
	// Enforcement is the stage with which the site moves in.
	Enforcement model.Enforcement
	// Announces estimates how many peers change a second.
	Announces Rates

	site          Site
	caller        Caller
	deletions     hintedDeletions
	reconcile     reconciler
	wake          chan struct{}
	addressRounds chan addressRound
	backlog       backlog
	unwritten     unwrittenNotes
	warned        sync.Map
	wrongKeys     wrongKeys
	editing       sync.Mutex
	writer        writer
	subjects      *subjectQueues
	// refusalLoggedAt is the exporter's.
	refusalLoggedAt time.Time
	started         time.Time
	// aheadMs is how far this machine's clock is ahead of the earlier holder's.
	aheadMs atomic.Int64
	// serving is closed once the site has moved in.
	serving  chan struct{}
	starting sync.Once
	// lease is nil on a standby.
	lease atomic.Pointer[lease]
	// turn keeps the writing of notes out of the reconciler's turns.
	turn *semaphore.Weighted
	// unansweredSince is when the exporter's first request began that the cluster has not answered.
	unansweredSince atomic.Pointer[time.Time]
	// failingSince is when the exporter first failed since it last succeeded.
	failingSince atomic.Pointer[time.Time]
	// restored is set when the feed says that the cluster was restored from a backup, and so may lack what it was sent.
	restored atomic.Bool
	// feedReadAt is when the last round of the exporter began that wrote the feed to its end.
	feedReadAt atomic.Pointer[time.Time]
	// workingSince is when work began, or nil on a standby.
	workingSince atomic.Pointer[time.Time]
	tallies      tallies
	uncalled     uncalled
	// told is the reconciler's, and is set while the cluster shows a warning of this bridge's.
	told bool
	// watching is set if the old tracker still serves, and this bridge only reads the database.
	watching bool
	// closedAt is when this holder closed the cluster, because the site is leaving.
	closedAt atomic.Pointer[time.Time]
	// troubled is set while the site's own job fails.
	troubled atomic.Bool
	// feedDelayed is set while the feed's last page lacked some shard's part.
	feedDelayed atomic.Bool
}

// Open prepares a bridge to the site's database. newSite may keep the bridge.
func Open(api *client.Client, dsn, torrents string, log *slog.Logger, newSite func(*Bridge) Site) (*Bridge, error) {
	db, err := openDatabase(dsn)
	if err != nil {
		return nil, err
	}
	b := &Bridge{API: api, DB: db, Log: log, Torrents: torrents, ReconcileEvery: DefaultReconcileEvery, wake: make(chan struct{}, 1)}
	b.started, b.serving, b.turn = time.Now(), make(chan struct{}), semaphore.NewWeighted(wholeTurn)
	b.writer.setting, b.subjects = semaphore.NewWeighted(1), newSubjectQueues()
	b.addressRounds = make(chan addressRound, 1)
	b.site, b.Announces.Since = newSite(b), b.started
	if b.caller, _ = b.site.(Caller); b.caller == nil {
		b.caller = silentSite{}
	}
	b.reconcile = reconciler{Bridge: b}
	return b, nil
}

// Run moves the site in if that is still to do, and then serves until ctx ends. Calls
// that arrive meanwhile wait in the listener's queue. A site that makes none needs no listener.
func (b *Bridge) Run(ctx context.Context, listener net.Listener) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return b.contend(ctx) })
	if listener != nil {
		defer listener.Close()
		group.Go(func() error {
			select {
			case <-b.serving:
				return b.serveCalls(ctx, listener)
			case <-ctx.Done():
				return nil
			}
		})
	}
	err := group.Wait()
	if errors.Is(err, errLeft) && b.isServing() {
		b.Log.Info("the site has left")
		return nil
	}
	return err
}

// work is what the holder of the lease does until ctx ends.
func (b *Bridge) work(ctx context.Context) {
	b.workingSince.Store(new(time.Now()))
	defer b.workingSince.Store(nil)
	var jobs sync.WaitGroup
	defer jobs.Wait()
	jobs.Go(func() { b.serveStandbys(ctx) })
	jobs.Go(func() { b.confirmAddresses(ctx) })
	jobs.Go(func() { b.keepExporting(ctx) })
	jobs.Go(func() { b.site.Work(ctx) })
	jobs.Go(func() { b.wakeToLeave(ctx) })
	for ctx.Err() == nil {
		pause := b.ReconcileEvery
		phase, err := leavingPhase(ctx, b.DB)
		if phase != Staying {
			b.leave(ctx)
			return
		}
		if err == nil {
			err = b.catchUp(ctx)
		}
		if passing(err) {
			pause = min(pause, retryAfter)
			b.Warn(ctx, "the tracker was not reconciled with the site; trying again", err)
		} else {
			b.Warn(ctx, "the tracker could not be reconciled with the site", err)
		}
		b.Warn(ctx, "the members who are owed credit could not be looked for", b.findUnpaid(ctx))
		select {
		case <-ctx.Done():
		case <-b.wake:
		case <-time.After(pause):
		}
	}
}

// catchUp reconciles. A cluster that was restored is moving in,
// and the move ends with the first whole pass that began during it.
func (b *Bridge) catchUp(ctx context.Context) error {
	rules, err := b.Rules(ctx)
	if err != nil {
		return err
	}
	// Below feature level 5 nothing tells a restore's move from another.
	movingIn := rules.MovingIn && (rules.AfterRestore || rules.RestoredToMs == 0)
	if b.restored.Swap(false) || movingIn && !b.reconcile.movingIn {
		b.reconcile.lostAddresses = true
	}
	b.reconcile.movingIn = movingIn
	b.reconcile.withoutSnatches = rules.AfterRestore && !rules.Loading
	if !rules.TransferFeed {
		if err := b.Patch(ctx, SettingsPath, map[string]bool{"transfer_feed": true}); err != nil {
			return err
		}
	}
	if err := b.repeatMultipliers(ctx, &rules); err != nil {
		return err
	}
	dueMs, err := b.dueSnatches(ctx)
	if err != nil {
		return err
	}
	b.reconcile.raisesSnatches = dueMs != 0 && !rules.MovingIn
	plan, err := b.reconcile.run(ctx, true)
	if err == nil && b.reconcile.raisesSnatches {
		err = b.noteSnatchesRaised(ctx, dueMs)
	}
	if err == nil && !rules.MovingIn {
		b.showWarnings(ctx, slices.Concat(b.noteUncalled(plan.newPasskeys+plan.newTorrents), b.refusalsSinceTheMove(ctx)))
	}
	b.reconcile.offerAddressRound()
	if err != nil || !rules.MovingIn || b.restored.Load() {
		return err
	}
	b.reconcile.movingIn = false
	return b.setMoving(ctx, false)
}

// passing reports whether an error says that the database or the cluster is away for now.
func passing(err error) bool {
	_, network := errors.AsType[net.Error](err)
	return network || slices.ContainsFunc(passingErrors, func(e error) bool { return errors.Is(err, e) }) || slices.Contains(passingNumbers, errorNumber(err))
}

var (
	passingErrors = []error{
		client.ErrUnavailable, mysql.ErrInvalidConn, driver.ErrBadConn, context.Canceled, context.DeadlineExceeded, sql.ErrTxDone,
		errDeposed, errCutOff, errNoProgress, errSuperseded, errDiscontinued,
	}
	passingNumbers = []uint16{errTooManyConnections, errShuttingDown, errLockWaitTimeout, errDeadlock, errInterrupted, errConnectionKilled, errIdleTooLong}
)

// ReconcileSoon has the reconciler run without waiting for its turn.
func (b *Bridge) ReconcileSoon() {
	select {
	case b.wake <- struct{}{}:
	default:
	}
}

// Warn logs an error, unless that is nil or ctx has ended.
func (b *Bridge) Warn(ctx context.Context, message string, err error) {
	if err != nil && ctx.Err() == nil {
		b.tallies.warnings.Add(1)
		b.Log.Warn(message, "error", err)
	}
}

// WarnOnce logs a message unless this process has done so for the subject.
func (b *Bridge) WarnOnce(subject, message string, attributes ...any) {
	if _, warned := b.warned.LoadOrStore([2]string{subject, message}, true); !warned {
		b.Log.Warn(message, attributes...)
	}
}
