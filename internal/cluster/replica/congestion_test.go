package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
)

func TestAnnouncesWaitForAJammedLinkAndOtherRequestsDoNot(t *testing.T) {
	for _, test := range []struct {
		name string
		// The lists name the nodes to which the leader's and the asker's links are congested.
		ofLeader, ofAsker []string
		leaderAsks, waits bool
	}{
		{name: "on the way to the leader", ofAsker: []string{"leader"}, waits: true},
		{name: "on the way back", ofLeader: []string{"asker"}, waits: true},
		{name: "to both followers", ofLeader: []string{"asker", "other"}, leaderAsks: true, waits: true},
		{name: "to a follower that is not needed", ofLeader: []string{"other"}, ofAsker: []string{"other"}},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newTestCluster(t, 1)
			leader, asker := c.roles()
			other := c.nodes[slices.IndexFunc(c.nodes, func(n *testNode) bool { return n != leader && n != asker })]
			ids := map[string]roster.NodeID{"leader": leader.config.Self, "asker": asker.config.Self, "other": other.config.Self}
			for n, names := range map[*testNode][]string{leader: test.ofLeader, asker: test.ofAsker} {
				for _, name := range names {
					n.jams = append(n.jams, ids[name])
				}
			}
			from := asker
			if test.leaderAsks {
				from = leader
			}
			var announces, others outcomes
			from.Submit(shard, Bulk, []byte("announce"), announces.done)
			from.Submit(shard, Command, []byte("report"), others.done)
			from.Submit(shard, Query, nil, others.done)
			c.run(resendAfter+time.Second, tickInterval)
			if waited := announces.served == 0; waited != test.waits || announces.refused != nil || others.served != 2 {
				t.Fatalf("while jammed, the announce came to %+v and the others to %+v", announces, others)
			}
			leader.jams, asker.jams = nil, nil
			c.run(time.Second, tickInterval)
			if announces.served != 1 {
				t.Fatalf("afterwards the announce came to %+v", announces)
			}
		})
	}
}
