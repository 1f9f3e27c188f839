package endtoend_test

import (
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
	"github.com/lanternhold/lanternhold/internal/node/config"
)

// At the default interval the outboxes are emptied once a second, so the last announces are still in them at the crash.
func TestTheFirstReadAfterACrashHasTheLastAnnounces(t *testing.T) {
	t.Parallel()
	const members = 12
	slow := quick
	slow.Window, slow.Interval = config.Duration(30*time.Minute), config.Duration(30*time.Minute)
	cluster := localtest.Start(t, local.Options{Cluster: slow})
	s := newSite(t, &local.Description{Token: cluster.Token, Nodes: append([]local.Node(nil), cluster.Nodes...)})
	l := startLoad(s, members)
	l.awaitProgress(t)
	l.stopping.Store(true)
	l.running.Wait()
	for node := range cluster.Nodes {
		cluster.KillNode(node)
	}
	for node := range cluster.Nodes {
		if err := cluster.StartNode(node); err != nil {
			t.Fatal(err)
		}
	}
	for member := 1; member <= members; member++ {
		s.awaitMember(member, func(m api.Member) bool {
			if !m.Delayed && m.Claimed != l.totals[member] {
				t.Errorf("member %d has claimed %d of %d", member, m.Claimed, l.totals[member])
			}
			return !m.Delayed
		})
	}
}
