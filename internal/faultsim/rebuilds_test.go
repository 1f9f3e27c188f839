package faultsim

import (
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// A new member that began at a snapshot from before the split would make a child, of which it is no member.
func TestANodeThatIsRebuiltJustAfterASplitTakesNoPartInThat(t *testing.T) {
	t.Parallel()
	playSplitting(t, func(s *task) {
		s.nodes[2].kill()
		s.wantShards(2)
		s.require("the shard has split", func() bool { return s.layout.Splits == 1 })
		s.saveDelayMax = 5 * time.Second
		s.nodes[2].replaceMachine()
		for loaded := false; !loaded; s.sleep(time.Millisecond) {
			loaded = s.nodes[2].process.host.Inspect(s.layout.TorrentGroups()[0], func(m fsm.StateMachine, _ fsm.Stamp) {
				s.expect(fsm.LastSplit(m) == 1, "the new node begins before the split")
			})
		}
		s.saveDelayMax = 0
		s.require("the cluster is whole", s.whole)
	})
}
