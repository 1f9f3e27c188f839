package overview

import (
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
)

// statusOf describes one group. Each node has a letter for its zone, or a hyphen, and one for its
// replica: v votes, b is behind, d is dead, f has no free space, j is joining, l is leaving, and a dot is none.
func statusOf(zones, replicas string, wanted int) *Status {
	s := &Status{Replicas: wanted, Groups: []GroupStatus{{Leader: 1}}, TooFewZones: !strings.ContainsAny(zones, "C-")}
	for i, kind := range replicas {
		node := NodeStatus{Node: roster.Node{ID: roster.NodeID(i + 1), Zone: strings.Trim(zones[i:i+1], "-"), Dead: kind == 'd'}}
		if kind == 'f' {
			node.DiskTotalBytes = 1 << 40
		}
		if kind != '.' {
			node.Replicas, node.Planned = 1, true
			s.Groups[0].Replicas = append(s.Groups[0].Replicas, MemberStatus{
				Node: node.ID, Voter: true, Trust: Current, KeepsUp: kind != 'b' && kind != 'd', Joining: kind == 'j', Leaving: kind == 'l',
			})
		}
		s.Nodes = append(s.Nodes, node)
	}
	return s
}

func TestTheStatusSaysWhatCanBeLostAndWhyNot(t *testing.T) {
	for _, c := range []struct {
		zones, replicas string
		wanted, nodes   int
		zone            bool
		why             string
	}{
		{"ABC", "vvv", 3, 1, true, ""},
		{"AABBC", "vvvvv", 5, 2, true, ""},
		{"ABCDE", "vvvvd", 5, 1, true, "too few nodes are left"},
		{"---", "vvv", 3, 1, false, "have no zones"},
		{"AB-", "vvv", 3, 1, false, "No zone is set for node 3"},
		{"AAB", "vvv", 3, 1, false, "three zones"},
		{"AABC", "vvv.", 3, 1, false, "Zone A still holds a majority"},
		{"AABC", "vlvj", 3, 1, false, "Zone A still holds a majority"},
		{"AABC", "ljvv", 3, 1, true, ""},
		{"AABBC", "vjvjv", 5, 1, true, "do not have 5 replicas yet"},
		{"AABBC", "vvvvb", 5, 1, false, "on node 5 are down or behind"},
		{"AAABBCC", "vv.vdvd", 5, 0, false, "nodes 5 and 7 are not rebuilt, since that would put too many in one zone"},
		{"ABC", "vvf", 3, 0, false, "running out on node 3"},
		{"ABCDE", "vfvvv", 5, 1, true, "running out on node 2"},
		{"AB", "vv", 3, 0, false, "as many nodes"},
	} {
		got := statusOf(c.zones, c.replicas, c.wanted).Tolerance()
		why := strings.Join(got.WhyNot, " ")
		explained := strings.Contains(why, c.why) && (why == "") == (c.why == "")
		if got.CanLoseNodes != c.nodes || got.CanLoseAZone != c.zone || !explained {
			t.Errorf("%+v: got %+v", c, got)
		}
	}
}
