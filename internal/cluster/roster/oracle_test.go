package roster_test

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
)

// The oracle tries every set of voters, and every combination of them. It shares no code with the plan.

const oracleNodesMax = 8

type oracle struct {
	nodes  []roster.Node
	voters int
	tripMs map[[2]string]int
}

// load is what each node holds or leads, by id.
type load [oracleNodesMax + 1]int

func (l load) squares() (sum int) {
	for _, count := range l {
		sum += count * count
	}
	return sum
}

func inService(n roster.Node) bool { return !n.Dead && !n.Draining }

func only(nodes []roster.Node, keep func(roster.Node) bool) []roster.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n roster.Node) bool { return !keep(n) })
}

func (o *oracle) named(ids []roster.NodeID) []roster.Node {
	return only(o.nodes, func(n roster.Node) bool { return slices.Contains(ids, n.ID) })
}

func allSubsets(nodes []roster.Node) [][]roster.Node {
	all := [][]roster.Node{nil}
	for _, n := range nodes {
		for _, set := range all {
			all = append(all, append(slices.Clone(set), n))
		}
	}
	return all
}

// overshoot counts the nodes by which zones exceed a share.
func overshoot(set []roster.Node, share int) (over int) {
	counts := map[string]int{}
	for _, n := range set {
		zone := cmp.Or(n.Zone, fmt.Sprint(n.ID))
		if counts[zone]++; counts[zone] > share {
			over++
		}
	}
	return over
}

// share is a minority of the voters, or else the least with which a group can be formed.
func (o *oracle) share() int {
	staying := only(o.nodes, func(n roster.Node) bool { return !n.Draining })
	for share := o.voters / 2; ; share++ {
		for _, set := range allSubsets(staying) {
			if len(set) == o.voters && overshoot(set, share) == 0 {
				return share
			}
		}
	}
}

// bestSets lists the best voters for a group. It may keep any that it had, gains only nodes
// in service, takes no zone past its share, and shrinks only to the number asked.
func (o *oracle) bestSets(had []roster.NodeID) (best [][]roster.Node) {
	share, least := o.share(), []int{math.MaxInt}
	sizeMin := min(o.voters, len(o.named(had)))
	for _, set := range allSubsets(only(o.nodes, func(n roster.Node) bool { return inService(n) || slices.Contains(had, n.ID) })) {
		crowds := slices.ContainsFunc(set, func(n roster.Node) bool {
			beside := func(other roster.Node) bool { return n.Zone != "" && other.Zone == n.Zone }
			return len(only(set, beside)) > max(share, len(only(o.named(had), beside)))
		})
		if len(set) < sizeMin || len(set) > o.voters || crowds {
			continue
		}
		switch cost := []int{overshoot(set, share), -len(only(set, inService))}; slices.Compare(cost, least) {
		case -1:
			best, least = [][]roster.Node{set}, cost
		case 0:
			best = append(best, set)
		}
	}
	return best
}

// quickLeaders lists, each as a set of one, the voters whose announces take at most a quarter or 5 ms longer than the best.
func (o *oracle) quickLeaders(voters []roster.Node) (quick [][]roster.Node) {
	alive, serving := only(voters, func(n roster.Node) bool { return !n.Dead }), only(o.nodes, inService)
	var times []int
	for _, leader := range only(voters, inService) {
		forwardMs, commitMs := 0, 0
		for _, asked := range serving {
			forwardMs += o.tripMs[[2]string{asked.Zone, leader.Zone}]
		}
		reached := func(n roster.Node) bool { return o.tripMs[[2]string{leader.Zone, n.Zone}] <= commitMs }
		for len(only(alive, reached)) < min(len(voters)/2+1, len(alive)) {
			commitMs++
		}
		times = append(times, forwardMs/len(serving)+commitMs)
	}
	for i, leader := range only(voters, inService) {
		if best := slices.Min(times); times[i] <= best+max(best/4, 5) {
			quick = append(quick, []roster.Node{leader})
		}
	}
	return quick
}

// evenest returns the least sum of squared loads on the nodes in service, if each group takes one of its choices.
func evenest(choices [][][]roster.Node) int {
	loads := map[load]bool{{}: true}
	for _, sets := range choices {
		next := map[load]bool{}
		for before := range loads {
			for _, set := range sets {
				after := before
				for _, n := range set {
					if inService(n) {
						after[n.ID]++
					}
				}
				next[after] = true
			}
		}
		loads = next
	}
	least := math.MaxInt
	for l := range loads {
		least = min(least, l.squares())
	}
	return least
}
