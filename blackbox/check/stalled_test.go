package check

import (
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/blackbox/record"
)

func TestOnlySoundNodesStallAProbe(t *testing.T) {
	r := &record.Record{Probes: 3}
	ask := func(torrent int32, node uint8, at record.Time, outcome record.Outcome) {
		r.Attempts = append(r.Attempts, record.Attempt{Span: record.Span{From: at, To: at + 1}, Torrent: torrent, Node: node, Outcome: outcome})
	}
	for _, at := range []record.Time{12, 14} {
		ask(0, 0, at, record.TryAgain)
		ask(0, 2, at, record.Unreachable)
		ask(1, 1, at, record.TryAgain)
		ask(2, 1, at, record.TryAgain)
	}
	ask(1, 1, 16, record.Served)
	ask(2, 1, 5, record.Served)
	ask(2, 1, 25, record.Served)
	if stalled := StalledProbes(r, record.Fault{From: 10, To: 20, CutOff: []int{0}}); !slices.Equal(stalled, []int{2}) {
		t.Errorf("the stalled probes are %v", stalled)
	}
}
