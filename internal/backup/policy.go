package backup

import (
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// policyHolder is the state machine of any group in a backup.
type policyHolder interface{ Policy() model.Policy }

// catchUp gives a directory the newest of the shards' policies, and reports whether it had missed that.
// Only a salvaged one can have, since a running cluster's is copied last.
func catchUp(d *directory.Directory, layout fsm.Layout, policyOf func(fsm.Group) model.Policy, nowMs int64) (missed bool) {
	for _, shard := range shardsInOrder(layout) {
		missed = d.CatchUpWith(policyOf(shard), nowMs) || missed
	}
	return missed
}
