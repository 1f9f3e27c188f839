package torrent_test

import (
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// underKey is a request of a script without tracker ids, which downloads anew in each run.
type underKey struct {
	key      uint64
	url      uint32
	event    model.Event
	up, down int64
}

func (r *rig) sendUnderKeys(history ...underKey) {
	for _, s := range history {
		a := seeder(1, 1)
		a.Key, a.URL, a.Event, a.Uploaded, a.Downloaded, a.Left = model.Mix(s.key), s.url, s.event, s.up, s.down, terms.Size-s.down
		r.pass(100)
		r.mustAnnounce(a)
	}
}

// In this history a start has the first three bytes of an earlier request's fingerprint.
func TestAStartIsNotTakenForACopyOfAnotherRequest(t *testing.T) {
	arrived := runsUnderFreshKeys(rand.New(rand.NewPCG(16867, 50)), false, false)
	if got, want := newRig(t, 2000).playToTheEnd(arrived, len(arrived)/2), reported(arrived); got != want {
		t.Errorf("counted %v of %v", got, want)
	}
}

func TestAnyKeyAtTwoURLsShowsThatAFreshKeyIsNoFurtherURLs(t *testing.T) {
	r := newRig(t, 2000)
	r.sendUnderKeys(underKey{1, 1, start, 0, 0}, underKey{2, 1, start, 0, 0}, underKey{1, 1, periodic, 40, 40}, underKey{1, 2, periodic, 70, 70},
		underKey{3, 3, start, 0, 0}, underKey{3, 3, periodic, 20, 4}, underKey{3, 3, periodic, 90, 60})
	if got, want := r.totals(), (totals{uploaded: 160, downloaded: 130}); got != want {
		t.Errorf("counted %v of %v", got, want)
	}
}

func TestTheFirstRunUnderAFreshKeyAfterAnUpgradeCountsWhole(t *testing.T) {
	earlier := []underKey{{1, 0, start, 0, 0}, {1, 0, stop, 500, 500}, {2, 0, start, 0, 0}, {2, 0, periodic, 30, 30}}
	for name, c := range map[string]struct{ before, after []underKey }{
		"after a stopped": {before: []underKey{{2, 0, stop, 100, 100}}},
		"after a crash":   {after: []underKey{{2, 1, periodic, 60, 60}, {2, 2, periodic, 80, 80}, {2, 1, periodic, 100, 100}}},
	} {
		for from := model.Level1; from <= model.Level3; from++ {
			r := newRigAt(t, from, 2000)
			r.sendUnderKeys(earlier...)
			r.sendUnderKeys(c.before...)
			r.policy.Raise(model.Level5)
			call(r, torrent.SetPolicy, r.policy)
			r.sendUnderKeys(c.after...)
			r.sendUnderKeys(underKey{3, 1, start, 0, 0}, underKey{3, 2, periodic, 25, 25}, underKey{3, 1, stop, 40, 70})
			if got, want := r.totals(), (totals{uploaded: 640, downloaded: 670}); got != want {
				t.Errorf("%s, from level %d: counted %v of %v", name, from, got, want)
			}
		}
	}
}
