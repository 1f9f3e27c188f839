package bridge

import (
	"context"
	"database/sql"
	"sync"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A restored cluster charges a download across the restore by the lowest multiplier that it has been given since.
// The site's tables forget a freeleech when it ends. So each pass notes the discounts that it sees, and during
// a restore's move repeats those that the backup lacks.

// discountsTable has when each discount was last seen. That is NULL for those of the latest pass, whose time is a mark.
const discountsTable = `CREATE TABLE IF NOT EXISTS lanternhold_discounts (subject VARBINARY(100), percent INT, seen BIGINT,
	PRIMARY KEY (subject, percent), KEY (seen)) ENGINE=InnoDB`

const (
	// discountsSeenAt is the mark for the latest pass.
	discountsSeenAt = "discounts_seen"
	// discountKeptMs is chosen, far beyond the age of a backup whose downloads still run.
	discountKeptMs = 30 * model.DayMs
)

// discount is a multiplier of download that is below 100, with the API path of what it applies to.
type discount struct {
	subject string
	percent int
}

// repetition is a lost discount, with the multipliers that the tracker has in its place.
type repetition struct {
	discount
	tracked Percentages
}

// discounts is a plan's part in that. Its parts are planned together.
type discounts struct {
	// lost has each subject's lowest multiplier since the backup, during a restore's move.
	lost map[string]int

	mu      sync.Mutex
	seen    map[discount]bool
	repeats []repetition
}

// follow takes a subject that the tracker has, with the lowest multiplier that the tracker or the site gives it.
func (d *discounts) follow(subject string, tracked Percentages, lowest int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if lowest < Plain.DownPercent {
		d.seen[discount{subject, lowest}] = true
	}
	if percent, found := d.lost[subject]; found && percent < lowest {
		d.repeats = append(d.repeats, repetition{discount{subject, percent}, tracked})
	}
}

// downPercent returns the multiplier that has the effect of all of a torrent's rules on downloads.
func (t *TorrentRules) downPercent() int {
	if t.Freeleech || t.Neutral {
		return 0
	}
	return t.DownPercent
}

// readDiscounts begins a plan's.
func (r *reconciler) readDiscounts(ctx context.Context) (*discounts, error) {
	d := &discounts{lost: map[string]int{}, seen: map[discount]bool{}}
	if !r.movingIn || r.restoredToMs == 0 {
		return d, nil
	}
	return d, Each(ctx, r.DB, `SELECT subject, MIN(percent) FROM lanternhold_discounts
		WHERE COALESCE(seen, (SELECT value FROM lanternhold_marks WHERE name = ?)) > ? GROUP BY subject`, func(rows *sql.Rows) error {
		var lost discount
		err := rows.Scan(&lost.subject, &lost.percent)
		d.lost[lost.subject] = lost.percent
		return err
	}, discountsSeenAt, r.restoredToMs)
}

// noteDiscounts writes only those that have begun or ended since the last pass.
func (r *reconciler) noteDiscounts(ctx context.Context, d *discounts) error {
	return r.transact(ctx, func(tx *Tx) {
		var changed []discount
		standing, lastMs, nowMs := map[discount]bool{}, tx.mark(discountsSeenAt, ""), r.API.Now().UnixMilli()
		tx.each("SELECT subject, percent FROM lanternhold_discounts WHERE seen IS NULL", func(rows *sql.Rows) error {
			var old discount
			err := rows.Scan(&old.subject, &old.percent)
			if standing[old] = true; !d.seen[old] {
				changed = append(changed, old)
			}
			return err
		})
		for seen := range d.seen {
			if !standing[seen] {
				changed = append(changed, seen)
			}
		}
		insert(tx, "REPLACE INTO lanternhold_discounts", len(changed), func(i int) []any {
			return []any{changed[i].subject, changed[i].percent, sql.NullInt64{Int64: lastMs, Valid: !d.seen[changed[i]]}}
		})
		tx.Exec("DELETE FROM lanternhold_discounts WHERE seen < ?", nowMs-discountKeptMs)
		tx.setMark(discountsSeenAt, nowMs)
	})
}

// repeatDiscounts is a plan's first step. It sets a member's or a torrent's multiplier, and sets it back. If that is cut short,
// the site's tables mend it in the next pass. They lack the sitewide multiplier, which is therefore never set.
func (p *pass) repeatDiscounts(ctx context.Context, calls recentCalls, repeats []repetition) error {
	return Together(repeats, func(r repetition) error {
		if r.subject == SettingsPath {
			return p.Patch(ctx, SettingsPath, map[string]int{"lost_discount_percent": r.percent})
		}
		calls.overlay(r.subject, &r.tracked)
		err := p.Patch(ctx, r.subject, map[string]int{downPercent: r.percent})
		if err == nil {
			err = p.Patch(ctx, r.subject, map[string]int{downPercent: r.tracked.DownPercent})
		}
		return ignoreUnknown(err)
	})
}
