package bridge

import (
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Members' tools delete their files when a torrent is unregistered, and a table that is being loaded
// can lack a few rows for as long as a dump stalls. So a torrent that the site has made no call
// about is served until its table has lacked it for lackedPeriods of the reconciler's.
const lackedPeriods = 10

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
func (r *reconciler) spareLatelyLacked(plan *Plan) bool {
	planned := len(plan.Delete)
	plan.Delete = slices.DeleteFunc(plan.Delete, func(hash model.InfoHash) bool { return time.Since(r.lacked[hash]) < lackedPeriods*r.ReconcileEvery })
	return len(plan.Delete) < planned
}
