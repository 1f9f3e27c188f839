package deaths

import (
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
)

func TestAnotherNodesWordCountsOnlyForANodeThatNobodyHears(t *testing.T) {
	plan := &roster.Plan{Nodes: []roster.Node{{ID: 1}}}
	for name, c := range map[string]struct {
		signs Signs
		dead  bool
	}{
		"never heard":             {Signs{Silent: 6 * time.Second, Unheard: true}, true},
		"not yet for long enough": {Signs{Silent: 4 * time.Second, Unheard: true}, false},
		"heard since the start":   {Signs{Silent: 6 * time.Second}, false},
		"heard by a third":        {Signs{Silent: 6 * time.Second, Unheard: true, HeardByOthers: true}, false},
	} {
		signs := Signs{Unheard: true}
		w := NewWatch(30*time.Second, func(roster.NodeID) Signs { return signs })
		w.Hear(plan, Silences{1: 25 * time.Second})
		signs = c.signs
		if _, due := w.Due(plan, signs.Silent); due != c.dead {
			t.Errorf("%s: a mark is due: %t", name, due)
		}
	}
}

func TestANodeThatHasJustStartedPassesASilenceOnAndMarksNobody(t *testing.T) {
	plan := &roster.Plan{Nodes: []roster.Node{{ID: 1}}}
	w := NewWatch(30*time.Second, func(roster.NodeID) Signs { return Signs{Silent: time.Second, Unheard: true} })
	w.Hear(plan, Silences{1: time.Hour})
	if _, due := w.Due(plan, time.Second); due || w.Tell(plan)[1] != time.Hour {
		t.Errorf("a mark is due: %t, and it tells %v", due, w.Tell(plan))
	}
}
