package node

import (
	"context"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/panics"
)

func (n *node) spreadGhosts(ctx context.Context) {
	period := func() time.Duration { return time.Duration(n.directory.Policy().WindowMs/2) * time.Millisecond }
	n.whileLeading(ctx, fsm.Directory, "ghosts", period, func() error {
		if policy := n.directory.Policy(); !policy.Follows(model.Canaries) || len(n.directory.Hosts()) == 0 {
			return nil
		}
		return pipeline.SpreadGhosts(n.cluster, panics.Together, n.layout, new(n.directory.Policy()))
	})
}
