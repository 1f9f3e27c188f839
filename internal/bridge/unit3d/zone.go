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
	summerTime               = time.Hour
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

// visits is one look at the last_action of the members that have lately been at the site's pages, as if that were UTC's.
type visits struct {
	at       time.Time
	byMember map[uint64]time.Time
	newest   time.Time
}

func (s *Site) readVisits(ctx context.Context) (visits, error) {
	v := visits{at: time.Now(), byMember: map[uint64]time.Time{}}
	if has, err := s.HasColumn(ctx, "users", "last_action"); !has {
		return v, err
	}
	const at = epoch + " + INTERVAL ? SECOND"
	err := bridge.Each(ctx, s.DB, "SELECT id, TIMESTAMPDIFF(SECOND, "+epoch+", last_action) FROM users WHERE last_action BETWEEN "+at+" AND "+at, func(rows *sql.Rows) error {
		var id uint64
		var seconds int64
		err := rows.Scan(&id, &seconds)
		if v.byMember[id] = time.Unix(seconds, 0); v.byMember[id].After(v.newest) {
			v.newest = v.byMember[id]
		}
		return err
	}, v.at.Add(westernmost-zoneStep/2).Unix(), v.at.Add(easternmost+zoneStep/2).Unix())
	return v, err
}

// offsetSince takes a stamp that is new since an earlier look for one of the present. When summer time ends that is not
// the newest. It must then fit a zone closely, since a table that is put back has changed stamps too.
func (v *visits) offsetSince(earlier *visits) (offset time.Duration, found bool) {
	apart := v.at.Sub(earlier.at)
	if apart >= zoneStep/3 {
		return 0, false
	}
	if v.newest.After(earlier.newest) {
		return v.newest.Sub(v.at).Round(zoneStep), true
	}
	var changed time.Time
	for id, stamp := range v.byMember {
		if was, seen := earlier.byMember[id]; seen && !was.Equal(stamp) && stamp.After(changed) {
			changed = stamp
		}
	}
	lead := changed.Sub(v.at)
	offset = lead.Round(zoneStep)
	return offset, !changed.IsZero() && earlier.newest.Sub(changed) <= summerTime && (lead-offset).Abs() < apart+time.Minute
}

// Work implements bridge.Site. It follows the site's zone, also into summer time and out of it.
func (s *Site) Work(ctx context.Context) {
	for last := new(visits); ; {
		now, err := s.readVisits(ctx)
		if err == nil {
			if offset, found := now.offsetSince(last); found {
				err = s.SetSiteOffset(ctx, offset)
			}
			last = &now
		}
		s.Warn(ctx, "the site's clock could not be followed", err)
		if !sleep.For(ctx, min(s.ReconcileEvery, time.Minute)) {
			return
		}
	}
}
