package torrent_test

import (
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// newUnpairedRig has libtorrent, which keeps one tracker id for both hashes, on a site that has not paired them.
func newUnpairedRig(t *testing.T) *hybridRig {
	r := newHybridRig(t)
	r.first, r.second, r.sharesID = model.InfoHash{1}, model.InfoHash{2}, true
	r.register(r.first)
	r.register(r.second)
	return r
}

// sayAtOnce makes both requests before either is answered.
func (r *hybridRig) sayAtOnce(a model.Announce, swapped bool) {
	r.pass(usualIntervalMs / 2)
	one, other := r.admit(a, r.first), r.admit(a, r.second)
	if swapped {
		one, other = other, one
	}
	one()
	other()
}

func TestAHybridThatIsRegisteredAsTwoTorrentsCountsOnce(t *testing.T) {
	for seed := range uint64(50) {
		r, random, a := newUnpairedRig(t), rand.New(rand.NewPCG(seed, 1)), peerOf(1, 1)
		want := totals{downloaded: 1000, snatches: 1}
		say := func(event model.Event, uploaded, downloaded int64) {
			want.uploaded += uploaded
			a = saying(a, event, a.Uploaded+uploaded, a.Downloaded+downloaded, a.Left-downloaded)
			if event != periodic || random.IntN(2) == 0 {
				r.sayAtOnce(a, random.IntN(2) == 0)
				return
			}
			for _, i := range random.Perm(2) { // each hash has a timer of its own
				r.pass(usualIntervalMs / 4)
				r.admit(a, []model.InfoHash{r.first, r.second}[i])()
			}
		}
		a.Left = 1000
		say(start, 0, 0)
		say(periodic, 7, 400)
		say(model.EventCompleted, 20, 600)
		for range 4 {
			for range random.IntN(3) {
				say(periodic, random.Int64N(500), 0)
			}
			say(stop, random.Int64N(500), 0)
			if a.Uploaded, a.Downloaded = 0, 0; random.IntN(3) == 0 {
				a.PeerID[19]++
				clear(r.echoes)
			}
			say(start, 0, 0)
		}
		if got := r.totals(); got != want {
			t.Errorf("seed %d: counted %v of %v", seed, got, want)
		}
	}
}

func TestAnUnpairedHybridIsCountedOnWhenItsCountingHashIsDeleted(t *testing.T) {
	r := newUnpairedRig(t)
	r.report(0, r.first, r.second)
	r.report(100, r.first, r.second)
	r.delete(r.first)
	uploaded := int64(100)
	for range model.DayMs/usualIntervalMs + 3 {
		uploaded += 100
		r.sayAtOnce(saying(peerOf(1, 1), periodic, uploaded, 0, 0), false)
		r.pass(usualIntervalMs / 2)
	}
	r.report(uploaded+100, r.second)
	r.expect(uploaded + 100)
}

func TestAnUnpairedHybridIsCountedOnWhenItIsPaired(t *testing.T) {
	for _, swapped := range []bool{false, true} {
		r := newUnpairedRig(t)
		for uploaded := int64(0); uploaded <= 500; uploaded += 100 {
			if r.sayAtOnce(saying(peerOf(1, 1), periodic, uploaded, 0, 0), swapped); uploaded == 200 {
				r.pair()
			}
		}
		r.expect(500)
	}
}

func TestAnotherClientsTrackerIDLeavesNothingOut(t *testing.T) {
	r := newUnpairedRig(t)
	for _, uploaded := range []int64{0, 100, 200} {
		r.pass(usualIntervalMs / 2)
		r.admit(saying(peerOf(1, 1), periodic, uploaded, 0, 0), r.first)()
		r.admit(saying(peerOf(1, 2), periodic, uploaded, 0, 0), r.second)()
	}
	r.expect(400)
}

func TestATrackerIDFromBeforeTheSwitchToLevel6StillDatesARun(t *testing.T) {
	r := newRigAt(t, model.Level5, usualIntervalMs)
	id := r.converse(trackerID{}, libtorrent, said{0, 1, start, 0, 0, 0}, said{400, 1, stop, 100, 0, 0}, said{410, 1, start, 0, 0, 0})
	r.policy.Raise(model.Level6)
	r.raiseToLevel4() // it sends the policy
	a := said{450, 1, periodic, 10, 0, 0}.request(libtorrent).Announce
	id.echoIn(&a)
	r.mustAnnounce(&a)
	r.expectUploaded(110)
}

func TestAnOutageOfAnUnpairedHybridsCountingShardLosesNothing(t *testing.T) {
	r := newUnpairedRig(t)
	r.report(0, r.first, r.second)
	r.report(100, r.first, r.second)
	for uploaded := int64(200); uploaded < 900; uploaded += 100 {
		r.report(uploaded, r.second)
	}
	r.report(900, r.second, r.first)
	r.expect(900)
}
