package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

func TestALostStopEndsOnlyAPeerThatHasNotBeenHeardSinceTheRestore(t *testing.T) {
	r, stopped, heardAgain, unnamed := newRig(t, usualIntervalMs), seeder(1, 1), seeder(2, 2), seeder(3, 3)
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
