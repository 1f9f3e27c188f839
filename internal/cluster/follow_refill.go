package cluster

import (
	"maps"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

// A tail begins anew when its node starts, and when a replica is sent a snapshot. The node then looks for earlier entries this often
// at first, since their holder may be stopped as soon as it serves. It goes on ever more slowly for refillFor.
const (
	refillFirst   = 20 * time.Millisecond
	refillSlowing = 20
	refillFor     = 5 * time.Minute
	// refillWatch is how soon it notices a snapshot.
	refillWatch = 500 * time.Millisecond
)

// refillTail fetches the entries that a restart or a snapshot has left out of the tail; see replica.Host.RefillTail.
func (e *engine) refillTail() {
	answered := map[roster.NodeID]map[fsm.Group]fsm.Stamp{}
	began, looked, snapshots := e.started, e.started, uint64(0)
	pause := func() time.Duration { return max(refillFirst, looked.Sub(began)/refillSlowing) }
	for sleep.For(e.ctx, min(refillWatch, pause())) {
		if count, _ := ask(e, func(h *replica.Host) uint64 { return h.Count("snapshots_installed") }); count > snapshots {
			began, snapshots = time.Now(), count
		}
		if time.Since(began) < refillFor && time.Since(looked) >= pause() {
			looked = time.Now()
			e.fetchEarlierTails(answered)
		}
	}
}

// fetchEarlierTails asks each other node, unless that has answered for the same starts before.
func (e *engine) fetchEarlierTails(answered map[roster.NodeID]map[fsm.Group]fsm.Stamp) {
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
