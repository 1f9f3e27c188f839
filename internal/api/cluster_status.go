package api

import (
	"fmt"
	"slices"

	"github.com/lanternhold/lanternhold/internal/cluster/overview"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// ClusterStatus is the cluster as the answering node sees it.
type ClusterStatus struct {
	overview.Status
	overview.Tolerance
	fsm.Layout
	FrontEndList
	FeatureLevel model.Level `json:"feature_level" help:"The feature level whose rules apply. It rises by itself once every node's build has a higher one, unless a node holds the upgrade."`
	Loading      bool        `json:"loading" help:"Whether the setting of that name has every announce told to try again."`
	Repairs      []Repair    `json:"repairs" help:"What an operator needs to do, most urgent first."`
}

// PartialRefusal says where announces fail although the node is ready, if they do anywhere.
func (s ClusterStatus) PartialRefusal() string {
	switch {
	case !s.Ready:
	case s.Loading:
		return "while a site is being loaded"
	case s.ShardsDown > 0:
		return fmt.Sprintf("on %d of %d torrent shards", s.ShardsDown, s.TorrentShards)
	case slices.ContainsFunc(s.Nodes, servesExpired), slices.ContainsFunc(s.FrontEnds, func(f FrontEnd) bool { return f.CertificateExpired }):
		return "where the certificate has expired"
	}
	return ""
}

// Repair is a problem and, where one helps, the command for it.
type Repair struct {
	Problem string `json:"problem"`
	Command string `json:"command,omitempty"`
}

// GetCluster answers also without a quorum.
var GetCluster = operation("cluster.status", "GET /v1/cluster", ScopeReview, "Nodes, shards, leaders and lag, as this node sees them.",
	func(c call, _ *None) (ClusterStatus, error) {
		status, err := c.Cluster.Status()
		policy, frontEnds := c.Directory.Policy(), c.frontEnds()
		repairs := slices.Concat(c.RepairsFor(&status), c.lostPortSettings(&status), frontEnds.repairs(), c.rotationRepairs(&status))
		loading := c.Directory.Settings().Loading
		if loading {
			repairs = append(repairs, Repair{Problem: "The setting loading is on, so every announce is told to try again. If no move is running, finish the one that was begun (docs/site.md)."})
		}
		return ClusterStatus{status, status.Tolerance(), c.Layout(), frontEnds, policy.FeatureLevel(), loading, repairs}, err
	}, offline)

// RaiseLevel switches the cluster to a feature level. Every node must have it.
func (s *Service) RaiseLevel(level model.Level) error {
	act := directory.RaisingAct(level, fmt.Sprintf("every node has feature level %d", level))
	return s.watchman().CountAcross(func() error { return do(call{Service: s, act: act}, directory.RaiseTo(level), &codec.Empty{}) })
}
