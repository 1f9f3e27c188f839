// Package held has the workflows on held upload: a member's statement, the links that open it, and staff's release in bulk.
// Package api gives them their routes.
package held

import (
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Cluster is what the workflows need of a node, for one request.
type Cluster struct {
	Caller fsm.Caller
	// Background takes its place for the steps of a release.
	Background fsm.Caller
	// Directory is the node's copy, which must be current.
	Directory *directory.Directory
	Layout    fsm.ShardMap
	NowMs     int64
	// Epoch changes with a restore.
	Epoch uint64
	// Forecast is reprice.Cluster's.
	Forecast func(shard fsm.Group, paid ledger.Releasables) (map[model.MemberID]int64, error)
}
