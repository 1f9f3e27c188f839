package torrent_test

import (
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// playEqualRuns has a client without tracker ids run twice, and its member's discount end in the second run.
// In one history that run reports what the first did. In the other, it is a copy of the first's announce that arrives then.
func playEqualRuns(t *testing.T, copied bool) (heard []model.Announce, charged int64) {
	const intervalMs = 4000
	r, percent := newRig(t, intervalMs), model.Percent(50)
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
	percent = 100
	say(periodic, 370)
	say(periodic, 660)
	say(stop, 950)
	return heard, r.charged()
}

// The charge is right for the copy, and is what a lost announce would have cost.
func TestKnownBugAnAnnounceThatEqualsAnEarlierRunsIsPricedByTheNext(t *testing.T) {
	copies, forCopy := playEqualRuns(t, true)
	own, charged := playEqualRuns(t, false)
	if !slices.Equal(copies, own) || forCopy != 250+950 {
		t.Fatalf("the requests differ, or a copy leaves a charge of %d", forCopy)
	}
	knownbug.Expect(t, charged, knownbug.Bound[int64]{Right: 250 + 150 + 650, Worst: forCopy}, "%d bytes are charged", charged)
}
