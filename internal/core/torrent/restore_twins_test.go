package torrent_test

import (
	"bytes"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

type outcomeOfRun struct{ snatches, listed, tokens int }

// acrossARestore plays a history twice, and the second time a restore loses its middle part.
// It returns the true outcome, and the state of the restored shard.
func acrossARestore(t *testing.T, middle, end func(*siteRig, *runningClient)) (truth outcomeOfRun, restored []byte) {
	var hash model.InfoHash
	play := func(middle func(*siteRig, *runningClient)) *siteRig {
		r := newSiteRig(t)
		r.grantToken()
		leecher := r.launch("-qB4520-", 1)
		hash = leecher.say(start, 0, 1000).InfoHash
		leecher.say(periodic, 900, 100)
		middle(r, leecher)
		end(r, leecher)
		return r
	}
	whole := play(middle)
	truth = outcomeOfRun{int(whole.totals().snatches), len(whole.listedPeersOf(hash).Peers), whole.tokens()}
	return truth, play(func(r *siteRig, _ *runningClient) { r.restore(100, 60_000) }).shard.Snapshot(nil)
}

func waits(*siteRig, *runningClient) {}

func givesUp(_ *siteRig, leecher *runningClient) { leecher.say(stop, 900, 100) }

func TestAfterARestoreAClientThatStoppedLooksLikeOneThatAwaitsItsInterval(t *testing.T) {
	ended, first := acrossARestore(t, givesUp, waits)
	live, second := acrossARestore(t, waits, waits)
	if ended.listed != 0 || live.listed != 1 || !bytes.Equal(first, second) {
		t.Errorf("%+v and %+v are right, and the states are alike: %t", ended, live, bytes.Equal(first, second))
	}
}

func TestAfterARestoreAFinishedDownloadLooksLikeOneThatWasFinishedElsewhere(t *testing.T) {
	seeds := func(r *siteRig, _ *runningClient) { r.launch("-qB4520-", 2).say(start, 0, 0) }
	here, first := acrossARestore(t, func(_ *siteRig, leecher *runningClient) {
		leecher.say(completed, 1000, 0)
		leecher.say(stop, 1000, 0)
	}, seeds)
	elsewhere, second := acrossARestore(t, givesUp, seeds)
	if here != (outcomeOfRun{snatches: 1, listed: 1}) || elsewhere != (outcomeOfRun{listed: 1, tokens: 1}) || !bytes.Equal(first, second) {
		t.Errorf("%+v and %+v are right, and the states are alike: %t", here, elsewhere, bytes.Equal(first, second))
	}
}
