package cluster

import (
	"maps"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

// A node looks for earlier entries this often at first, since the next may be stopped as soon as it serves. It goes on
// ever more slowly for refillFor, since a replica that catches up by a snapshot begins its tail anew.
const (
	refillFirst   = 20 * time.Millisecond
	refillSlowing = 20
	refillFor     = 5 * time.Minute
)

// refillTail asks each other node for the entries that a restart has lost; see replica.Host.RefillTail.
func (e *engine) refillTail() {
	answered := map[roster.NodeID]map[fsm.Group]fsm.Stamp{}
	for time.Since(e.started) < refillFor && sleep.For(e.ctx, max(refillFirst, time.Since(e.started)/refillSlowing)) {
		status, _ := ask(e, (*replica.Host).Status) // a node that has stopped knows no others
		for _, node := range status.Nodes {
			starts, _ := ask(e, (*replica.Host).TailStarts) // likewise
			if !node.Reachable || node.ID == status.Self || maps.Equal(starts, answered[node.ID]) {
				continue
			}
			if earlier, ok := e.fetchTails(node.ID, &tailRequest{LogRequest: LogRequest{After: starts}, earlier: true}); ok {
				answered[node.ID] = starts
				e.inbox.enqueue(func() { e.host.RefillTail(earlier) })
			}
		}
	}
}
