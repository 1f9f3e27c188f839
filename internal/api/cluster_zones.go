package api

import (
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// ReplicaCount is how many replicas each shard should have.
type ReplicaCount struct {
	Replicas roster.Replicas `json:"replicas" required:"" arg:"" help:"3, or 5 to outlive any two nodes."`
}

// SetReplicas returns once the plan has changed. The shards follow while they serve.
var SetReplicas = operation("cluster.replicas", "PUT /v1/cluster/replicas", ScopeAdmin, "Give every shard three replicas or five.",
	func(c call, r *ReplicaCount) (Done, error) {
		if err := r.Replicas.Check(); err != nil {
			return done(err)
		}
		if err := c.checkKnowsZones("replicas"); err != nil {
			return done(err)
		}
		return done(c.delegate(fsm.Roster, func(ticket fsm.Ticket) error {
			request := fsm.Ticketed[roster.Replicas, *roster.Replicas]{Ticket: ticket, Request: r.Replicas}
			if _, err := roster.SetReplicas.Call(c.Cluster, fsm.Roster, &request); err != nil {
				return err
			}
			return c.Cluster.Barrier(fsm.Roster) // so that this node's status shows the work that is left
		}))
	}, ofRoster)

// checkKnowsZones refuses a field that nodes of the earlier release could not read.
func (s *Service) checkKnowsZones(field string) error {
	if policy := s.Directory.Policy(); !policy.Follows(model.Zones) {
		return fsm.Refuse(fsm.Conflict, "%s: needs feature level %d, and the cluster is at level %d", field, model.Zones, policy.FeatureLevel())
	}
	return nil
}
