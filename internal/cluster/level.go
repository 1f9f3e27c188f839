package cluster

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

// A store has a feature level, and a build that lacks it refuses to open the store.
// Two nodes link only if their stores have the same level, and the one with the lower
// raises its own if its build allows. So nothing of a level reaches a disk that an
// older build would open, and such a build cannot join. The roster's leader is the
// first to raise its level, once every node in the roster runs a build that has it,
// and none holds the upgrade.
// A store below model.LevelMin is raised to that when it is opened.

// levelCheckEvery is how often the roster's leader looks whether all nodes are upgraded.
const levelCheckEvery = 500 * time.Millisecond

// Level returns the feature level of this node's store, and so of every node that it
// is linked to. Commands of that level may be logged.
func (n *Node) Level() model.Level { return n.engine.Load().mesh.Level() }

// raiseLevel takes the store, the links and the Host to a level, in that order.
func (e *engine) raiseLevel(level model.Level) {
	if level <= e.mesh.Level() {
		return
	}
	if err := e.store.RaiseLevel(level); err != nil {
		e.stop(fmt.Errorf("raising the feature level: %w", err))
		return
	}
	e.mesh.RaiseLevel(level)
	e.inbox.enqueue(func() { e.host.SetLevel(level) })
	e.logger.Info("the feature level is raised, and earlier releases can no longer run on this data directory", "feature_level", level)
}

func (e *engine) upgradeHold(isHeld bool) replica.UpgradeHold {
	if hold := e.node.config.UpgradeHold; hold != nil {
		return hold(isHeld)
	}
	return replica.NoHold
}

func (e *engine) renewUpgradeHold() {
	status, _ := ask(e, (*replica.Host).Status) // a node that has stopped knows of no hold
	hold := e.upgradeHold(slices.ContainsFunc(status.Nodes, func(n replica.NodeStatus) bool { return n.HoldsUpgrade }))
	e.inbox.enqueue(func() { e.host.HoldUpgrade(hold) })
}

func blocksSwitch(n replica.NodeStatus) bool {
	return !n.Reachable || n.Level < model.LevelMax || n.HoldsUpgrade
}

// awaitUpgrade raises the level once every node has this build's, and none holds the upgrade.
func (e *engine) awaitUpgrade() {
	for e.mesh.Level() < model.LevelMax && sleep.For(e.ctx, levelCheckEvery) {
		e.renewUpgradeHold()
		if !e.groups[fsm.Roster].leads.Load() {
			continue
		}
		// The barrier shows that this node still leads, and that it knows of every node.
		if _, err := e.call(fsm.Roster, replica.Barrier, nil); err != nil {
			continue
		}
		status, err := ask(e, (*replica.Host).Status)
		if err == nil && !slices.ContainsFunc(status.Nodes, blocksSwitch) {
			e.raiseLevel(model.LevelMax)
		}
	}
}
