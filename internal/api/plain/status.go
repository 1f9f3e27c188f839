package plain

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/cluster/overview"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// WriteStatus prints a cluster's state for someone in a hurry: how things stand,
// what to do, the nodes, and only the shards that are not well.
func WriteStatus(w io.Writer, status *api.ClusterStatus) error {
	out := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintf(out, "As node %d sees it, announces %s, the cluster %s fully replicated, and it %s lose %s.\n", status.Self,
		describeAnnounces(status), either(status.FullyReplicated, "is", "is NOT"), either(status.CanLoseANode, "can", "can NOT"),
		either(status.CanLoseNodes > 1, "any two nodes", "a node"))
	writeZones(out, status)
	if status.WantedShards > status.TorrentShards {
		fmt.Fprintf(out, "A split has reached %d of %d torrent shards. It waits while a backup runs or a shard is down.\n", status.TorrentShards, status.WantedShards)
	}
	for _, repair := range status.Repairs {
		fmt.Fprintf(out, "\n%s\n", printable(repair.Problem))
		if repair.Command != "" {
			fmt.Fprintf(out, "    %s\n", printable(repair.Command))
		}
	}
	fmt.Fprintln(out, "\nnode\taddress\tstate\treplicas\tleads\tdisk left\tversion\tlevel\tzone")
	for _, node := range status.Nodes {
		state := either(node.Reachable, "up", either(node.Dead, "dead", "silent")) + either(node.Draining, ", draining", "") +
			either(node.Sickness != nil, ", slow", "") + either(node.CatchingUp, ", catching up", "") +
			either(node.Admits != model.AdmitEveryone, ", low on memory", "")
		disk := either(node.DiskTotalBytes > 0, model.FormatBytes(float64(node.DiskFreeBytes)), "-")
		fmt.Fprintf(out, "%d\t%s\t%s\t%d\t%d\t%s\t%s\t%s\t%s\n", node.ID, printable(node.Addr), state, node.Replicas, node.Leads, disk,
			cmp.Or(printable(node.Version), "-"), either(node.Level > 0, fmt.Sprint(node.Level), "-"), cmp.Or(printable(node.Zone), "-"))
	}
	writeFrontEnds(out, status.FrontEnds)
	fmt.Fprintf(out, "\nThe rules are those of feature level %d.\n", status.FeatureLevel)
	heading := "\nshard\tleader\treplicas, by node\n"
	for _, group := range status.Status.Groups {
		if group.Leader != 0 && !slices.ContainsFunc(group.Replicas, func(r overview.MemberStatus) bool { return r.Trust != overview.Current || r.Differs }) {
			continue
		}
		var replicas []string
		for _, r := range group.Replicas {
			replicas = append(replicas, fmt.Sprintf("%d: %s%s%s%s", r.Node, r.Trust,
				either(r.Voter, "", " (learner)"), either(r.Suspended, " (suspended)", ""), either(r.Differs, " (differs)", "")))
		}
		fmt.Fprintf(out, "%s%s\t%s\t%s\n", heading, group.Name, either(group.Leader != 0, fmt.Sprint(group.Leader), "none"), strings.Join(replicas, ", "))
		heading = ""
	}
	return out.Flush()
}

func describeAnnounces(status *api.ClusterStatus) string {
	if refusal := status.PartialRefusal(); refusal != "" {
		return "are NOT acknowledged " + refusal
	}
	return either(status.Ready, "are acknowledged", "are NOT acknowledged")
}

func writeFrontEnds(out io.Writer, frontEnds []api.FrontEnd) {
	if len(frontEnds) > 0 {
		fmt.Fprintln(out, "\nfront-end node\taddress\tlinked to nodes")
	}
	for _, f := range frontEnds {
		fmt.Fprintf(out, "%s\t%s\t%s\n", printable(f.Name), cmp.Or(printable(f.Address), "-"), cmp.Or(strings.Trim(fmt.Sprint(f.Nodes), "[]"), "none"))
	}
}

func writeZones(out io.Writer, status *api.ClusterStatus) {
	if status.Replicas == 0 {
		return // The node has no roster yet, or runs the release before zones.
	}
	fmt.Fprintf(out, "It keeps %d replicas of each shard, and %s lose a zone.\n", status.Replicas, either(status.CanLoseAZone, "can", "can NOT"))
	for _, reason := range status.WhyNot {
		fmt.Fprintln(out, printable(reason))
	}
}

func either(condition bool, yes, no string) string {
	if condition {
		return yes
	}
	return no
}
