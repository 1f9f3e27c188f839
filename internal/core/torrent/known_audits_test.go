package torrent_test

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

func TestKnownBugASessionThatOwedSixteenWindowsIsNotWaitedFor(t *testing.T) {
	knownbug.Expect(t, claimAfterArrears(t, "w"), "a claim is sealed as complete without two reports of a session that reports on")
}

func TestKnownBugADecoyThatClaimsAByteDrawsEveryTrial(t *testing.T) {
	h := &hearing{rig: newRig(t, trialIntervalMs), drawn: 64}
	decoy := model.Announce{Member: 1, PeerID: model.PeerID{0xde}, Key: 0xdec0, Addr: netip.AddrPortFrom(tried.Addr(), 6999), Terms: terms}
	both := func() {
		h.says(100)
		h.pass(2)
		decoy.Uploaded++
		h.mustAnnounce(&decoy)
	}
	for range 3 {
		both()
		h.pass(trialIntervalMs)
	}
	both()
	if !h.assign() {
		t.Fatal("the trial is declined")
	}
	tasks := h.tasks()
	if len(tasks) != 1 {
		t.Fatalf("the witness is told %+v", tasks)
	}
	knownbug.Expect(t, slices.Contains(tasks[0].Dial, tried), "the witness dials %v, and the upload is claimed at %v", tasks[0].Dial, tried)
}
