package torrent_test

import "testing"

func TestASilentPeerLeavesSoonAfterElevenMinutesAtShortIntervals(t *testing.T) {
	const stepMs, listedMs, lateMsMax = 5000, 11 * 60_000, 30_000
	for phase := range int64(35) {
		r, a := newRig(t, 10_000), seeder(2, 2)
		r.mustAnnounce(seeder(1, 1))
		r.pass(phase * stepMs)
		r.mustAnnounce(a)
		var silentMs int64
		for ; len(r.listedPeersOf(a.InfoHash).Peers) > 0; silentMs += stepMs {
			r.pass(stepMs)
		}
		if silentMs < listedMs || silentMs > listedMs+lateMsMax {
			t.Errorf("a peer that came %d ms after its swarm began left after %d ms", phase*stepMs, silentMs)
		}
	}
}
