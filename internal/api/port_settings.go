package api

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

const portSettingsPoll = 250 * time.Millisecond

// notePortSettings tells the cluster of this node's, as soon as it can.
func (s *Service) notePortSettings(ctx context.Context) {
	for start := rand.Uint64(); s.PortSettings != nil && sleep.For(ctx, portSettingsPoll); {
		if s.needRule(model.RememberedPorts) != nil || !s.Cluster.Ready() {
			continue
		}
		own := s.PortSettings()
		own.Start = start
		if _, err := directory.NotePortSettings.Call(s.Cluster, fsm.Directory, &own); err == nil {
			return
		}
	}
}

func (s *Service) lostPortSettings(node *replica.NodeStatus) Repair {
	lost := s.Directory.PortSettings().Lost(uint64(node.ID))
	if len(lost) == 0 {
		return Repair{}
	}
	return Repair{Problem: fmt.Sprintf("was set up without %s, which the cluster has used so far. Add that to its node.toml and restart it. "+
		"If the change is meant, restart it as it is.", strings.Join(lost, ", "))}
}
