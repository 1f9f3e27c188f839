package main

import (
	"crypto/sha256"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/blackbox/record"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// cutPower kills a node, and deletes what its machine's memory says of its disk.
func (c *cluster) cutPower(node int) {
	c.kill(node)
	name := sha256.Sum256([]byte(c.Nodes[node].DataDir))
	c.must(os.Remove(fmt.Sprintf("/dev/shm/lanternhold-%d/%x", os.Geteuid(), name[:16])))
}

// inEveryShard reports whether an observer sees a node's replica pass a test in each shard.
func (c *cluster) inEveryShard(observer, node int, passes func(replicaStatus) bool) bool {
	shards := c.status(observer).Shards
	for _, shard := range shards {
		if !slices.ContainsFunc(shard.Replicas, func(r replicaStatus) bool { return r.Node == node+1 && passes(r) }) {
			return false
		}
	}
	return len(shards) > 0
}

// awaitRepair returns the command that a node's status gives for it, once that has these words.
func (c *cluster) awaitRepair(node int, words string) (command []string) {
	c.await("the status to ask for "+words, func() bool {
		for _, repair := range c.status(node).Repairs {
			if strings.HasPrefix(repair.Problem, fmt.Sprintf("Node %d ", node+1)) && strings.Contains(repair.Command, words) {
				command = []string{"sh", "-c", `"$0"` + strings.TrimPrefix(repair.Command, "lanternhold"), c.binary}
			}
		}
		return command != nil
	})
	return command
}

// metric returns the sum of a node's series whose names and labels have a text.
func (c *cluster) metric(node int, text string) (sum float64) {
	for line := range strings.Lines(string(c.get(node, "/metrics"))) {
		if strings.Contains(line, text) {
			fields := strings.Fields(line)
			value, err := strconv.ParseFloat(fields[len(fields)-1], 64)
			c.must(err)
			sum += value
		}
	}
	return sum
}

// awaitAnnounces waits until a node has answered a few seconds' worth more, in whatever way.
func (c *cluster) awaitAnnounces(node int) {
	const announces, enough = `tracker_requests_total{action="announce"`, 1000
	before := c.metric(node, announces)
	c.await("announces", func() bool { return c.metric(node, announces) >= before+enough })
}

// serveWithout waits until the other two nodes are current in every shard, and then has them serve for a while.
func (n *nemesis) serveWithout(dead int) {
	for node := range n.Nodes {
		n.await("current replicas", func() bool {
			return node == dead || n.inEveryShard(node, node, func(r replicaStatus) bool { return r.Standing == "current" })
		})
	}
	n.outlast(record.Fault{Down: []int{dead}}, func() { n.awaitAnnounces(0) })
}

// rebootBeside reboots survivors of the dead node, which must then serve with no operator.
func (n *nemesis) rebootBeside(dead int, kind string, whileDown func(), nodes ...int) {
	n.during(record.Fault{Kind: kind, Down: append([]int{dead}, nodes...)}, func() {
		for _, node := range nodes {
			n.cutPower(node)
		}
		whileDown()
		for _, node := range nodes {
			n.start(node)
		}
		for _, node := range nodes {
			n.await("a partner to clear the disk", func() bool { return n.metric(node, `events_total{event="cleared_by_partner"`) > 0 })
		}
	})
	n.serveWithout(dead)
}

func TestTwoNodesOutliveTheThirdThroughRebootsAndAWriteOff(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const a, b, c = 0, 1, 2
	n := &nemesis{cluster: newCluster(t, build(t))}
	n.recordLosses(func() {
		var oldDisk string
		n.restart("kill", func() { oldDisk = n.copyDisk(a) }, a)
		n.during(record.Fault{Kind: "death", Down: []int{c}}, func() {
			n.cutPower(c)
			for _, node := range []int{a, b} {
				n.await("the suspension", func() bool { return n.inEveryShard(node, c, func(r replicaStatus) bool { return r.Suspended }) })
			}
		})
		n.rebootBeside(c, "reboot", func() {}, a)
		n.rebootBeside(c, "reboot of both", func() {}, a, b)
		n.rebootBeside(c, "reboot with an old disk", func() {
			n.swapDisk(a, oldDisk)
			// A leader that still knew what this disk had acknowledged would have it rebuilt, which needs the third node.
			n.await("the leaders to step down", func() bool { return !n.leads(b) })
		}, a)

		n.during(record.Fault{Kind: "second death", Down: []int{b, c}}, func() {
			n.cutPower(b)
			n.start(c)
			writeOff, vouch := n.awaitRepair(a, "vouch --write-off 2"), n.awaitRepair(c, "vouch")
			execute(t, vouch...)
			n.await("the grace for an election to end", func() bool { return n.get(a, "/readyz") == nil })
			n.during(record.Fault{Kind: "before the write-off", CutOff: []int{a, c}}, func() { n.awaitAnnounces(a) })
			execute(t, writeOff...)
		})
		n.during(record.Fault{Kind: "written off", Down: []int{b}}, func() {
			n.serveWithout(b)
			n.start(b)
		})
		n.awaitReplicated()
	})
}

// leads reports whether a node finds itself the leader of any shard, or does not say.
func (c *cluster) leads(node int) bool {
	shards := c.status(node).Shards
	for _, shard := range shards {
		if shard.Leader == node+1 {
			return true
		}
	}
	return len(shards) == 0
}
