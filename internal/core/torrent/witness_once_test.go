package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

func TestANodesOwnRepeatOfAJoinIsNoSecondStay(t *testing.T) {
	for _, second := range []uint64{1, 2} {
		w := newWitnessed(t)
		join := torrent.WitnessEvents{{Host: 1, Witness: "w", InfoHash: hashOf(1), Join: &model.WitnessJoin{Addr: addrOf(1000)}}}
		w.must(torrent.WitnessOnce(w.rig, group, 1, join, stillThere))
		stampMs := w.nowMs + 3_600_000
		w.wait(5)
		atMs := w.claim()
		w.wait(5)
		w.must(torrent.WitnessOnce(w.rig, group, second, join, stillThere))
		w.wait(60)
		w.report(1, stampMs, stampMs+60_000, true)
		if w.wait(600); w.lacksReports(atMs) != (second != 1) {
			t.Errorf("after requests 1 and %d, the claim lacks a report: %t", second, second == 1)
		}
	}
}
