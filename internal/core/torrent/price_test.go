package torrent_test

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func (r *siteRig) setMovingIn(moving bool) {
	decree(r, directory.ChangeRules, directory.RulesChange{MovingIn: &moving})
}

func TestATokenCoversWhatWasLackingAndItsWasteButNoMore(t *testing.T) {
	for downloaded, want := range map[int64]map[int64]int64{
		16_000: {0: 16_000}, 16_400: {0: 16_400}, 20_000: {0: 16_500, model.Million: 3500},
	} {
		r, a := newSiteRig(t), peerOf(1, 1)
		r.grantToken()
		r.send(saying(a, model.EventStarted, 0, 0, 16_000), 0)
		r.send(saying(a, model.EventNone, 0, 8000, 8000), 0)
		late := saying(a, model.EventStopped, 0, downloaded, 0)
		a.PeerID[19] = 'x'
		r.send(started(a), 0)
		r.send(late, 0)
		r.expectDownloads(want)
	}
}

// The multipliers change before each announce, and some announces are proven only by a later one. The oracle prices
// each rise by the multipliers of the announce that first reported it.
func TestBytesKeepTheMultipliersOfTheAnnounceThatFirstReportedThem(t *testing.T) {
	late := 0
	for seed := range uint64(200) {
		r, a, random := newRig(t, usualIntervalMs), launch(1, 1, 1), rand.New(rand.NewPCG(seed, 5))
		a.Left, a.NoRedirect = terms.Size, true
		r.echo(a)
		want, got := map[model.Percent]int64{}, map[model.Percent]int64{}
		for step := range 12 {
			r.pass(usualIntervalMs)
			rise, last := 1+random.Int64N(1000), step == 11
			// A restart loses the tracker id, and only its reply can prove the lower counters.
			mayRestart := a.Event == model.EventNone && !last && a.Downloaded > 2*rise
			if a.Event = model.EventNone; mayRestart && random.IntN(3) == 0 {
				a.Event, a.Downloaded, a.Echo = model.EventStarted, 0, model.Receipt{}
			}
			a.Downloaded, a.Uploaded, a.Left = a.Downloaded+rise, a.Downloaded+rise, a.Left-rise
			a.Terms.DownPercent = []model.Percent{0, 50, 100}[random.IntN(3)]
			want[a.Terms.DownPercent] += rise
			r.echo(a)
			r.restart()
			counted := r.downloads()
			if len(counted) == 0 {
				late++
			}
			for percent, bytes := range counted {
				got[percent] += bytes
			}
		}
		if !maps.Equal(got, want) {
			t.Errorf("seed %d: the bytes by multiplier are %v, and not %v", seed, got, want)
		}
	}
	if late == 0 {
		t.Error("no bytes were counted late")
	}
}

// The download is 1000 bytes in two runs, and the last report of the first comes after the snatch.
func TestAnEarlierRunOfAFreeDownloadStaysFreeAfterItsSnatch(t *testing.T) {
	r, first := newSiteRig(t), peerOf(1, 1)
	second := first
	second.PeerID[19] = 'x'
	r.grantToken()
	r.send(saying(first, model.EventStarted, 0, 0, 1000), 0)
	r.send(saying(second, model.EventStarted, 0, 0, 700), 0)
	r.send(saying(second, model.EventCompleted, 0, 700, 0), 0)
	r.tokens()
	r.send(saying(first, model.EventStopped, 0, 300, 700), 0)
	r.expectDownloads(map[int64]int64{0: 1000})
}
