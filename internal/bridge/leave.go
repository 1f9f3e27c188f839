package bridge

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/lanternhold/lanternhold/internal/sleep"
	"github.com/lanternhold/lanternhold/internal/upkeep"
)

// A site leaves in two parts, so that members need not wait for the last verdicts. First the holder of the lease closes
// the cluster and writes every peer's last counters, from which the old tracker can count on. Then it writes nothing but
// credit, which only adds, until none is pending. The mark leavingMark says how far that has come, so any bridge carries on.
//
// The downloaders of the last uploads announce to the old tracker, so their verdicts hold them. Once those are all in, the
// operator's command releases what only awaits such reports. The bridge's token may not, so the two meet at the mark lastRelease.

const leavingMark, lastRelease = "leaving", "last_release"

// The values of lastRelease after zero.
const releaseDue, releaseMade = 1, 2

// Phase is how far a site has come in leaving.
type Phase int64

// The phases, in their order.
const (
	Staying Phase = iota
	Closing
	HandedBack
	Left
)

const (
	leavingPollEvery = time.Second
	// closingTime is how long after the cluster is closed an announce may yet count: a node's lease on the directory, and the 10 s of a request.
	closingTime = 15 * time.Second
)

var errLeft = errors.New("this site has left its cluster; to move in again, drop the tables lanternhold_* and use a new cluster")

func leavingPhase(ctx context.Context, db *sql.DB) (phase Phase, err error) {
	err = db.QueryRowContext(ctx, "SELECT value FROM lanternhold_marks WHERE name = ?", leavingMark).Scan(&phase)
	return phase, err
}

// wakeToLeave cuts the reconciler's pause short once the operator has asked.
func (b *Bridge) wakeToLeave(ctx context.Context) {
	for sleep.For(ctx, leavingPollEvery) {
		if phase, _ := leavingPhase(ctx, b.DB); phase != Staying { // the others log a database that is away
			b.ReconcileSoon()
			return
		}
	}
}

// leave takes the reconciler's place, which would open the cluster again. It ends the term once the site has left.
func (b *Bridge) leave(ctx context.Context) {
	b.Log.Info("the site is leaving")
	defer b.closedAt.Store(nil)
	for releasedAt := new(time.Time); ; {
		left, err := b.goOnLeaving(ctx, releasedAt)
		if held := b.lease.Load(); left && held != nil {
			held.end(errLeft)
		}
		if b.Warn(ctx, "leaving is held up; trying again", err); !sleep.For(ctx, leavingPollEvery) {
			return
		}
	}
}

// goOnLeaving sets releasedAt when it first finds the last release made.
func (b *Bridge) goOnLeaving(ctx context.Context, releasedAt *time.Time) (left bool, _ error) {
	rules, err := b.Rules(ctx)
	if err != nil {
		return false, err
	}
	if !rules.Loading || b.closedAt.Load() == nil {
		if !rules.Loading && !rules.ConvictionsPaused {
			return false, errors.New("the cluster's convictions are not paused; give \"lanternhold bridge leave\" this bridge's cluster")
		}
		if err := b.closeCluster(ctx, &rules); err != nil {
			return false, err
		}
		b.closedAt.Store(new(time.Now()))
		_ = b.tell(ctx, upkeep.BridgeNote{Warnings: []string{"The site is leaving, so its bridge has closed the cluster."}}) // the status works without it
	}
	lastVerdictAt := b.closedAt.Load().Add(closingTime + time.Duration(verdictDelayMs(&rules))*time.Millisecond)
	read := b.feedReadAt.Load()
	if read == nil || read.Before(lastVerdictAt) || b.feedDelayed.Load() {
		return false, nil
	}
	err = b.transact(ctx, func(tx *Tx) {
		if tx.mark(leavingMark, "FOR UPDATE") < int64(HandedBack) || hasRows(tx, "SELECT 1 FROM lanternhold_totals WHERE "+isUnsettled) {
			return
		}
		switch release := tx.mark(lastRelease, "FOR UPDATE"); {
		case release != releaseMade:
			tx.setMark(lastRelease, releaseDue)
		case releasedAt.IsZero():
			*releasedAt = time.Now()
		case read.After(*releasedAt):
			left = true
			tx.setMark(leavingMark, int64(Left))
		}
	})
	return left && err == nil, err
}

// closeCluster begins no load, which would drop the imported peers. It writes even to a closed cluster, so that no earlier write can open it.
func (b *Bridge) closeCluster(ctx context.Context, rules *Rules) error {
	change := map[string]bool{"moving_in": true, "transfer_feed": true}
	if !rules.Loading {
		change["loading"], change["leaving"] = true, true
	}
	return b.asHolder(ctx, func(ctx context.Context) error { return b.Patch(ctx, SettingsPath, change) })
}

// WhileStaying is for a Site's own job. It commits what write does while this bridge holds the lease, and the peers are not handed back.
func (b *Bridge) WhileStaying(ctx context.Context, write func(*Tx)) error {
	return b.transact(ctx, func(tx *Tx) {
		if Phase(tx.mark(leavingMark, "")) < HandedBack {
			write(tx)
		}
	})
}

const isUnsettled = "pending > 0 OR settle_at IS NOT NULL"

// isClosed reports whether the cluster counts no more announces.
func (b *Bridge) isClosed() bool {
	since := b.closedAt.Load()
	return since != nil && time.Since(*since) > closingTime
}

// refusedPeers selects the rows that must be written before the old tracker starts. It would count a peer's bytes again from an older row.
const refusedPeers = " FROM lanternhold_refused WHERE kind IN ('peer', 'counts')"

// handBack follows the last page of peers, in its transaction.
func handBack(tx *Tx) {
	if !hasRows(tx, "SELECT 1"+refusedPeers) {
		tx.setMark(leavingMark, int64(HandedBack))
	}
}

// Departure is the operator's side of leaving.
type Departure struct{ DB *sql.DB }

// OpenDeparture connects to the site's database.
func OpenDeparture(dsn string) (Departure, error) {
	db, err := openDatabase(dsn)
	return Departure{db}, err
}

// Progress is what the bridge's tables say of a departure.
type Progress struct {
	Phase Phase
	// Attended says that a bridge holds the lease.
	Attended bool
	// ReleaseDue says that the bridge waits for the last release.
	ReleaseDue bool
	// Unsettled members have credit or download on its way. Holders have HeldBytes that their verdicts did not pay.
	Unsettled, Holders, RefusedRows int64
	HeldBytes                       float64
	// PeersRefusal is why the database refuses one of the peers' rows, if it does.
	PeersRefusal string
}

// Progress fails if no bridge that can leave has moved this site in.
func (d Departure) Progress(ctx context.Context) (p Progress, err error) {
	var database string
	var movedIn bool
	if p.Phase, err = leavingPhase(ctx, d.DB); err == nil {
		err = d.DB.QueryRowContext(ctx, "SELECT DATABASE(), moved_in FROM lanternhold_state").Scan(&database, &movedIn)
	}
	if errors.Is(err, sql.ErrNoRows) || errorNumber(err) == errNoSuchTable || err == nil && !movedIn {
		return p, errors.New("no bridge of this release has served that database, so there is nothing to leave")
	}
	if err != nil {
		return p, err
	}
	err = d.DB.QueryRowContext(ctx, fmt.Sprintf(`SELECT IS_USED_LOCK(?) IS NOT NULL, COALESCE(SUM(%s), 0), COALESCE(SUM(held > pending), 0),
		COALESCE(SUM(held - pending), 0), (SELECT COUNT(*) FROM lanternhold_refused), COALESCE((SELECT error%s LIMIT 1), ''),
		EXISTS (SELECT 1 FROM lanternhold_marks WHERE name = ? AND value = ?) FROM lanternhold_totals`,
		isUnsettled, refusedPeers), leaseLock(database), lastRelease, releaseDue).
		Scan(&p.Attended, &p.Unsettled, &p.Holders, &p.HeldBytes, &p.RefusedRows, &p.PeersRefusal, &p.ReleaseDue)
	return p, err
}

// Ask has the bridge begin, unless it has.
func (d Departure) Ask(ctx context.Context) error {
	_, err := d.DB.ExecContext(ctx, "UPDATE lanternhold_marks SET value = ? WHERE name = ? AND value = ?", Closing, leavingMark, Staying)
	return err
}

// Await shows each second's progress until the site has left, and calls release when that is due. It outlasts a database or a cluster that is away for a while.
func (d Departure) Await(ctx context.Context, show func(Progress), release func() error) error {
	for {
		p, err := d.Progress(ctx)
		if err == nil {
			show(p)
		}
		if err == nil && p.ReleaseDue {
			if err = release(); err == nil {
				_, err = d.DB.ExecContext(ctx, "UPDATE lanternhold_marks SET value = ? WHERE name = ?", releaseMade, lastRelease)
			}
		}
		if err == nil && p.Phase == Left || err != nil && !passing(err) {
			return err
		}
		if !sleep.For(ctx, leavingPollEvery) {
			return ctx.Err()
		}
	}
}

// DropStatement returns what removes the bridge's tables, which its own account may not.
func (d Departure) DropStatement(ctx context.Context) (statement string, err error) {
	tables, err := Strings(ctx, d.DB, `SELECT table_name FROM information_schema.tables WHERE table_schema = DATABASE()
		AND table_name LIKE 'lanternhold|_%' ESCAPE '|' AND table_type = 'BASE TABLE' ORDER BY table_name`)
	return "DROP TABLE " + strings.Join(tables, ", ") + ";", err
}
