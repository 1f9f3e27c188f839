package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// Past the quota, level 3 gave one record to peer id after peer id.
func TestPastTheQuotaAtTheSwitchNewClientsCount(t *testing.T) {
	const restarts, bytes = 20, 1000
	countAfter := func(level model.Level, seq uint64) int64 {
		r := newQuotaRigAt(t, level, 8)
		for id := range restarts {
			r.mustAnnounce(launch(1, 1, id))
		}
		if level == model.Level3 {
			r.policy.Raise(model.Level4)
			call(r, torrent.SetPolicy, r.policy)
		}
		a := launch(1, 2, restarts)
		a.Seq = seq
		if _, err := r.announce(a); err != nil {
			return 0
		}
		r.pass(usualIntervalMs)
		a.Event, a.Uploaded, a.Seq = model.EventNone, bytes, 2*seq
		r.mustAnnounce(a)
		return r.totals().uploaded
	}
	const deaf, numbered = 0, 1
	if got := countAfter(model.Level4, deaf) + countAfter(model.Level4, numbered); got != 2*bytes {
		t.Fatalf("without a switch, counted %d of %d", got, 2*bytes)
	}
	if got := countAfter(model.Level3, deaf) + countAfter(model.Level3, numbered); got != 2*bytes {
		t.Errorf("counted %d of %d", got, 2*bytes)
	}
}
