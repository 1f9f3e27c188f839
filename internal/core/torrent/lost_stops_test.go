package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

func TestALostStopEndsOnlyAPeerThatHasNotBeenHeardSinceTheRestore(t *testing.T) {
	r, stopped, heardAgain, unnamed := newRig(t, usualIntervalMs), seeder(1, 1), seeder(1, 2), seeder(1, 3)
	ends := torrent.EndedPeers{
		{Member: stopped.Member, InfoHash: stopped.InfoHash, PeerID: stopped.PeerID},
		{Member: heardAgain.Member, InfoHash: heardAgain.InfoHash, PeerID: heardAgain.PeerID},
	}
	listedAfterEnds := func() int {
		call(r, torrent.EndRestoredPeers, ends)
		return len(r.listedPeersOf(stopped.InfoHash).Peers)
	}
	r.mustAnnounce(stopped)
	r.mustAnnounce(heardAgain)
	r.mustAnnounce(unnamed)
	if listed := listedAfterEnds(); listed != 3 {
		t.Errorf("without a restore, %d of 3 peers stay", listed)
	}
	r.restore(100, 60_000)
	heardAgain.Uploaded++
	r.mustAnnounce(heardAgain)
	if listed := listedAfterEnds(); listed != 2 {
		t.Errorf("%d peers are listed, and only one of 3 has ended", listed)
	}
}

func TestADownloadThatARestoreLostWholeMakesItsSnatchOnce(t *testing.T) {
	const wholeBytes = 1 << 40 // at least the torrent
	for name, c := range map[string]struct {
		client     string
		restored   bool
		laterMs    int64
		downloaded int64
		snatches   int64
	}{
		"a measured client":      {"-qB4520-", true, 0, 1, 1},
		"a seeder":               {"-qB4520-", true, 0, 0, 0},
		"an unmeasured client":   {"-XX0001-", true, 0, 1, 0},
		"without a restore":      {"-qB4520-", false, 0, 1, 0},
		"long after the restore": {"-qB4520-", true, 3 * usualIntervalMs, 1, 0},
	} {
		r := newSiteRig(t)
		r.grantToken()
		if c.restored {
			r.restore(100, 60_000)
		}
		r.pass(c.laterMs)
		client := r.launch(c.client, 1)
		client.say(periodic, c.downloaded*wholeBytes, 0)
		client.say(stop, c.downloaded*wholeBytes, 0)
		if snatches, tokens := r.totals().snatches, int64(r.tokens()); snatches != c.snatches || tokens != 1-c.snatches {
			t.Errorf("%s: %d snatches and %d tokens", name, snatches, tokens)
		}
	}
}
