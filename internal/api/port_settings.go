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

func (s *Service) lostPortSettings(status *replica.Status) (repairs []Repair) {
	ports := s.Directory.PortSettings()
	for i := range status.Nodes {
		if lost := ports.Lost(uint64(status.Nodes[i].ID)); len(lost) > 0 {
			repairs = append(repairs, Repair{Problem: fmt.Sprintf("%s was set up without %s, which the cluster has used so far. Add that to its node.toml "+
				"and restart it. If the change is meant, restart it as it is.", nameOf(&status.Nodes[i]), strings.Join(lost, ", "))})
		}
	}
	return repairs
}
