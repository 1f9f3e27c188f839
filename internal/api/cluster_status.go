package api

import (
	"fmt"
	"slices"
	"strings"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/machine"
)

// installedConfigFile is where the installation guide puts every node's configuration.
const installedConfigFile = "/etc/lanternhold/node.toml"

// ClusterStatus is the cluster as the answering node sees it.
type ClusterStatus struct {
	replica.Status
	machine.Layout
	CanLoseANode bool     `json:"can_lose_a_node" help:"Whether every shard would keep its majority if any one more node failed."`
	Repairs      []Repair `json:"repairs" help:"What an operator needs to do, most urgent first."`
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
		return ClusterStatus{status, c.Layout, canLoseANode(&status), c.repairsFor(&status)}, err
	}, offline)

func canLoseANode(status *replica.Status) bool {
	return len(status.Groups) > 0 && !slices.ContainsFunc(status.Groups, func(group replica.GroupStatus) bool {
		voters, current := 0, 0
		for _, r := range group.Replicas {
			if r.Voter {
				voters++
			}
			if r.Voter && r.Trust == replica.Current {
				current++
			}
		}
		return group.Leader == 0 || current-1 <= voters/2
	})
}

func (s *Service) repairsFor(status *replica.Status) []Repair {
	var urgent, others []Repair
	if lost := lostShards(status); len(lost) > 0 {
		urgent = append(urgent, Repair{Problem: fmt.Sprintf("%d shards, %s among them, have lost most of their copies, and what is left may lack "+
			"acknowledged writes. If this lasts and the disks cannot be put back, restore a backup into a new cluster (docs/backup.md).", len(lost), lost[0])})
	}
	for _, node := range status.Nodes {
		add := func(list *[]Repair, problem, command string) {
			*list = append(*list, Repair{fmt.Sprintf("Node %d (%s) %s", node.ID, node.Addr, problem), command})
		}
		switch {
		case node.NeedsVouch:
			file := "ITS_CONFIGURATION_FILE"
			if node.ID == status.Self || s.ConfigFile == installedConfigFile {
				file = "'" + strings.ReplaceAll(s.ConfigFile, "'", `'\''`) + "'"
			}
			add(&urgent, "restarted while another replica was away, and cannot prove that its disk is current. "+
				"Bring the missing node back or, if this disk was not restored from a copy, vouch for it on that machine.",
				"lanternhold cluster vouch --config "+file)
		case node.Draining && node.Replicas == 0:
			add(&others, "is drained. Remove it, and then stop it.", fmt.Sprintf("lanternhold cluster remove %d", node.ID))
		case !node.Reachable:
			add(&urgent, "does not answer. Start it on its machine; if its disk is lost, it recovers from the others.", "systemctl restart lanternhold")
		case node.BadClock:
			add(&others, fmt.Sprintf("has a clock that is %d ms off, so it leads no shard. Set it on that machine.", node.ClockOffsetMs), "timedatectl set-ntp true")
		case node.SlowDisk:
			add(&others, "has a slow disk, so it leads no shard. Check the disk and what else uses it.", "")
		}
	}
	return append(urgent, others...)
}

// lostShards names the groups in which half the voters or more answer, and have no data.
func lostShards(status *replica.Status) (names []string) {
	for _, group := range status.Groups {
		voters, wiped := 0, 0
		for _, r := range group.Replicas {
			answers := slices.ContainsFunc(status.Nodes, func(n replica.NodeStatus) bool { return n.ID == r.Node && n.Reachable })
			if r.Voter {
				voters++
			}
			if r.Voter && answers && (r.Trust == replica.Missing || r.Trust == replica.Empty) {
				wiped++
			}
		}
		if group.Leader == 0 && wiped > 0 && 2*wiped >= voters {
			names = append(names, group.Name)
		}
	}
	return names
}
