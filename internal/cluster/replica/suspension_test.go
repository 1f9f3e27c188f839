package replica

import (
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A voter with its own suspension in its log could be elected by a partner that lacks it, and then commit with that one alone.
func TestASuspensionNeverReachesItsVoter(t *testing.T) {
	c := newTestCluster(t, 2)
	mute := c.nodes[2]
	mute.queue = func(roster.NodeID, int, func()) {} // It still gets all that is sent to it.
	mute.Resign()
	// Its own groups get other leaders, which send it nothing until it answers. The rest go on sending it every entry.
	c.run(defaultDeadAfter+5*time.Second, tickInterval)
	for _, g := range mute.groups {
		if suspended := c.nodes[0].groupByName[g.name].members.Suspension.Voter; suspended != g.replica.state.ID {
			t.Errorf("%v has suspended %d", g.name, suspended)
		}
		if logged := g.replica.lastMembers().Suspension; logged.Voter != 0 {
			t.Errorf("%v has sent the voter its suspension, entry %d", g.name, logged.Index)
		}
	}
}

func TestASuspensionIsEncodedBesideASwap(t *testing.T) {
	for _, outgoing := range [][]ID{nil, changeIDs(0, 1, 2)} {
		in := membership{position: position{2, 9}, Voters: changeIDs(0, 1, 2), Outgoing: outgoing, Suspension: suspension{position{2, 7}, changeID(2)}}
		if outgoing != nil {
			in.Voters = changeIDs(0, 1, 3)
		}
		var out membership
		if err := codec.Decode(codec.Encode(&in), &out); err != nil || out.Suspension != in.Suspension || len(out.Outgoing) != len(outgoing) || len(out.Learners) != 0 {
			t.Errorf("%+v became %+v: %v", in, out, err)
		}
	}
}

func TestSilencesAreToldOnlyFromFeatureLevel7(t *testing.T) {
	c := newTestCluster(t, 1)
	c.nodes[2].queue = func(roster.NodeID, int, func()) {}
	c.run(5*time.Second, tickInterval)
	for level, want := range map[model.Level]int{model.Level6: 0, model.Level7: 1} {
		c.nodes[0].config.Level = level
		if told := c.nodes[0].describeSelf(1).Silences; len(told) != want {
			t.Errorf("at level %d it tells %v", level, told)
		}
	}
}
