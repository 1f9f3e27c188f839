package cluster

import (
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

// settleEvery is short, so that the name is agreed about when the cluster first serves.
const settleEvery = 50 * time.Millisecond

// knowsEpoch is false while a restored cluster's name may still change, which would void the cursors handed out until then.
func (e *engine) knowsEpoch() bool {
	origin := e.mesh.Origin()
	return len(origin.Draws) == 0 || origin.Settled()
}

// settleEpoch has the roster choose one founder's draw as the name of a restore. The
// founders may start in any order, so the draws that a node knows cannot decide that.
func (e *engine) settleEpoch() {
	for !e.mesh.Origin().Settled() && sleep.For(e.ctx, settleEvery) {
		proposed := roster.RestoreName(e.mesh.Origin().Restore())
		if proposed == 0 || e.node.engine.Load() != e { // calls go through the node's present engine
			continue
		}
		agreed, err := roster.NameRestore.Call(e.node, fsm.Roster, &proposed)
		if err != nil {
			continue
		}
		if err := e.mesh.Settle(uint32(agreed)); err != nil {
			e.logger.Error("the roster names another restore than this node has met", "error", err)
		}
		return
	}
}
