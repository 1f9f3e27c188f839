package torrent_test

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

func TestASecondPeerIDKeepsNoSeederFromItsTrials(t *testing.T) {
	for name, c := range map[string]struct {
		left, uploaded int64
	}{"a leecher": {1, 0}, "a seeder": {0, 0}, "a seeder with a large count": {0, 1 << 40}} {
		t.Run(name, func(t *testing.T) {
			h := &hearing{rig: newRig(t, trialIntervalMs), drawn: 64}
			both := func() {
				h.says(100)
				h.pass(2)
				decoy := model.Announce{Member: 1, PeerID: model.PeerID{0xde}, Key: 0xdec0, Addr: netip.AddrPortFrom(tried.Addr(), 6999), Left: c.left, Uploaded: c.uploaded, Terms: terms}
				h.mustAnnounce(&decoy)
			}
			both()
			found := call(h.rig, torrent.FindCandidates, torrent.CandidatesRequest{Members: []model.MemberID{1}, Limit: 1})
			if len(found) != 1 || !found[0].Seeds || found[0].Uploaded == 0 || !h.assign() {
				t.Fatalf("the planner is shown %+v, or the trial is declined", found)
			}
			both()
			if tasks := h.tasks(); len(tasks) != 1 || !slices.Equal(tasks[0].Dial, []netip.AddrPort{tried}) {
				t.Errorf("the witness is told %+v", tasks)
			}
		})
	}
}
