package main

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/blackbox/check"
	"github.com/lanternhold/lanternhold/blackbox/record"
)

var withZones = flag.Bool("zones", false, "lose zones, and two of five replicas, under load; each test takes about two minutes")

// These kinds of fault split a loss at the time by which acknowledgements should have resumed. benchmarks/zones.sh times that.
const (
	justLost, stillLost = "just lost", "still lost"
	resumeMax           = 3 * time.Second
)

var equalLinks = []string{"1-2=30ms", "1-3=30ms", "2-3=30ms"}

// runsHere skips a test that was not asked for, and reports whether this is the process that runs it.
func runsHere(t *testing.T) bool {
	if !*withZones {
		t.Skip("it needs -zones")
	}
	t.Parallel()
	return !ranInNamespaces(t)
}

// watchZones fails the test if the first node ever shows a zone with a majority of a shard's voters. While
// the voters change, it shows the old and the new together.
func (c *cluster) watchZones() {
	var watching sync.WaitGroup
	watching.Go(func() {
		judged := 0
		for ; c.t.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
			for _, shard := range c.status(0).Shards {
				var voters int
				var inZone [zoneCount]int
				for _, replica := range shard.Replicas {
					if replica.Voter {
						voters++
						inZone[zoneOf(replica.Node-1)]++
					}
				}
				if judged++; 2*slices.Max(inZone[:]) > voters {
					c.t.Errorf("one zone holds the majority of %+v", shard)
					return
				}
			}
		}
		if judged == 0 {
			c.t.Error("no shard's zones were seen")
		}
	})
	c.t.Cleanup(watching.Wait)
}

// awaitVoters waits until the first node finds every shard whole with that many voters, and able to lose a zone.
func (c *cluster) awaitVoters(voters int) {
	c.t.Helper()
	c.await(fmt.Sprint(voters, " voters that can lose a zone"), func() bool {
		status := c.status(0)
		return status.FullyReplicated && status.CanLoseAZone && status.CanLoseNodes == voters/2
	})
}

func (c *cluster) nodesIn(zone int) (nodes []int) {
	for node := zone; node < len(c.Nodes); node += zoneCount {
		nodes = append(nodes, node)
	}
	return nodes
}

// outlast journals the time from a loss on, in two parts. Every shard must have a leader at the end of each.
func (n *nemesis) outlast(loss record.Fault, meanwhile func()) {
	lost := slices.Concat(loss.Down, loss.CutOff)
	loss.Kind = justLost
	n.during(loss, func() {
		time.Sleep(resumeMax)
		n.awaitLeadersWithout(lost)
	})
	loss.Kind = stillLost
	n.during(loss, func() {
		meanwhile()
		n.awaitLeadersWithout(lost)
	})
}

func (c *cluster) awaitLeadersWithout(lost []int) {
	survivor := 0
	for slices.Contains(lost, survivor) {
		survivor++
	}
	c.await("leaders on the nodes that are left", func() bool {
		status := c.status(survivor)
		for _, shard := range status.Shards {
			status.Ready = status.Ready && shard.Leader != 0 && !slices.Contains(lost, shard.Leader-1)
		}
		return status.Ready
	})
}

// silence cuts a zone off from the others, while clients still reach it. On the loopback it pauses the zone.
func (n *nemesis) silence(zone int, length time.Duration) {
	nodes, other := n.nodesIn(zone), (zone+1)%zoneCount
	wait := func() {
		time.Sleep(length)
		if status := n.status(other); status.CanLoseAZone || len(status.WhyNot) == 0 {
			n.t.Errorf("without zone %s the status is %+v", zoneName(zone), status)
		}
	}
	signal := func(signal syscall.Signal) {
		for _, node := range nodes {
			n.signal(node, signal)
		}
	}
	if hasNamespaces() {
		n.ip("-n %[1]s link set %[1]s down", siteOf(zone))
		n.outlast(record.Fault{CutOff: nodes}, wait)
		n.ip("-n %[1]s link set %[1]s up", siteOf(zone))
	} else {
		n.during(record.Fault{Kind: "pause", Down: nodes}, func() {
			signal(syscall.SIGSTOP)
			defer signal(syscall.SIGCONT)
			n.outlast(record.Fault{Down: nodes}, wait)
		})
	}
	n.during(record.Fault{Kind: "zone is back"}, n.awaitReplicated)
}

// destroy kills nodes and deletes their disks. Afterwards they start again with empty ones.
func (n *nemesis) destroy(meanwhile func(), nodes ...int) {
	n.during(record.Fault{Kind: "destroy", Down: nodes}, func() {
		for _, node := range nodes {
			n.kill(node)
		}
		n.outlast(record.Fault{Down: nodes}, meanwhile)
		for _, node := range nodes {
			n.swapDisk(node, n.t.TempDir())
			n.start(node)
		}
	})
	n.during(record.Fault{Kind: "back with empty disks"}, func() {})
}

// recordLosses is record. It also requires that every shard served announces after each loss.
func (n *nemesis) recordLosses(breakIt func()) {
	size := small
	size.AnnouncesPerSec = 300
	_, r := n.record(size, func() {
		breakIt()
		n.leaveAlone()
	})
	for _, cost := range check.Costs(r, n.faults) {
		if cost.Kind == stillLost && 2*cost.Refused >= cost.Announces {
			n.t.Errorf("the nodes that were left did not serve: %+v", cost)
		}
	}
	for _, fault := range n.faults {
		if stalled := check.StalledProbes(r, fault); fault.Kind == stillLost && len(stalled) > 0 {
			n.t.Errorf("the nodes that were left never served the torrents %v: %+v", stalled, fault)
		}
	}
}

func TestZonesFallSilentInTurn(t *testing.T) {
	if !runsHere(t) {
		return
	}
	n := &nemesis{cluster: newZonedCluster(t, 6, 3, equalLinks...)}
	for node := range n.Nodes {
		n.serveHTTPS(node)
	}
	n.watchZones()
	n.recordLosses(func() {
		n.silence(0, 10*time.Second)
		n.silence(1, deadAfter+5*time.Second)
		n.silence(2, 10*time.Second)
		n.destroy(func() { time.Sleep(5 * time.Second) }, n.nodesIn(1)...)
		n.awaitReplicated()
	})
}

func TestZonesRebuildTwoOfFiveReplicasAndThenLoseTwoMore(t *testing.T) {
	if !runsHere(t) {
		return
	}
	n := &nemesis{cluster: newZonedCluster(t, 7, 5, equalLinks...)}
	n.serveHTTPS(0)
	n.watchZones()
	n.recordLosses(func() {
		n.destroy(func() {
			n.awaitVoters(5)
			n.destroy(func() { time.Sleep(10 * time.Second) }, 2, 4)
		}, 1, 3)
		n.awaitReplicated()
		n.silence(0, 10*time.Second)
	})
}

// A node that really stalls, as it may beside the other tests, leads nothing during its minute of probation.
// Distance never passes, so it would keep a node slow for good, whatever the symptom.
func TestZonesThatAreFarLeadNothing(t *testing.T) {
	if !runsHere(t) {
		return
	}
	if !hasNamespaces() {
		t.Skip("the loopback has no distances")
	}
	c := newZonedCluster(t, 6, 3, "1-2=20ms", "1-3=60ms", "2-3=60ms")
	began := time.Now()
	for wellSince := began; ; time.Sleep(20 * time.Millisecond) {
		status := c.status(0)
		var leads [7]int
		for _, shard := range status.Shards {
			if strings.HasPrefix(shard.Name, "torrent") {
				leads[shard.Leader]++
			}
		}
		switch slow := status.names("slow"); {
		case status.names("a round trip to it takes"), slow && time.Since(began) > 5*time.Minute:
			t.Fatalf("distance is taken for sickness: %+v", status.Repairs)
		case slow:
			wellSince = time.Now()
		case leads == [7]int{1: 3, 2: 3, 4: 3, 5: 3}:
			return
		case time.Since(wellSince) > time.Minute:
			t.Fatalf("the near nodes do not lead three torrent shards each: %v", leads[1:])
		}
	}
}

// changeShape gives a cluster of six its zones, and takes it to five replicas and back. It drains a node on the way.
func (c *cluster) changeShape(atFive func()) {
	for node := range c.Nodes {
		c.manage("add", fmt.Sprint(node+1), c.Nodes[node].PeerAddr, "--zone", zoneName(zoneOf(node)))
	}
	c.awaitVoters(3)
	c.watchZones()
	c.manage("replicas", "5")
	c.awaitVoters(5)
	atFive()
	c.manage("drain", "6")
	c.manage("replicas", "3")
	c.awaitVoters(3)
	if !c.reports("is drained") {
		c.t.Errorf("the drain has not ended: %+v", c.status(0))
	}
}

func TestAnIdleClusterIsGivenZonesAndFiveReplicas(t *testing.T) {
	newCluster(t, build(t), "--nodes", "6", "--torrent-shards", "2", "--member-shards", "1").changeShape(func() {})
}

func TestZonesAndFiveReplicasComeUnderLoad(t *testing.T) {
	if !*withZones {
		t.Skip("it needs -zones")
	}
	t.Parallel()
	n := &nemesis{cluster: newCluster(t, build(t), "--nodes", "6")}
	n.serveHTTPS(1)
	n.recordLosses(func() {
		lose := func(nodes ...int) {
			n.destroy(func() { time.Sleep(5 * time.Second) }, nodes...)
			n.awaitReplicated()
		}
		n.during(record.Fault{Kind: "change of shape"}, func() { n.changeShape(func() { lose(1, 2) }) })
		lose(n.nodesIn(1)...)
	})
}
