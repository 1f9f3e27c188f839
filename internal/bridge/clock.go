package bridge

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"time"
)

// The times of the bridge's own waits pass from one holder of the lease to the next, whose machine's clock may differ.
// So the holder notes how its clock stands to the database's, and the next sets its own back if it is ahead by that measure.
// A wait is then cut short only if both clocks have jumped ahead. One that is behind can begin a wait again.

// clockOffset is the mark with the holder's clock less the database's, or zero before the first holder.
const clockOffset = "clock_offset"

// nowMs times the bridge's own waits. It is near Unix time, and follows no later setting of the machine's clock.
func (b *Bridge) nowMs() int64 { return b.msAt(time.Now()) }

func (b *Bridge) msAt(t time.Time) int64 { return b.ownMsAt(t) - b.aheadMs.Load() }

func (b *Bridge) ownMsAt(t time.Time) int64 {
	return b.started.UnixMilli() + t.Sub(b.started).Milliseconds()
}

// followClock is for a bridge that is about to read the times of another.
func (b *Bridge) followClock(ctx context.Context) error {
	var holdersMs int64
	err := b.DB.QueryRowContext(ctx, "SELECT CAST(UNIX_TIMESTAMP() AS SIGNED) * 1000 + value FROM lanternhold_marks WHERE name = ? AND value <> 0",
		clockOffset).Scan(&holdersMs)
	if errors.Is(err, sql.ErrNoRows) {
		return nil
	}
	if err == nil {
		b.aheadMs.Store(max(0, b.ownMsAt(time.Now())-holdersMs))
	}
	return err
}

// noteClock is for the holder.
func (b *Bridge) noteClock(tx *Tx) {
	var databaseSec int64
	tx.each("SELECT UNIX_TIMESTAMP()", func(rows *sql.Rows) error { return rows.Scan(&databaseSec) })
	tx.setMark(clockOffset, cmp.Or(b.nowMs()-1000*databaseSec, 1))
}

// leadSecMax is how far the database's clock may seem ahead of the cluster's through rounding and a statement's way.
const leadSecMax = 2

// AsSiteStamps returns an expression for the latest stamp that the site can have given a row by a Unix second of the tracker's.
// The site stamps rows by the database's clock, which may be ahead. One that seems behind is not followed, since a spent token
// would never end if that were a mistake. It is for a statement that is sent at once.
func (b *Bridge) AsSiteStamps(unixSec string) string {
	return InSiteZone(fmt.Sprintf("FROM_UNIXTIME(%s + IF(%s > %d, %[2]s + 1, 0))", unixSec, b.leadSec(), leadSecMax))
}

// AsTrackerMs returns an expression for the earliest time of the tracker's at which the site can have given a row a stamp.
func (b *Bridge) AsTrackerMs(stamp string) string {
	return fmt.Sprintf("GREATEST(%d, 1000 * (COALESCE(CAST(UNIX_TIMESTAMP(%s) AS SIGNED), 0) - GREATEST(%s, 0) - 1))", earliestMs, FromSiteZone(stamp), b.leadSec())
}

func (b *Bridge) leadSec() string {
	return fmt.Sprintf("(CAST(UNIX_TIMESTAMP() AS SIGNED) - %d)", b.API.Now().Unix())
}

// siteOffset is the mark with the seconds by which the wall time that a site writes is ahead of UTC.
const siteOffset = "site_offset"

// SiteOffsetSec is an expression for that mark.
const SiteOffsetSec = "(SELECT value FROM lanternhold_marks WHERE name = '" + siteOffset + "')"

// SetSiteOffset sets it.
func (b *Bridge) SetSiteOffset(ctx context.Context, offset time.Duration) error {
	return b.transact(ctx, func(tx *Tx) {
		if seconds := int64(offset.Seconds()); tx.mark(siteOffset, "") != seconds && !tx.Failed() {
			tx.setMark(siteOffset, seconds)
			b.Log.Info("the site's rows show its time zone", "ahead_of_utc", offset)
		}
	})
}
