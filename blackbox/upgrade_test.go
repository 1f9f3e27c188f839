package main

import (
	"context"
	"crypto/sha256"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/blackbox/workload"
)

var previous = flag.String("previous", "", "the binary of an earlier release, from which to upgrade under load")

const newestLevel = workload.NewestLevel

func TestPromisesHoldThroughAnUpgrade(t *testing.T) {
	if *previous == "" {
		t.Skip("it needs an earlier release; run with -previous")
	}
	// With each step, enough windows fall due for the two releases to finalize side by side.
	const stepLength = 8 * time.Second
	n := &nemesis{cluster: newCluster(t, *previous)}
	n.binary = build(t)
	n.awaitReplicated()
	before := n.status(0).FeatureLevel // the first releases name none
	install := func(kind, binary string, node int) {
		time.Sleep(stepLength)
		n.restart(kind, func() { n.Nodes[node].Command[0] = binary }, node)
	}
	size := small
	reopensCases := before == workload.OwnersEvidenceLevel-1
	size.Upgrades, size.Audits = true, reopensCases
	n.judge(size, func() {
		if before == newestLevel-1 {
			install("upgrade", n.binary, 0)
			install("upgrade", n.binary, 1)
			install("roll back", *previous, 0)
			n.restart("empty disk", func() { n.swapDisk(1, t.TempDir()) }, 1)
			install("upgrade", n.binary, 0)
			n.requireLevels(before, newestLevel, newestLevel, before)
			install("upgrade", n.binary, 2)
		} else {
			// Only the last release can serve beside this one.
			time.Sleep(3 * stepLength)
			if reopensCases {
				n.workload.ExpectSwitch()
			}
			n.restart("upgrade", func() {
				for i := range n.Nodes {
					n.Nodes[i].Command[0] = n.binary
				}
			}, 0, 1, 2)
		}
		n.await("the switch", func() bool { return n.status(0).FeatureLevel == newestLevel })
		n.awaitReplicated()
		n.requireLevels(newestLevel, newestLevel, newestLevel, newestLevel)
		n.restart("older release on each disk", n.startPreviousOnEachDisk, 0, 1, 2)
		n.restart("older release joins", func() { n.joinWithPrevious(2) }, 2)
		n.breakEveryWay()
		n.requireEqualReplicas()
	})
}

// requireLevels checks the cluster's feature level and each node's, as the first node shows them.
func (c *cluster) requireLevels(rules int, builds ...int) {
	status := c.status(0)
	for i, node := range status.Nodes {
		if status.FeatureLevel != rules || node.FeatureLevel != builds[i] || node.Version == "" {
			c.t.Fatalf("want level %d with builds of %v, got %d with %+v", rules, builds, status.FeatureLevel, status.Nodes)
		}
	}
}

func (c *cluster) startPreviousOnEachDisk() {
	for _, node := range c.Nodes {
		before := c.digests(node.DataDir)
		ctx, cancel := context.WithTimeout(c.t.Context(), 20*time.Second)
		output, err := exec.CommandContext(ctx, *previous, node.Command[1:]...).CombinedOutput()
		cancel()
		if err == nil || !strings.Contains(string(output), fmt.Sprint("format version ", newestLevel)) || !maps.Equal(before, c.digests(node.DataDir)) {
			c.t.Errorf("the earlier release must refuse %s and leave it alone; it gave %v: %s", node.DataDir, err, output)
		}
	}
}

func (c *cluster) digests(dir string) map[string][sha256.Size]byte {
	digests, files := map[string][sha256.Size]byte{}, os.DirFS(dir)
	c.must(fs.WalkDir(files, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := fs.ReadFile(files, path)
		digests[path] = sha256.Sum256(content)
		return err
	}))
	return digests
}

// joinWithPrevious runs the earlier release on an empty disk, until the status reports it.
func (c *cluster) joinWithPrevious(node int) {
	c.swapDisk(node, c.t.TempDir())
	c.Nodes[node].Command[0] = *previous
	c.start(node)
	c.await("a report of the outdated node", func() bool { return c.reports("Upgrade it") })
	for path := range c.digests(c.Nodes[node].DataDir) {
		if strings.Contains(path, "snapshots") {
			c.t.Errorf("the outdated node was sent %s", path)
		}
	}
	c.kill(node)
	c.Nodes[node].Command[0] = c.binary
}

// requireEqualReplicas waits until every shard has been compared anew.
func (c *cluster) requireEqualReplicas() {
	began := time.Now().UnixMilli()
	c.await("a comparison of every shard", func() bool {
		shards := c.status(0).Shards
		compared := len(shards) > 0
		for _, shard := range shards {
			compared = compared && shard.ComparedAt > began
			for _, replica := range shard.Replicas {
				if replica.Differs || replica.Standing == "stopped" {
					c.t.Fatalf("%s has the replicas %+v", shard.Name, shard.Replicas)
				}
			}
		}
		return compared
	})
}
