package torrent_test

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

func TestKnownBugADecoyThatClaimsAByteEndsEveryTrial(t *testing.T) {
	h := &hearing{rig: newRig(t, trialIntervalMs), drawn: 64}
	decoy := model.Announce{Member: 1, PeerID: model.PeerID{0xde}, Key: 0xdec0, Addr: netip.AddrPortFrom(tried.Addr(), 6999), Terms: terms}
	follow := func() {
		h.pass(2)
		decoy.Uploaded++
		h.mustAnnounce(&decoy)
	}
	for range 3 {
		h.says(100)
		follow()
	}
	if !h.assign() {
		t.Fatal("the trial is declined")
	}
	h.says(100)
	if tasks := h.tasks(); len(tasks) != 1 || !slices.Contains(tasks[0].Dial, tried) {
		t.Fatalf("before the decoy's announce the witness is told %+v", tasks)
	}
	follow()
	tasks := h.tasks()
	knownbug.Expect(t, len(tasks) == 1 && slices.Contains(tasks[0].Dial, tried), "2 ms after the trial opened, the witness is told %+v", tasks)
}
