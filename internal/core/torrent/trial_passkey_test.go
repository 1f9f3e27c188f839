package torrent_test

import (
	"net/netip"
	"slices"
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

// A thief that is dialled reads the length, and can download a multiple of it from the owner.
func TestATrialDialsNothingThatWasHeardUnderAnotherPasskey(t *testing.T) {
	const stolen, renewed model.PasskeyTag = 111, 222
	thief := netip.MustParseAddrPort("[2001:db8:66::1]:6881")
	for name, thiefID := range map[string]model.PeerID{"on the owner's record": {1}, "as a peer of its own": {2}} {
		h := &hearing{rig: newRig(t, trialIntervalMs), drawn: 64, number: 1}
		says := func(id model.PeerID, addr netip.AddrPort, passkey model.PasskeyTag) {
			h.pass(60_000)
			h.mustAnnounce(&model.Announce{Member: 1, PeerID: id, Addr: addr, Terms: terms, Authorization: model.Authorization{Passkey: passkey.Hash()}})
		}
		says(model.PeerID{1}, tried, stolen)
		trial := h.assignment()
		trial.Passkey = renewed
		call(h.rig, torrent.Assign, torrent.Assignments{trial})
		h.pass(trialIntervalMs / 2)
		says(thiefID, thief, stolen)
		early := h.tasks()
		h.pass(trialIntervalMs / 2)
		says(model.PeerID{1}, tried, renewed)
		if tasks := h.tasks(); len(early) > 0 || len(tasks) != 1 || !slices.Equal(tasks[0].Dial, []netip.AddrPort{tried}) {
			t.Errorf("%s: the witness is told %+v, and then %+v", name, early, tasks)
		}
	}
}
