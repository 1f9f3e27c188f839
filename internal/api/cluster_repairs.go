package api

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lanternhold/lanternhold/internal/cluster/health"
	"github.com/lanternhold/lanternhold/internal/cluster/overview"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// installedConfigFile is where the installation guide puts every node's configuration.
const installedConfigFile = "/etc/lanternhold/node.toml"

// yields is true also when every node has the same trouble, and so they go on leading.
const yields = "so it leads only where no other node is better off"

// RepairsFor returns what the nodes and shards of a status need, the most urgent first.
func (s *Service) RepairsFor(status *overview.Status) []Repair {
	if hasLeft(status) {
		return []Repair{{Problem: fmt.Sprintf("Node %d is drained, and no other node answers it, as after its removal. "+
			"If another node's status no longer lists it, stop it for good.", status.Self)}}
	}
	if isEmptyAndAlone(status) {
		return []Repair{{Problem: fmt.Sprintf("Node %d has no data, and knows of no other node to copy it from. Put its disk back, or restore a backup (docs/backups.md). "+
			"If the cluster has other nodes, start them. If it is new, stop this node, empty its data directory and run lanternhold found.", status.Self)}}
	}
	var urgent, others []Repair
	if lost := lostShards(status); len(lost) > 0 {
		urgent = append(urgent, Repair{Problem: fmt.Sprintf("%d shards, %s among them, have lost most of their copies, and what is left may lack "+
			"acknowledged writes. If this lasts and the disks cannot be put back, salvage what is left or restore a backup, into a new cluster (docs/operations.md).", len(lost), lost[0])})
	}
	if slices.ContainsFunc(status.Nodes, func(node overview.NodeStatus) bool { return node.BehindBackup }) {
		urgent = append(urgent, Repair{Problem: "Most disks have gone back to older copies, and lack acknowledged writes that the continuous backup has. " +
			"Their shards stay down. Put the current disks back, or restore that backup (docs/backups.md)."})
	}
	for i := range status.Groups {
		urgent = append(urgent, shardRepairs(&status.Groups[i])...)
	}
	for i := range status.Nodes {
		node := &status.Nodes[i]
		add := func(list *[]Repair, repair Repair) {
			if repair.Problem != "" {
				repair.Problem = nameOf(node) + " " + repair.Problem
				*list = append(*list, repair)
			}
		}
		add(&urgent, s.outageOf(status, node))
		add(&urgent, brokenLinks(node))
		add(&urgent, closedAddress(node))
		add(&urgent, expiredCertificates(node))
		add(&urgent, lackOfMemory(node))
		add(&urgent, lackOfSpace(node))
		add(&others, upkeepOf(status, node))
		add(&others, s.upgradeOf(status, node))
	}
	return append(urgent, others...)
}

// isEmptyAndAlone reports whether a cluster of one node has lost its disk. A node whose disk is full or still loading has a roster, or soon will.
func isEmptyAndAlone(status *overview.Status) bool {
	return status.Replicas == 0 && len(status.Nodes) == 1 && !status.Nodes[0].DiskFull &&
		!slices.ContainsFunc(status.Groups, func(g overview.GroupStatus) bool { return !g.Unheard() })
}

// hasLeft reports whether the answering node is drained and alone. The others may drop it before it learns of its removal.
func hasLeft(status *overview.Status) bool {
	return status.Replicas > 0 && !slices.ContainsFunc(status.Nodes, func(node overview.NodeStatus) bool {
		if node.ID == status.Self {
			return node.Replicas > 0 || !node.Draining && node.Addr != ""
		}
		return node.Reachable
	})
}

// nameOf leaves the address out if it is unknown, as it is to a node without a roster.
func nameOf(node *overview.NodeStatus) string {
	if node.Addr == "" {
		return fmt.Sprintf("Node %d", node.ID)
	}
	return fmt.Sprintf("Node %d (%s)", node.ID, node.Addr)
}

// outageOf says why a node takes no part, if it does not.
func (s *Service) outageOf(status *overview.Status, node *overview.NodeStatus) Repair {
	file, start := s.configFileOf(node.ID, status.Self), "systemctl restart lanternhold"
	if s.ConfigFile != installedConfigFile {
		start = "lanternhold node --config " + file
	}
	switch {
	case node.Refused != nil && node.Refused.Outdated:
		return Repair{Problem: fmt.Sprintf("is refused at %s, where it runs a release that lacks the cluster's feature level. Upgrade it.", node.Refused.Addr)}
	case node.Refused != nil && node.Reachable:
		return Repair{Problem: fmt.Sprintf("has a duplicate: a second process with its certificate connects from %s, and is refused. Stop that one for good.", node.Refused.Addr)}
	case node.Refused != nil && node.Refused.Foreign:
		return Repair{Problem: fmt.Sprintf("runs, and is refused: it and node %d were founded with different nodes, or from different backups or restores. "+
			"Stop the one that differs from the rest, and move its data directory aside. If the rest have served, start it with an empty one. "+
			"Otherwise prepare it as they were.", status.Self)}
	case node.Refused != nil && node.Refused.OtherSettings:
		return Repair{Problem: fmt.Sprintf("runs, and is refused: it and node %d have different shard counts or founding policies in their configuration files. "+
			"Every node needs those that the cluster was founded with, also after a split. Correct the file, and start that node with an empty data directory.", status.Self)}
	case node.Refused != nil && node.Refused.Waiting:
		return Repair{Problem: "runs with an empty disk, and joins once a second node has told it which nodes were removed. Start the nodes that do not answer."}
	case node.Refused != nil && node.Refused.Elsewhere != "":
		return Repair{fmt.Sprintf("does not answer, and a machine with its certificate is refused at %s. If that one was replaced, stop it and start its successor. "+
			"If it is the replacement, admit it.", node.Refused.Elsewhere), fmt.Sprintf("lanternhold cluster add %d %s", node.ID, shellWord(node.Refused.Elsewhere))}
	case node.NeedsWriteOff != 0:
		return Repair{fmt.Sprintf("waits for node %[1]d, with which it has gone on since a third node died. Bring node %[1]d back with its disk or, "+
			"if this disk was not restored from a copy, write that one off on this machine. "+
			"Until the cluster is fully replicated again, a second lost or restored disk can then lose acknowledged writes.", node.NeedsWriteOff),
			fmt.Sprintf("lanternhold cluster vouch --write-off %d --config %s", node.NeedsWriteOff, file)}
	case node.NeedsVouch:
		return Repair{"restarted while another replica was away or empty, and cannot prove that its disk is current. " +
			"Bring the missing node back with its disk or, if this disk was not restored from a copy, vouch for it on that machine.",
			"lanternhold cluster vouch --config " + file}
	case node.DiskFull:
		return Repair{Problem: "has a full disk, so it stores nothing and passes announces on to the others. Make room, but keep its data directory; it then recovers by itself."}
	case node.DiskStalled:
		return Repair{Problem: "has a disk that has stopped answering, so it counts toward no majority. Mend the disk or restart the machine, and keep its data."}
	case node.Sickness != nil && node.Sickness.Symptom != "":
		return Repair{Problem: describeSickness(node.Sickness)}
	case node.HeardByOthers:
		return Repair{Problem: fmt.Sprintf("runs, but its link with node %d is down. Check the network and firewalls between the two.", status.Self)}
	case node.Reachable || node.Draining && node.Replicas == 0:
		return Repair{}
	case diskIsNeeded(status, node.ID):
		return Repair{"does not answer. Start it on its machine, and keep its disk: do not wipe or replace it, " +
			"since it may hold acknowledged writes that no running node has.", start}
	}
	return Repair{"does not answer. Start it on its machine; if its disk is lost, it recovers from the others.", start}
}

// brokenLinks names each link once, at its lower end.
func brokenLinks(node *overview.NodeStatus) Repair {
	var others []string
	for _, other := range node.LinksDown {
		if other > node.ID {
			others = append(others, fmt.Sprint(other))
		}
	}
	if len(others) == 0 {
		return Repair{}
	}
	return Repair{Problem: fmt.Sprintf("runs, but its link with node %s is down. Check the network and firewalls between them.", strings.Join(others, " and node "))}
}

func closedAddress(node *overview.NodeStatus) Repair {
	if len(node.UndialledBy) == 0 {
		return Repair{}
	}
	others := strings.ReplaceAll(strings.Trim(fmt.Sprint(node.UndialledBy), "[]"), " ", " and node ")
	problem := fmt.Sprintf("runs, but node %s cannot dial it at that address, so its replicas could not be rebuilt. ", others)
	if node.OwnAddr != "" {
		return Repair{problem + fmt.Sprintf("Its own configuration has %s. If that is right, correct the address.", node.OwnAddr),
			fmt.Sprintf("lanternhold cluster add %d %s", node.ID, shellWord(node.OwnAddr))}
	}
	return Repair{Problem: problem + fmt.Sprintf("Open that port to the other nodes, or correct the address with lanternhold cluster add %d HOST:PORT.", node.ID)}
}

func expiredCertificates(node *overview.NodeStatus) Repair {
	if len(node.ExpiredCertificates) == 0 {
		return Repair{}
	}
	return Repair{Problem: fmt.Sprintf("serves an expired certificate on its %s port, so clients refuse to connect. Renew the files; the node reads them within seconds.",
		strings.Join(node.ExpiredCertificates, " port and its "))}
}

func lackOfMemory(node *overview.NodeStatus) Repair {
	if node.Admits == model.AdmitEveryone || node.Dead {
		return Repair{}
	}
	return Repair{Problem: fmt.Sprintf("needs %s of its memory budget of %s, so its shards tell new peers to try again. Give it more memory, or add nodes (docs/operations.md).",
		model.FormatBytes(float64(node.MemoryNeededBytes)), model.FormatBytes(float64(node.MemoryBudgetBytes)))}
}

func lackOfSpace(node *overview.NodeStatus) Repair {
	if node.DiskFull || !node.RunsOut() {
		return Repair{}
	}
	return Repair{Problem: "has next to no disk space left, and will soon store nothing. Make room, but keep its data directory."}
}

func describeSickness(s *health.Sickness) string {
	switch s.Symptom {
	case health.Delay:
		return fmt.Sprintf("is slow, "+yields+": a round trip to it takes %d ms or more. Check whether its link is saturated or rerouted.", s.RoundTripMs)
	case health.Loss:
		return fmt.Sprintf("is slow, "+yields+": its links lose %.1f%% of their packets. Check its network interface and provider.", s.LossPercent)
	case health.Starvation:
		return fmt.Sprintf("is slow, "+yields+": its threads wait for a processor %d%% as long as they run. Check what else runs there.", s.CPUWaitPercent)
	default:
		return fmt.Sprintf("is slow, "+yields+": it stalls for up to %d ms. Check what else uses its processors, memory and link.", s.RoundTripMs)
	}
}

// upkeepOf says what a node needs that can wait.
func upkeepOf(status *overview.Status, node *overview.NodeStatus) Repair {
	var others []roster.NodeID
	for _, other := range status.Nodes {
		if other.Reachable && other.ID != node.ID {
			others = append(others, other.ID)
		}
	}
	switch {
	case node.Draining && node.Replicas == 0 && node.ID == status.Self:
		return Repair{"is drained. Remove it on another node, and then stop it.", fmt.Sprintf("lanternhold cluster remove %d", node.ID)}
	case node.Draining && node.Replicas == 0:
		return Repair{"is drained. Remove it, and then stop it.", fmt.Sprintf("lanternhold cluster remove %d", node.ID)}
	case !node.Reachable:
	case hasDamagedReplica(status, node.ID):
		return Repair{Problem: "has found damaged data, and is fetching it again while it goes on voting. Check its disk, and keep the other nodes' until that is done. " +
			"If no node has a sound copy, lanternhold mend takes it from a backup."}
	case node.BadClock && len(others) == 1:
		return Repair{fmt.Sprintf("has a clock that is %d ms off node %d's, "+yields+". No third node runs, so check both clocks.", node.ClockOffsetMs, others[0]),
			"timedatectl set-ntp true"}
	case node.BadClock:
		return Repair{fmt.Sprintf("has a clock that is %d ms off, "+yields+". Set it on that machine.", node.ClockOffsetMs), "timedatectl set-ntp true"}
	case node.SlowDisk:
		return Repair{Problem: "has a slow disk, " + yields + ". Check the disk and what else uses it."}
	case node.Sickness != nil && node.Sickness.Symptom == "":
		return Repair{Problem: "was slow, and is well again. It takes its share of shards again once it has stayed so for a while."}
	}
	return Repair{}
}

// upgradeOf says how a node keeps the cluster from the next feature level, whatever else it needs.
func (s *Service) upgradeOf(status *overview.Status, node *overview.NodeStatus) Repair {
	var newest model.Level
	for _, other := range status.Nodes {
		newest = max(newest, other.Level)
	}
	switch {
	case !node.Reachable, node.Draining && node.Replicas == 0:
	case node.Level < newest:
		return Repair{Problem: fmt.Sprintf("runs an earlier release. The cluster switches to feature level %d once every node has it (docs/operations.md).", newest)}
	case node.HoldsUpgrade:
		return Repair{fmt.Sprintf("holds the upgrade, so the last release can be put back. To switch to feature level %d for good, finish it on that machine.", node.Level),
			"lanternhold upgrade finish --config " + s.configFileOf(node.ID, status.Self)}
	}
	return Repair{}
}

func hasDamagedReplica(status *overview.Status, node roster.NodeID) bool {
	return slices.ContainsFunc(status.Groups, func(group overview.GroupStatus) bool {
		return slices.ContainsFunc(group.Replicas, func(r overview.MemberStatus) bool { return r.Node == node && r.Damaged })
	})
}

// configFileOf returns a node's configuration file as a word for a shell, if this node can tell it.
func (s *Service) configFileOf(node, self roster.NodeID) string {
	file, folder := s.ConfigFile, filepath.Dir(s.ConfigFile)
	switch {
	case node == self || file == installedConfigFile:
	case filepath.Base(folder) == fmt.Sprintf("node-%d", self): // as `lanternhold up` lays them out
		file = filepath.Join(filepath.Dir(folder), fmt.Sprintf("node-%d", node), filepath.Base(file))
	default:
		return "ITS_CONFIGURATION_FILE"
	}
	return shellWord(file)
}

func shellWord(text string) string {
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}

// shardRepairs reports the replicas of a shard that have stopped, and those that differ.
func shardRepairs(group *overview.GroupStatus) (repairs []Repair) {
	var stopped, differing []string
	var reason string
	var current int
	for _, r := range group.Replicas {
		if r.Trust == overview.Current {
			current++
		}
		if r.Trust == overview.Stopped {
			stopped, reason = append(stopped, fmt.Sprint(r.Node)), r.StopReason
		}
		if r.Differs {
			differing = append(differing, fmt.Sprint(r.Node))
		}
	}
	if len(stopped) > 0 {
		repairs = append(repairs, Repair{Problem: fmt.Sprintf("Shard %s has stopped on node %s (%s). Its data is kept, and other shards go on. "+
			"A restart of the node tries again. If it stops again, it needs a later release: report it with the node's log.",
			group.Name, strings.Join(stopped, " and "), reason)})
	}
	switch {
	case len(differing) == 1:
		repairs = append(repairs, Repair{Problem: fmt.Sprintf("Shard %s differs on node %s from its other replicas. "+
			"Stop that node, move its data directory aside and start it, so that it copies theirs. Check its memory, and report it.", group.Name, differing[0])})
	case len(differing) > 1 && 2*len(differing) < current:
		repairs = append(repairs, Repair{Problem: fmt.Sprintf("Shard %s differs on nodes %s from most of its replicas. One node at a time, "+
			"stop it, move its data directory aside and start it, so that it copies theirs. Report it.", group.Name, strings.Join(differing, " and "))})
	case len(differing) > 1:
		repairs = append(repairs, Repair{Problem: fmt.Sprintf("Shard %s differs between nodes %s, and no majority agrees. "+
			"Keep every disk, take a backup, and report it.", group.Name, strings.Join(differing, " and "))})
	}
	return repairs
}

// votersOf counts a group's voting nodes, and those of them whose replica passes a test.
// A node that is being rebuilt can have two voters for a moment, and passes if either does.
func votersOf(group *overview.GroupStatus, test func(overview.MemberStatus) bool) (voters, passing int) {
	passes := map[roster.NodeID]bool{}
	for _, r := range group.Replicas {
		if r.Voter {
			passes[r.Node] = passes[r.Node] || test(r)
		}
	}
	for _, passed := range passes {
		if passed {
			passing++
		}
	}
	return len(passes), passing
}

// diskIsNeeded reports whether some group could not rebuild a node's replica from the others.
func diskIsNeeded(status *overview.Status, node roster.NodeID) bool {
	return slices.ContainsFunc(status.Groups, func(group overview.GroupStatus) bool {
		votes := slices.ContainsFunc(group.Replicas, func(r overview.MemberStatus) bool { return r.Node == node && r.Voter })
		voters, current := votersOf(&group, func(r overview.MemberStatus) bool { return r.Trust == overview.Current })
		return group.Unheard() || votes && 2*current <= voters
	})
}

// lostShards names the groups in which half the voters or more answer and have no data, or whose only voter has an older disk.
func lostShards(status *overview.Status) (names []string) {
	for _, group := range status.Groups {
		voters, possible := votersOf(&group, func(r overview.MemberStatus) bool {
			answers := slices.ContainsFunc(status.Nodes, func(n overview.NodeStatus) bool { return n.ID == r.Node && n.Reachable && !n.DiskFull })
			return !answers || r.Trust != overview.Missing && r.Trust != overview.Empty
		})
		_, behind := votersOf(&group, func(r overview.MemberStatus) bool { return r.Trust == overview.BelowFloor })
		if group.Leader == 0 && (voters > 0 && 2*possible <= voters || voters == 1 && behind == 1) {
			names = append(names, group.Name)
		}
	}
	return names
}
