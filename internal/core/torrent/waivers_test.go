package torrent_test

import (
	"maps"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// A freeleech may have begun after the backup and ended before the restore, and nothing that survives shows it.
func TestOnlyTheDownloadAcrossARestoreIsFree(t *testing.T) {
	for name, between := range map[string]func(*siteRig){
		"during the move": func(r *siteRig) { r.setMovingIn(true) },
		"after the move":  func(r *siteRig) { r.setMovingIn(true); r.setMovingIn(false) },
		"after a second restore": func(r *siteRig) {
			r.pass(3 * usualIntervalMs)
			r.restore(100, usualIntervalMs)
		},
	} {
		for _, percent := range []uint16{0, 50, 100, 200} {
			for _, event := range []model.Event{model.EventNone, model.EventStopped} {
				r, a := newSiteRig(t), peerOf(1, 1)
				r.send(saying(a, model.EventStarted, 0, 0, 1000), 0)
				r.restore(100, usualIntervalMs)
				between(r)
				r.setDownPercent(percent)
				r.send(saying(a, event, 0, 600, 400), 0)
				if byPercent := r.downloads(); !maps.Equal(byPercent, map[model.Percent]int64{0: 600}) {
					t.Errorf("%s at %d%%: the bytes across the restore by multiplier are %v", name, percent, byPercent)
				}
				if r.pass(usualIntervalMs); event == model.EventStopped {
					r.send(saying(a, model.EventStarted, 0, 600, 400), 0)
				}
				r.send(saying(a, model.EventNone, 0, 900, 100), 0)
				if charged := r.charged(); charged != 3*int64(percent) {
					t.Errorf("%s at %d%%: the next 300 bytes cost %d", name, percent, charged)
				}
			}
		}
	}
}

// Only the lost cluster heard the stop with the first 600 bytes. A copy of that may still come.
func TestBytesThatARestoreHasLostFreeNoLaterOnes(t *testing.T) {
	r, a := newSiteRig(t), peerOf(1, 1)
	r.send(saying(a, model.EventStarted, 0, 0, 1000), 0)
	r.restore(100, usualIntervalMs)
	r.send(saying(a, model.EventStarted, 0, 0, 400), 0)
	for _, done := range []int64{100, 300} {
		r.pass(usualIntervalMs)
		r.send(saying(a, model.EventNone, 0, done, 400-done), 0)
	}
	if byPercent := r.downloads(); !maps.Equal(byPercent, map[model.Percent]int64{100: 300}) {
		t.Errorf("the bytes by multiplier are %v", byPercent)
	}
}

// No witness has asked the leecher for a piece.
func TestAWaivedDownloadBacksItsSeederAsAChargedOne(t *testing.T) {
	const bytes = 4 << 30
	r, up, down := newRig(t, usualIntervalMs), seeder(1, 1), seeder(1, 2)
	down.Left = terms.Size
	r.mustAnnounce(up)
	r.mustAnnounce(down)
	r.restore(100, usualIntervalMs)
	up.Event, down.Event = model.EventNone, model.EventNone
	up.Uploaded, down.Downloaded, down.Left = bytes, bytes, terms.Size-bytes
	r.mustAnnounce(up)
	r.mustAnnounce(down)
	if charged := r.charged(); charged != 0 {
		t.Errorf("%d bytes are charged", charged)
	}
	var backed int64
	for range 4 {
		r.pass(usualIntervalMs)
		for _, in := range r.finalize() {
			in.Priors = []evidence.Prior{{Member: 1}, {Member: 2}}
			result, err := score.Window(&in)
			if err != nil {
				t.Fatal(err)
			}
			for _, f := range result.Findings {
				if backed += f.Backed; len(f.Free) > 0 {
					t.Errorf("member %d's upload rests on free downloads: %+v", f.Member, f.Free)
				}
			}
		}
	}
	if backed != bytes {
		t.Errorf("%d of %d bytes are backed", backed, bytes)
	}
}

func TestWhatLevel5HasDeferredIsChargedOnlyAtThatLevel(t *testing.T) {
	for level, want := range map[model.Level]int64{model.Level5: 600, model.Level6: 0} {
		r, a := newRigAt(t, model.Level5, usualIntervalMs), seeder(1, 1)
		a.Left = 1000
		r.mustAnnounce(a)
		r.restore(100, usualIntervalMs)
		a.Downloaded, a.Left, a.Authorization.MovingIn = 600, 400, true
		r.mustAnnounce(a)
		early := r.charged()
		r.restart()
		r.policy.Raise(level)
		call(r, torrent.SetPolicy, r.policy)
		r.pass(usualIntervalMs)
		call(r, torrent.SettleCharges, call(r, torrent.SettleCharges, nil))
		if charged := r.charged(); early != 0 || charged != want {
			t.Errorf("at level %d, %d bytes are charged during the move and %d after it", level, early, charged)
		}
	}
}
