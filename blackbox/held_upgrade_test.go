package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/blackbox/check"
	"github.com/lanternhold/lanternhold/blackbox/record"
)

// heldStep lets enough windows fall due for each release to finalize some that the other began.
const heldStep = 8 * time.Second

// switchWait is longer than a cluster without a hold takes to switch, which is a second or two.
const switchWait = 5 * time.Second

// holdCluster starts a cluster of the last release, in which the given nodes hold the upgrade.
func holdCluster(t *testing.T, holders ...int) *nemesis {
	if *previous == "" {
		t.Skip("it needs the last release; run with -previous")
	}
	n := &nemesis{cluster: newCluster(t, *previous, "--torrent-shards", "4", "--member-shards", "2")}
	n.binary = build(t)
	n.awaitReplicated()
	for _, node := range holders {
		execute(t, n.upgradeCommand("hold", node)...)
	}
	return n
}

func (c *cluster) configOf(node int) string {
	command := c.Nodes[node].Command
	return command[slices.Index(command, "--config")+1]
}

func (c *cluster) upgradeCommand(verb string, node int) []string {
	return []string{c.binary, "upgrade", verb, "--config", c.configOf(node)}
}

// run restarts nodes on a binary, all at once.
func (n *nemesis) run(binary string, nodes ...int) {
	n.restart("other release", func() {
		for _, node := range nodes {
			n.Nodes[node].Command[0] = binary
		}
	}, nodes...)
}

// renewSnapshots has a node write a snapshot of every group, as it does when it misses the last ones.
func (n *nemesis) renewSnapshots(node int) {
	list := func() []string {
		files, err := filepath.Glob(filepath.Join(n.Nodes[node].DataDir, "store", "snapshots", "*.snap"))
		n.must(err)
		return files
	}
	n.during(record.Fault{Kind: "lost snapshots"}, func() {
		groups := len(n.status(node).Shards)
		for _, file := range list() {
			n.must(os.RemoveAll(file))
		}
		n.await("new snapshots", func() bool { return groups > 0 && len(list()) >= groups })
		n.awaitReplicated()
	})
}

var complaints = regexp.MustCompile(`(?m)^lanternhold_cluster_(bad_frames_total|damaged_stores_total|events_total\{event="(damaged_replicas|messages_rejected)"\}) (.*)$`)

// requireNoComplaint checks that a node has understood every file and frame. It would otherwise mend itself from the others.
func (c *cluster) requireNoComplaint(node int) {
	found := complaints.FindAllStringSubmatch(string(c.get(node, "/metrics")), -1)
	if len(found) != 4 || slices.ContainsFunc(found, func(match []string) bool { return match[3] != "0" }) {
		c.t.Errorf("node %d reports %q", node+1, found)
	}
}

func TestPromisesHoldOnTheWayBackToTheLastRelease(t *testing.T) {
	n := holdCluster(t, 1)
	size := small
	size.Upgrades, size.Audits = true, true
	w, r := n.record(size, func() {
		n.run(n.binary, 0)
		n.run(n.binary, 1)
		time.Sleep(heldStep)
		n.requireNoComplaint(2)
		n.run(n.binary, 2)
		// The one hold must outlast its node's disk.
		n.restart("empty disk", func() { n.swapDisk(1, t.TempDir()) }, 1)
		time.Sleep(heldStep)
		for node := range n.Nodes {
			n.renewSnapshots(node)
		}
		n.backUp()
		n.forget("empty disk of A", 2, 0, 1, t.TempDir())
		n.requireLevels(newestLevel-1, newestLevel, newestLevel, newestLevel)

		n.run(*previous, 0)
		n.requireEqualReplicas()
		n.requireNoComplaint(0)
		n.restart("empty disk", func() { n.swapDisk(0, t.TempDir()) }, 0)
		n.requireNoComplaint(0)
		n.run(n.binary, 0)
		n.run(*previous, 0, 1, 2)
		n.requireEqualReplicas()
		n.requireLevels(newestLevel-1, newestLevel-1, newestLevel-1, newestLevel-1)
		for node := range n.Nodes {
			n.requireNoComplaint(node)
		}
		execute(t, *previous, "replay", "--api", n.Nodes[0].APIURL, "--token", n.Token, "--all")

		// The second attempt goes through, and a conviction outlasts it.
		n.workload.AwaitCases()
		execute(t, n.upgradeCommand("finish", 1)...)
		n.run(n.binary, 0, 1, 2)
		n.await("the switch", func() bool { return n.status(0).FeatureLevel == newestLevel })
		time.Sleep(2 * heldStep)
	})
	dir := filepath.Join(t.TempDir(), "restored")
	execute(t, *previous, "restore", "--dir", dir, n.backupFile)
	restored := up(t, *previous, dir)
	restored.awaitReplicated()
	if !check.ReportRestore(t.Output(), r, n.backup, w.Inspect(t.Context(), restored.addresses(), restored.Token)) {
		t.Fail()
	}
}

func TestTheLastReleaseIsLockedOutOnlyWhenEveryHoldHasEnded(t *testing.T) {
	n := holdCluster(t, 0, 1, 2)
	n.run(n.binary, 0, 1, 2)
	for node := range n.Nodes {
		time.Sleep(switchWait)
		n.requireLevels(newestLevel-1, newestLevel, newestLevel, newestLevel)
		if !n.reports("holds the upgrade") {
			t.Errorf("the status names no hold: %+v", n.status(0).Repairs)
		}
		execute(t, n.upgradeCommand("finish", node)...)
	}
	n.await("the switch", func() bool { return n.status(0).FeatureLevel == newestLevel && !n.reports("holds the upgrade") })
	late := n.upgradeCommand("hold", 0)
	if output, err := exec.Command(late[0], late[1:]...).CombinedOutput(); err == nil || !strings.Contains(string(output), "no upgrade to hold") {
		t.Errorf("a hold after the switch gave %v: %s", err, output)
	}
}

func TestTheWayBackToTheLastReleaseOutlastsEveryMachine(t *testing.T) {
	n := holdCluster(t, 0)
	n.run(n.binary, 0, 1, 2)
	time.Sleep(switchWait)
	for node := range n.Nodes {
		n.restart("new machine", func() {
			n.swapDisk(node, t.TempDir())
			n.must(os.RemoveAll(filepath.Join(filepath.Dir(n.configOf(node)), "upgrade-held")))
		}, node)
	}
	time.Sleep(switchWait)
	n.run(n.binary, 0, 1, 2)
	time.Sleep(switchWait)
	n.requireLevels(newestLevel-1, newestLevel, newestLevel, newestLevel)
	if !n.reports("holds the upgrade") {
		t.Errorf("the status names no hold: %+v", n.status(0).Repairs)
	}
	execute(t, n.upgradeCommand("finish", 0)...)
	n.await("the switch", func() bool { return n.status(0).FeatureLevel == newestLevel })
}
