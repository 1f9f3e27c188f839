package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// A thief's announce that was on its way when the passkey was replaced lists its peer again. The
// next trial is booked to the new passkey, whose bets convict, and must not be the thief's to win.
func TestAReplacedPasskeyWinsNoBet(t *testing.T) {
	for _, replaced := range []bool{false, true} {
		h := newHearing(t, 512)
		h.says(0)
		h.dialled()
		h.says(3 * 512)
		call(h.rig, torrent.Unlist, model.Unlistings{{Number: 1, Member: 1}})
		h.pass(1)
		h.announceAs(1, tried, h.uploaded, 0)
		if !h.assign() || len(h.tasks()) != 1 {
			t.Fatal("no trial opened")
		}
		h.dialled()
		h.pass(60_000)
		h.mustAnnounce(&model.Announce{
			Member: 1, PeerID: model.PeerID{1}, Addr: tried, Uploaded: h.uploaded + 3*512, Terms: terms, CountOnly: replaced, OldPasskey: replaced,
		})
		if trials, _ := h.results(); len(trials) != 2 || trials[1].Claimed != 3*512 || trials[1].Spoiled != replaced {
			t.Errorf("replaced %v: got %+v", replaced, trials)
		}
	}
}
