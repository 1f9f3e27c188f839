package replica

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// The figures are for all three Hosts, with the test's own network and disks. Most are the Raft library's.
func TestAllocationsComeWithBeatsAndNotWithAnnounces(t *testing.T) {
	const shards, allocationsPerBeatMax = 12, 3300
	c := newTestCluster(t, shards)
	var got outcomes
	done, command, sent := got.done, make([]byte, 130), 0
	perBeat := func(announces int) float64 {
		beat := func() {
			for range announces {
				c.nodes[sent%3].Submit(fsm.NewGroup(fsm.KindTorrent, sent/3%shards), Bulk, command, done)
				sent++
			}
			c.run(periodMax, periodMax/4)
		}
		for range 20 {
			beat()
		}
		return testing.AllocsPerRun(25, beat)
	}
	few, many := perBeat(3*shards), perBeat(23*shards)
	if perAnnounce := (many - few) / (20 * shards); few > allocationsPerBeatMax || perAnnounce > 0.1 || got.served < sent-23*shards {
		t.Errorf("a beat makes %.0f allocations, and each further announce %.2f; of %d, got %+v", few, perAnnounce, sent, got)
	}
}
