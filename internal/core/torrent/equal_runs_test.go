package torrent_test

import (
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// playEqualRuns has a client without tracker ids run twice, and its member's multipliers change in the second run.
// In one history that run reports what the first did. In the other, it is a copy of the first's announce that arrives then.
func playEqualRuns(t *testing.T, copied bool, percent, later model.Percent) (heard []model.Announce, charged int64) {
	const intervalMs = 4000
	r := newRig(t, intervalMs)
	send := func(a model.Announce) {
		r.pass(intervalMs)
		a.Terms.DownPercent = percent
		r.mustAnnounce(new(a))
		heard = append(heard, a)
	}
	say := func(event model.Event, downloaded int64) {
		send(saying(peerOf(1, 1), event, 0, downloaded, 1000-downloaded))
	}
	say(start, 0)
	say(periodic, 300)
	say(stop, 500)
	say(start, 0) // it has lost its data
	if copied {
		send(heard[1])
	} else {
		say(periodic, 300)
	}
	r.restart()
	percent = later
	say(periodic, 370)
	say(periodic, 660)
	say(stop, 950)
	return heard, r.charged()
}

// The 300 bytes of that announce cost 50% in one history, and 100% in the other.
func TestAnAnnounceThatMayBeACopyGetsTheLowerOfTwoPrices(t *testing.T) {
	for _, c := range []struct {
		percent, later model.Percent
		want           int64
	}{{50, 100, 250 + 150 + 650}, {100, 50, 500 + 150 + 325}} {
		copies, forCopy := playEqualRuns(t, true, c.percent, c.later)
		own, charged := playEqualRuns(t, false, c.percent, c.later)
		if !slices.Equal(copies, own) || forCopy != c.want || charged != c.want {
			t.Errorf("the requests differ, or %d and %d bytes are charged for %d", forCopy, charged, c.want)
		}
	}
}

func TestACopyFromBeforeAPauseLeavesTheNextRunsPriceAlone(t *testing.T) {
	r := newRig(t, 4000)
	for i, a := range []model.Announce{
		saying(peerOf(1, 1), start, 0, 0, 1000), saying(peerOf(1, 1), periodic, 0, 300, 700), saying(peerOf(1, 1), stop, 0, 500, 500),
		saying(peerOf(1, 1), periodic, 0, 300, 700),
		saying(peerOf(1, 1), start, 0, 0, 500), saying(peerOf(1, 1), periodic, 0, 370, 130), saying(peerOf(1, 1), stop, 0, 400, 100),
	} {
		if r.pass(4000); i == 3 {
			a.Terms.DownPercent = 0
		}
		r.mustAnnounce(&a)
	}
	if charged := r.charged(); charged != 900 {
		t.Errorf("%d bytes are charged for 900", charged)
	}
}
