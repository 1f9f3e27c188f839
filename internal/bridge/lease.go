package bridge

import (
	"context"
	"crypto/md5" //nolint:gosec // it only shortens a name
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternhold/lanternhold/internal/sleep"
)

// One bridge at a time holds the lease. Only it moves the site in, reconciles and exports.
//
// The lease is a named lock of the database, which ends with its connection: at once if the
// process dies, and after silenceMax if it falls silent. Its holder may not know that yet. So
// each holder raises the mark leaseTerm, and a transaction commits only while that mark is
// its bridge's. No clock decides who holds the lease.

const (
	leaseTerm = "lease_term"
	// contendEvery is how often a standby asks for the lease.
	contendEvery = 250 * time.Millisecond
	renewEvery   = time.Second
	// leaseMax is how long the holder goes on without the database's answer. It ends before the lock does.
	leaseMax = silenceMax - 3*time.Second
	// failingMax is how long the holder goes on after a failed export without a good one. It outlasts an election, and several waits for a lock.
	failingMax = 45 * time.Second
)

var (
	errDeposed    = errors.New("this bridge does not hold the lease")
	errCutOff     = errors.New("the cluster does not answer this bridge, so another may try")
	errNoProgress = errors.New("this bridge cannot write the site's tables, so another may try")
)

// lease is one term of this bridge's.
type lease struct {
	term int64
	end  context.CancelCauseFunc
	// issuedID is the mark of that name as this term has last committed it.
	issuedID atomic.Int64
}

// leaseLock returns the lock's name. A bridge of release 2b0a0042 holds the same one while it moves a site in.
func leaseLock(database string) string {
	return fmt.Sprintf("lanternhold %x", md5.Sum([]byte(database))) //nolint:gosec // as above
}

// contend holds the lease whenever it can, until ctx ends or the site cannot be moved in.
func (b *Bridge) contend(ctx context.Context) error {
	for standingBy := false; ; {
		locked, err := b.withLock(ctx, b.lead)
		if err == nil && !locked {
			if !standingBy {
				b.Log.Info("another bridge holds the lease, so this one stands by")
			}
			err = b.standBy(ctx)
		}
		standingBy = !locked
		if _, halts := errors.AsType[haltError](err); halts || errors.Is(err, errLeft) {
			return err
		}
		if err != nil && !passing(err) && !b.isServing() {
			return fmt.Errorf("moving in: %w", err)
		}
		pause := contendEvery
		if err != nil {
			b.Warn(ctx, "the database or the cluster is away; trying again", err)
			pause = exportEvery // which lets a standby go first
		}
		if !sleep.For(ctx, pause) {
			return nil
		}
	}
}

// withLock runs work if the lock is free. The context of work ends if the lock may be lost.
func (b *Bridge) withLock(ctx context.Context, work func(context.Context) error) (locked bool, _ error) {
	asking, cancel := context.WithTimeout(ctx, leaseMax)
	defer cancel()
	conn, err := b.DB.Conn(asking)
	if err != nil {
		return false, err
	}
	defer conn.Close()
	var database string
	if err := conn.QueryRowContext(asking, "SELECT DATABASE()").Scan(&database); err != nil {
		return false, err
	}
	lock := leaseLock(database)
	if err := conn.QueryRowContext(asking, "SELECT GET_LOCK(?, 0) <=> 1", lock).Scan(&locked); err != nil || !locked {
		return false, err
	}
	// Ending the connection frees the lock, and needs no answer from the database.
	defer func() { _ = conn.Raw(func(any) error { return driver.ErrBadConn }) }()
	group, held := errgroup.WithContext(ctx)
	group.Go(func() error { return b.renew(held, conn, lock) })
	group.Go(func() error { return work(held) })
	return true, group.Wait()
}

// renew keeps the lock's connection alive. It fails once the lock is in doubt, or is better left to another bridge.
func (b *Bridge) renew(ctx context.Context, conn *sql.Conn, lock string) error {
	for heldAt := time.Now(); sleep.For(ctx, renewEvery); {
		asking, cancel := context.WithDeadline(context.WithoutCancel(ctx), heldAt.Add(leaseMax))
		heldAt = time.Now()
		var held bool
		err := conn.QueryRowContext(asking, "SELECT IS_USED_LOCK(?) <=> CONNECTION_ID()", lock).Scan(&held)
		if cancel(); err != nil || !held {
			return errors.Join(errDeposed, err)
		}
		if since := b.unansweredSince.Load(); since != nil && time.Since(*since) > silenceMax {
			return errCutOff
		}
		if since := b.failingSince.Load(); since != nil && time.Since(*since) > failingMax {
			return errNoProgress
		}
	}
	return nil
}

// lead is one term. It needs the lock, and ends only with an error.
func (b *Bridge) lead(ctx context.Context) error {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	defer b.lease.Store(nil)
	defer b.unansweredSince.Store(nil)
	defer b.failingSince.Store(nil)
	defer b.uncalled.rows.Store(0)
	version, err := b.makeTables(ctx)
	if phase, _ := leavingPhase(ctx, b.DB); phase == Left { // work looks again after an error
		return errLeft
	}
	if err == nil {
		err = b.beginTerm(ctx, end)
	}
	if err == nil {
		err = b.upgradeTables(ctx, version)
	}
	if err == nil {
		err = b.moveIn(ctx)
	}
	if err != nil {
		return err
	}
	b.startServing()
	b.work(ctx)
	return context.Cause(ctx)
}

// beginTerm shuts every earlier holder out, and takes over what it left.
func (b *Bridge) beginTerm(ctx context.Context, end context.CancelCauseFunc) error {
	if err := b.followClock(ctx); err != nil {
		return err
	}
	var term int64
	err := b.unfenced(ctx, func(tx *Tx) {
		term = tx.mark(leaseTerm, "FOR UPDATE") + 1
		tx.setMark(leaseTerm, term)
		b.noteClock(tx)
		// The earlier holder's clock may have been ahead of this one.
		tx.Exec("UPDATE lanternhold_notes SET at = ? WHERE at > ?", tx.nowMs, tx.nowMs)
		tx.Exec("UPDATE lanternhold_refused SET retry_at = ? WHERE retry_at > ?", tx.nowMs, tx.nowMs)
		tx.Exec("UPDATE lanternhold_totals SET settle_at = 0 WHERE settle_at > ?", tx.nowMs)
		tx.Exec("DELETE FROM lanternhold_calls") // a standby that still waits sends its call again
	})
	if err != nil {
		return err
	}
	b.writer.id.Store(0)
	b.lease.Store(&lease{term: term, end: end})
	b.Log.Info("this bridge holds the lease", "term", term)
	return nil
}

// transact commits what write does, unless any of it failed or the lease has passed on.
func (b *Bridge) transact(ctx context.Context, write func(*Tx)) error {
	held := b.lease.Load()
	if held == nil {
		return errDeposed
	}
	issued := held.issuedID.Load()
	return b.unfenced(ctx, func(tx *Tx) {
		write(tx)
		if tx.mark(issuedID, "") < issued && !tx.Failed() {
			tx.Fail(errDiscontinued)
			held.end(errDiscontinued)
		}
		// The next holder cannot raise the mark between this reading and the commit.
		if term := tx.mark(leaseTerm, "LOCK IN SHARE MODE"); !tx.Failed() && term != held.term {
			tx.Fail(errDeposed)
			held.end(errDeposed)
		}
	})
}

// standBy is a standby's work between two tries for the lease.
func (b *Bridge) standBy(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, leaseMax)
	defer cancel()
	if b.isServing() {
		return b.forwardNotes(ctx)
	}
	version, movedIn, err := b.state(ctx)
	if errors.Is(err, sql.ErrNoRows) || errorNumber(err) == errNoSuchTable {
		return nil // the holder is making the tables
	}
	if err == nil && movedIn && version == schemaVersion {
		b.startServing()
	}
	return err
}

func (b *Bridge) isServing() bool {
	select {
	case <-b.serving:
		return true
	default:
		return false
	}
}

func (b *Bridge) startServing() { b.starting.Do(func() { close(b.serving) }) }
