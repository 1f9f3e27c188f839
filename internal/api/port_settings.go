package api

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/overview"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

const portSettingsPoll = 250 * time.Millisecond

// notePortSettings tells the cluster of this node's, as soon as it can.
func (s *Service) notePortSettings(ctx context.Context) {
	for s.PortSettings != nil && sleep.For(ctx, portSettingsPoll) {
		if s.needRule(model.RememberedPorts) != nil || !s.Cluster.Ready() {
			continue
		}
		status, err := s.currentStatus()
		if err != nil || s.forgetRemovedPortSettings() != nil {
			continue
		}
		own := s.PortSettings()
		for i := range status.Nodes {
			own.Founders = append(own.Founders, uint64(status.Nodes[i].ID))
		}
		if _, err := directory.NotePortSettings.Call(s.Cluster, fsm.Directory, &own); err == nil {
			return
		}
	}
}

// forgetRemovedPortSettings keeps a retired node from counting among those that a new one is compared with.
func (s *Service) forgetRemovedPortSettings() error {
	removed := s.Directory.PortSettings() // before the roster, which then has every node that was added
	if len(removed) == 0 {
		return nil
	}
	status, err := s.currentStatus()
	if err != nil {
		return err
	}
	for i := range status.Nodes {
		delete(removed, uint64(status.Nodes[i].ID))
	}
	for node := range removed {
		if _, err := directory.NotePortSettings.Call(s.Cluster, fsm.Directory, &directory.PortSettings{Node: node, Removed: true}); err != nil {
			return err
		}
	}
	return nil
}

// CheckPortSettings fails if this node must not serve announces, by its copy of the directory.
func (s *Service) CheckPortSettings() error {
	if s.PortSettings == nil {
		return nil
	}
	if lost := s.Directory.PortSettings().LostBy(new(s.PortSettings())); len(lost) > 0 {
		return fmt.Errorf("%w: this node was set up without %s", fsm.ErrUnavailable, strings.Join(lost, ", "))
	}
	return nil
}

func (s *Service) lostPortSettings(status *overview.Status) (repairs []Repair) {
	ports := s.Directory.PortSettings()
	for i := range status.Nodes {
		if lost := ports.Lost(uint64(status.Nodes[i].ID)); len(lost) > 0 {
			repairs = append(repairs, Repair{Problem: fmt.Sprintf("%s was set up without %s, which the cluster has used so far, and so serves no announces. "+
				"Add that to its node.toml, or name it in dropped_settings at the top, and restart it.", nameOf(&status.Nodes[i]), strings.Join(lost, ", "))})
		}
	}
	return repairs
}
