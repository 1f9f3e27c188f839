package faultsim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// The random faults of TestTightSeeds seldom leave the cluster calm enough for this.
func TestANodeThatLacksReleasedEntriesStandsInDuringASplit(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		w := newWorld(rand.New(rand.NewPCG(seed, 1)), shape{
			nodes: 3, layout: fsm.Layout{TorrentShards: 1, MemberShards: 1}, splitsUpTo: 2, snapshotAfterBytes: 128, deadAfter: 30 * time.Second,
			tightness: tightness{saveDelayMax: 400 * time.Millisecond},
		}, flagOptions())
		err := w.direct(func(s *task) {
			s.require("the cluster has started", s.whole)
			s.startLoad()
			s.sleep(3 * time.Second)
			s.faultsUnderWay++
			changePlacesInASplit(s, s.nodes[seed%3])
			s.expect(s.counts["places_changed_in_splits"] == 1 && s.total("logs_released") > 0, "no split met released entries")
			s.heal()
			s.conclude()
		})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
