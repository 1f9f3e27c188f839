package replica

import (
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

func TestAReplicaThatIsBehindIsNoPromptSourceOfHistory(t *testing.T) {
	status := Status{Self: 1, Groups: []GroupStatus{{Group: fsm.Directory, Replicas: []MemberStatus{
		{Node: 1, Trust: Current, KeepsUp: true}, {Node: 2, Trust: Current}, {Node: 3, Trust: Current, KeepsUp: true},
	}}}}
	if got := status.PromptHolders(fsm.Directory); !slices.Equal(got, []roster.NodeID{3}) {
		t.Errorf("got %v", got)
	}
}
