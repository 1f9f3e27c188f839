package torrent_test

import (
	"fmt"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// The client's started is lost, and so is the reply to its first announce, which it sends again.
func TestARepeatOfAFirstAnnounceLosesNoLaterRise(t *testing.T) {
	const first, last = 500, 11_700
	for name, c := range map[string]struct {
		begin func(t *testing.T, prefix string) (*relaunchRig, *model.Announce)
		// least is what must count besides the rise after the repeat, if that repeats the first announce's counters.
		least int64
	}{
		"a relaunch": {least: first, begin: func(t *testing.T, prefix string) (*relaunchRig, *model.Announce) {
			r := newRelaunchRig(t, prefix)
			return r, r.next()
		}},
		"a relaunch soon after a move": {least: first, begin: func(t *testing.T, prefix string) (*relaunchRig, *model.Announce) {
			r := &relaunchRig{newSiteRig(t), peerOf(1, 1)}
			copy(r.last.PeerID[:], prefix)
			r.importPeers(peerOf(2, 1))
			r.pass(3 * usualIntervalMs)
			r.run()
			return r, r.next()
		}},
		"a new peer": {begin: func(t *testing.T, prefix string) (*relaunchRig, *model.Announce) {
			r := &relaunchRig{newSiteRig(t), peerOf(1, 1)}
			copy(r.last.PeerID[:], prefix)
			return r, &r.last
		}},
		"an imported peer": {least: first - 100, begin: func(t *testing.T, prefix string) (*relaunchRig, *model.Announce) {
			r := &relaunchRig{newSiteRig(t), peerOf(1, 1)}
			copy(r.last.PeerID[:], prefix)
			r.importPeers(saying(r.last, periodic, 100, 0, 0))
			return r, &r.last
		}},
	} {
		for _, prefix := range []string{libtorrent, transmission, transmission4} {
			for _, repeat := range []int64{first, first + 100} {
				for _, afterMs := range []int64{1000, 60_000, 200_000} {
					t.Run(fmt.Sprintf("%s of %s with %d after %d ms", name, prefix, repeat, afterMs), func(t *testing.T) {
						r, a := c.begin(t, prefix)
						r.pass(usualIntervalMs)
						*a = saying(*a, periodic, first, 0, 0)
						r.mustAnnounce(new(*a))
						r.pass(afterMs)
						a.Uploaded = repeat
						r.echo(a)
						for _, uploaded := range []int64{2100, 5300, last} {
							r.say(a, periodic, uploaded)
						}
						least, most := c.least+last-repeat, c.least+last-first
						if name == "a relaunch" || prefix == libtorrent {
							least = most // otherwise the repeat may be an older tier's, whose excess another tracker has paid
						}
						if got := r.totals().uploaded; got < least || got > most {
							t.Errorf("counted %d, want %d to %d", got, least, most)
						}
					})
				}
			}
		}
	}
}

func TestALateCopyWithoutBytesChangesNoListing(t *testing.T) {
	for _, last := range []model.Event{stop, model.EventCompleted} {
		r := &relaunchRig{newSiteRig(t), peerOf(1, 1)}
		a := &r.last
		copy(a.PeerID[:], "-BI3700-")
		a.Left = 2000
		r.say(a, start, 0)
		late := saying(*a, periodic, 0, 0, a.Left)
		r.say(a, periodic, 0)
		a.Downloaded, a.Left = 1000, 1000
		r.say(a, periodic, 10)
		a.Downloaded, a.Left = 2000, 0
		r.say(a, last, 20)
		r.pass(usualIntervalMs / 2)
		want := r.mustAnnounce(new(started(peerOf(2, 1))))
		r.mustAnnounce(&late)
		if got := r.mustAnnounce(new(peerOf(2, 1))); got.Seeders != want.Seeders || got.Leechers != want.Leechers {
			t.Errorf("after %v, %d seeders and %d leechers have become %d and %d", last, want.Seeders, want.Leechers, got.Seeders, got.Leechers)
		}
	}
}
