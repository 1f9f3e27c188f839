package bridge

import (
	"context"
	"database/sql"
	"fmt"
	"path"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Members' tools delete their files when a torrent is unregistered, and a table that is being loaded
// can lack a few rows for as long as a dump stalls. So a torrent that the site has made no call
// about is served until its table has lacked it for lackedPeriods of the reconciler's. It is then withheld,
// which refuses its clients in words that those tools pass over, and deleted once the operator approves.
const (
	lackedPeriods  = 10
	withheldStatus = "pending"
	// deletionsKind is the request to delete the withheld torrents.
	deletionsKind = "deletions"
)

const (
	// isDeletion selects the notes of calls that deleted a torrent.
	isDeletion = "(field = 'deleted' AND said = 'true')"
	// deletionKeptMs is how long those stay, since a restore can bring the torrent back. It is chosen, above the age of a useful backup.
	deletionKeptMs = 30 * model.DayMs
)

// calledDeletions returns the paths of the torrents that a call has deleted. It forgets those whose row has outlasted the call.
func (r *reconciler) calledDeletions(ctx context.Context, plan *Plan) (map[string]bool, error) {
	called := map[string]bool{}
	return called, r.transact(ctx, func(tx *Tx) {
		tx.each("SELECT subject FROM lanternhold_notes WHERE "+isDeletion, func(rows *sql.Rows) error {
			var subject string
			err := rows.Scan(&subject)
			called[subject] = true
			return err
		})
		for subject := range called {
			var hash model.InfoHash
			if hash.UnmarshalText([]byte(path.Base(subject))) == nil && plan.listed[hash] {
				tx.Exec("DELETE FROM lanternhold_notes WHERE subject = ? AND at < ?", subject, r.lastPassMs-r.graceMs())
			}
		}
	})
}

// noteLacked begins every wait anew when a row has come back, since the table is then being loaded.
func (r *reconciler) noteLacked(plan *Plan) {
	since := r.lacked
	for hash := range since {
		if plan.listed[hash] && r.noted[TorrentPath(hash)] == nil { // a new torrent's call comes before its row
			since = nil
		}
	}
	r.lacked = make(map[model.InfoHash]time.Time, len(plan.Delete))
	for _, hash := range plan.Delete {
		if r.lacked[hash] = since[hash]; since[hash].IsZero() {
			r.lacked[hash] = time.Now()
		}
	}
}

// spareUncalled takes the deletions that no call has asked for out of the plan. It reports whether there were any.
func (r *reconciler) spareUncalled(plan *Plan, called map[string]bool) bool {
	lacked := plan.Delete
	plan.Delete = nil
	for _, hash := range lacked {
		switch {
		case called[TorrentPath(hash)]:
			plan.Delete = append(plan.Delete, hash)
		case time.Since(r.lacked[hash]) >= lackedPeriods*r.ReconcileEvery:
			plan.withhold = append(plan.withhold, hash)
		}
	}
	return len(plan.Delete) < len(lacked)
}

// deleteWithheld plans the deletions that a call or the operator has allowed, and asks for the others.
func (r *reconciler) deleteWithheld(ctx context.Context, plan *Plan, called map[string]bool) (asked bool, _ error) {
	var uncalled []model.InfoHash
	for _, hash := range plan.withheld {
		if called[TorrentPath(hash)] {
			plan.Delete = append(plan.Delete, hash)
		} else if r.noted[TorrentPath(hash)] == nil { // a new torrent's call comes before its row
			uncalled = append(uncalled, hash)
		}
	}
	rows := int64(len(uncalled))
	err := r.transact(ctx, func(tx *Tx) {
		last := tx.approval(deletionsKind)
		if asked = rows > last.approved.Int64; asked {
			tx.ask(&Request{deletionsKind, rows, fmt.Sprintf("%d torrents are not served, since the site's table lacks them, and could be unregistered", rows)}, last)
		} else if last.asked.Valid {
			plan.Delete = append(plan.Delete, uncalled...)
			tx.stopAsking(deletionsKind)
		}
	})
	return asked, err
}
