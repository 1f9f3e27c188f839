package main

import (
	"flag"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/blackbox/record"
	"github.com/lanternhold/lanternhold/blackbox/workload"
)

var spill = flag.Bool("spill", false, "keep a member shard down until its findings are moved to the archive")

// voters returns the nodes that vote in the shard.
func (c *cluster) voters(name string) (nodes []int) {
	for _, shard := range c.status(0).Shards {
		for _, replica := range shard.Replicas {
			if shard.Name == name && replica.Voter {
				nodes = append(nodes, replica.Node-1)
			}
		}
	}
	return nodes
}

// memberShardAlone finds two nodes without which a member shard is down, but not torrent-0 or the directory.
func (c *cluster) memberShardAlone() []int {
	for a := range c.Nodes {
		for b := range a {
			stops := func(shard string) bool {
				voters := c.voters(shard)
				return slices.Contains(voters, a) && slices.Contains(voters, b)
			}
			if (stops("member-0") || stops("member-1")) && !stops("torrent-0") && !stops("directory") {
				return []int{a, b}
			}
		}
	}
	c.t.Fatalf("no two nodes stop a member shard alone: %+v", c.status(0))
	return nil
}

var outboxGauge = regexp.MustCompile(`lanternhold_outbox_items\{shard="torrent-0"\} (\d+)`)

// awaitSpill waits for the outbox to shrink by thousands, which no delivery explains while its destination is down.
func (c *cluster) awaitSpill() {
	const fallMin = 4000
	most := 0
	c.await("a spill", func() bool {
		for node := range c.Nodes {
			if gauge := outboxGauge.FindSubmatch(c.get(node, "/metrics")); gauge != nil {
				items, err := strconv.Atoi(string(gauge[1]))
				c.must(err)
				most = max(most, items)
				return most-items >= fallMin
			}
		}
		return false
	})
}

func TestPromisesHoldThroughASpill(t *testing.T) {
	if !*spill {
		t.Skip("it takes minutes and several cores; run with -spill")
	}
	n := &nemesis{cluster: newCluster(t, build(t), "--nodes", "5", "--torrent-shards", "1", "--member-shards", "2")}
	n.awaitReplicated()
	n.judge(workload.Config{Members: 5000, Torrents: 2000, Peers: 100_000, AnnouncesPerSec: 6000}, func() {
		time.Sleep(5 * time.Second)
		down := n.memberShardAlone()
		n.restart("member shard down", func() {
			n.awaitSpill()
			n.awaitSpill()
			// What was spilled must outlive the processes that spilled it. One stays, and is alone.
			others := slices.DeleteFunc([]int{0, 1, 2, 3, 4}, func(node int) bool { return slices.Contains(down, node) })
			for alone := range 2 {
				victims := slices.Delete(slices.Clone(others), alone, alone+1)
				n.during(record.Fault{Kind: "four down", Down: victims}, func() {
					n.kill(victims[0])
					n.kill(victims[1])
					n.during(record.Fault{Kind: "alone", CutOff: others[alone : alone+1]}, func() { time.Sleep(5 * time.Second) })
					n.start(victims[0])
					n.start(victims[1])
				})
				time.Sleep(5 * time.Second)
			}
			n.awaitSpill()
		}, down...)
		n.backUp()
		voter := n.voters("torrent-0")[0]
		n.restart("empty disk", func() { n.swapDisk(voter, t.TempDir()) }, voter)
	})
}
