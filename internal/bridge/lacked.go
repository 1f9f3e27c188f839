package bridge

import (
	"context"
	"database/sql"
	"path"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Members' tools delete their files when a torrent is unregistered, and a table that is being loaded
// can lack a few rows for as long as a dump stalls. So a torrent that the site has made no call
// about is served until its table has lacked it for lackedPeriods of the reconciler's.
const lackedPeriods = 10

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

// spareLatelyLacked reports whether it has taken any deletion out of the plan.
func (r *reconciler) spareLatelyLacked(plan *Plan, called map[string]bool) bool {
	planned := len(plan.Delete)
	plan.Delete = slices.DeleteFunc(plan.Delete, func(hash model.InfoHash) bool {
		return !called[TorrentPath(hash)] && time.Since(r.lacked[hash]) < lackedPeriods*r.ReconcileEvery
	})
	return len(plan.Delete) < planned
}
