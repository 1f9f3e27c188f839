package replica

import "slices"

// UpgradeHold is a node's part in keeping the cluster below the feature level of its build.
type UpgradeHold uint8

// The parts that a node can have.
const (
	NoHold UpgradeHold = iota
	// OwnHold was set by the operator on this machine, and only ends there.
	OwnHold
	// InheritedHold was heard of from another node, so that a hold outlives the machines on which it was set.
	InheritedHold
	// FinishedHold was set by the operator on this machine. It ends every node's InheritedHold.
	FinishedHold
)

// HoldUpgrade changes Config.UpgradeHold.
func (h *Host) HoldUpgrade(hold UpgradeHold) { h.config.UpgradeHold = hold }

// markHolders sets HoldsUpgrade where the operator has yet to finish. An inherited hold shows only once no other is left.
func (h *Host) markHolders(nodes []NodeStatus) {
	holds := make([]UpgradeHold, len(nodes))
	for i := range nodes {
		if heard := h.nodeHeartbeatOf(nodes[i].ID); heard.Sequence > 0 {
			holds[i] = heard.info.UpgradeHold
		}
	}
	decided := slices.Contains(holds, OwnHold) || slices.Contains(holds, FinishedHold)
	for i, hold := range holds {
		nodes[i].HoldsUpgrade = hold == OwnHold || hold == InheritedHold && !decided
	}
}
