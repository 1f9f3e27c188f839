package unit3d

import (
	"context"
	"database/sql"
	"strconv"
	"time"

	"github.com/lanternhold/lanternhold/internal/bridge"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

// The site writes the wall time of the zone in its config/app.php, over a connection that is in the database's own zone.
// No table names the first zone. So the bridge takes its offset from the site's newest stamps, and keeps that as a mark.

const (
	// zoneStep divides every zone's offset.
	zoneStep = 15 * time.Minute
	// The zones lie between these.
	westernmost, easternmost = -12 * time.Hour, 14 * time.Hour
	// justStopped is chosen, as how long before the move the old tracker may have written its last row.
	justStopped = 30 * time.Minute

	epoch = "TIMESTAMP '1970-01-01 00:00:00'"
)

// wall spells Unix seconds as the site does.
func wall(seconds string) string {
	return "(" + epoch + " + INTERVAL (" + seconds + " + " + bridge.SiteOffsetSec + ") SECOND)"
}

// timestamp is wall for a column of the type TIMESTAMP, which converts from the connection's zone.
func timestamp(seconds string) string { return bridge.FromSiteZone(wall(seconds)) }

// secondsSince returns the time from a TIMESTAMP column until some Unix seconds.
func secondsSince(column, seconds string) string {
	return "TIMESTAMPDIFF(SECOND, " + bridge.InSiteZone(column) + ", " + wall(seconds) + ")"
}

// now is by the bridge's clock. The site compares it with its own, and not with the database's.
func now() string { return timestamp(strconv.FormatInt(time.Now().Unix(), 10)) }

// newest returns the latest wall time that a query of a column t yields, as if it were UTC's. It leaves out
// those that are ahead in every zone, and gives the year 1970 for none.
func (s *Site) newest(ctx context.Context, query string) (time.Time, error) {
	var seconds sql.NullInt64
	err := s.DB.QueryRowContext(ctx, "SELECT TIMESTAMPDIFF(SECOND, "+epoch+", MAX(t)) FROM ("+query+") stamps WHERE t < "+epoch+" + INTERVAL ? SECOND",
		time.Now().Add(easternmost+zoneStep/2).Unix()).Scan(&seconds)
	return time.Unix(seconds.Int64, 0), err
}

// lastAction is when the site last saw a member at its pages. It notes that every five seconds.
func (s *Site) lastAction(ctx context.Context) (time.Time, error) {
	if has, err := s.HasColumn(ctx, "users", "last_action"); !has {
		return time.Unix(0, 0), err
	}
	return s.newest(ctx, "SELECT last_action AS t FROM users")
}

// LearnZone implements bridge.Site.
func (s *Site) LearnZone(ctx context.Context) error {
	announced, err := s.newest(ctx, "SELECT "+bridge.InSiteZone("updated_at")+" AS t FROM peers")
	if err != nil {
		return err
	}
	acted, err := s.lastAction(ctx)
	if err != nil {
		return err
	}
	var databaseSec int64
	if err := s.DB.QueryRowContext(ctx, "SELECT TIMESTAMPDIFF(SECOND, NOW(), "+bridge.InSiteZone("NOW()")+")").Scan(&databaseSec); err != nil {
		return err
	}
	return s.SetSiteOffset(ctx, likeliestOffset(max(time.Until(announced), time.Until(acted)), time.Duration(databaseSec)*time.Second))
}

// likeliestOffset takes how far the site's newest stamp is ahead of UTC. An old stamp looks like one from further west, and
// rows that seem old are ended. So only a stamp that fits the database's zone closely shows one west of UTC.
func likeliestOffset(lead, database time.Duration) time.Duration {
	least := lead.Round(zoneStep)
	switch {
	case least <= database && (least > 0 || lead >= database-justStopped):
		return database
	case least > 0:
		return least
	}
	return 0
}

// Work implements bridge.Site. It follows the site's zone, also into summer time: a stamp that is new since the last look is of the present.
func (s *Site) Work(ctx context.Context) {
	var last, lookedAt time.Time
	for {
		began := time.Now()
		acted, err := s.lastAction(ctx)
		if err == nil {
			offset := time.Until(acted).Round(zoneStep)
			if acted.After(last) && time.Since(lookedAt) < zoneStep/3 && offset >= westernmost {
				err = s.SetSiteOffset(ctx, offset)
			}
			last, lookedAt = acted, began
		}
		s.Warn(ctx, "the site's clock could not be followed", err)
		if !sleep.For(ctx, min(s.ReconcileEvery, time.Minute)) {
			return
		}
	}
}
