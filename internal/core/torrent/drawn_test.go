package torrent_test

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// Member 1 seeds beside three others. In each interval a new leecher comes for 100 MB, and
// member 1 claims 200 MB if the two were shown to each other.
func TestADrawnIsolationHidesASeederInSevenIntervalsOfTen(t *testing.T) {
	const intervals, lacked = 200, 100_000_000
	h := &hearing{rig: newRig(t, trialIntervalMs)}
	addr := func(member int) netip.AddrPort { return netip.AddrPortFrom(tried.Addr(), uint16(member)) }
	h.says(0)
	call(h.rig, torrent.Assign, torrent.Assignments{{
		ID: 1, Kind: model.AuditIsolation, Member: 1, Seed: 7, Period: model.Period{ToMs: h.nowMs + (intervals+1)*trialIntervalMs},
	}})
	var open []model.MemberID
	var rise int64
	for leecher := 10; leecher < 10+intervals; leecher++ {
		for other := 2; other <= 4; other++ {
			h.announceAs(model.MemberID(other), addr(other), 0, 0)
		}
		h.says(rise)
		shown := h.announceAs(model.MemberID(leecher), addr(leecher), 0, lacked)
		seesSeeder := slices.ContainsFunc(slices.Collect(slices.Chunk(shown.Peers4, 6)), func(peer []byte) bool { return peer[4] == 6881>>8 })
		if own := h.announceAs(1, tried, h.uploaded, 0); seesSeeder != (own.Leechers == 1) || seesSeeder != (len(own.Peers4) > 0) {
			t.Fatalf("leecher %d sees the seeder: %v, and the seeder is told %+v", leecher, seesSeeder, own)
		}
		rise = 0
		if seesSeeder {
			open, rise = append(open, model.MemberID(leecher)), 2*lacked
		}
		stop := model.Announce{Member: model.MemberID(leecher), PeerID: model.PeerID{byte(leecher)}, Addr: addr(leecher), Event: model.EventStopped, Left: lacked}
		h.mustAnnounce(&stop)
	}
	h.says(rise)
	trials, _ := h.results()
	var excesses []model.MemberID
	for _, trial := range trials {
		if trial.Shown && trial.Received == lacked {
			excesses = append(excesses, trial.Leechers...)
		}
	}
	if len(open) < 45 || len(open) > 75 || len(trials) != len(open) || !slices.Equal(excesses, open) {
		t.Errorf("the intervals of leechers %v were open, and %d results name %v", open, len(trials), excesses)
	}
}
