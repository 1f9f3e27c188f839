package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

func TestAStayThatARevocationEndsHasDeniedItsTake(t *testing.T) {
	w := newWitnessed(t)
	w.assignWatch(1, 1)
	w.must(w.join(1, 1))
	w.wait(1)
	w.claim()
	w.policy.Revision, w.policy.RevokedHosts = 2, []model.HostID{1}
	call(w.rig, torrent.SetPolicy, w.policy)
	w.wait(200)
	var denied int64
	for i := range w.windows {
		result, err := score.Window(&w.windows[i])
		w.must(err)
		for _, f := range result.Findings {
			for _, seen := range f.Hosts {
				denied += seen.Denied
			}
		}
	}
	if denied != w.seeder.Uploaded {
		t.Errorf("%d of %d bytes are denied", denied, w.seeder.Uploaded)
	}
}
