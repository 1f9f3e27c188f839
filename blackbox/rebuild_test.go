package main

import (
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/blackbox/check"
	"github.com/lanternhold/lanternhold/blackbox/record"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

var rebuilds = flag.Int("rebuilds", 0, "kill this many nodes during their rebuild, and time the gaps in acknowledgements")

const (
	// electionMax is the time in which acknowledgements must resume after a leader's death.
	electionMax = 2 * time.Second
	// Without the flag a few rounds show that service goes on, on a machine too busy to time it.
	untimedRebuilds = 3
)

func TestTwoNodesServeWhileTheThirdDiesInItsRebuild(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	n := &nemesis{cluster: newCluster(t, build(t))}
	size, rounds := small, *rebuilds
	if rounds == 0 {
		size.AnnouncesPerSec, rounds = 200, untimedRebuilds
	}
	random := rand.New(rand.NewPCG(1, 0))
	_, r := n.record(size, func() {
		n.leaveAlone()
		for round := range rounds {
			n.killDuringRebuild(round%len(n.Nodes), random)
		}
	})
	if *rebuilds == 0 {
		return
	}
	var longest time.Duration
	for _, cost := range check.Costs(r, n.faults) {
		if cost.Kind == "killed in its rebuild" {
			longest = max(longest, cost.Gap)
		}
	}
	t.Logf("in %d rounds the longest gap was %v", rounds, longest)
	if longest > electionMax {
		t.Errorf("that is longer than an election, %v", electionMax)
	}
}

// leaveAlone makes the first node a minority for a while, which the checks of promise 5 need.
func (n *nemesis) leaveAlone() {
	var others []int
	for node := 1; node < len(n.Nodes); node++ {
		others = append(others, node)
	}
	n.restart("all others down", func() {
		n.during(record.Fault{Kind: "alone", CutOff: []int{0}}, func() { time.Sleep(4 * time.Second) })
	}, others...)
}

// killDuringRebuild wipes a node, and kills it once a random number of its replicas vote
// again. Every shard must then find a leader without it. Half the time that disk is lost too.
func (n *nemesis) killDuringRebuild(node int, random *rand.Rand) {
	observer := (node + 1) % len(n.Nodes)
	n.restart("killed in its rebuild", func() {
		n.swapDisk(node, n.t.TempDir())
		n.await("the loss to show", func() bool { return n.votingOn(observer, node) == 0 })
		n.start(node)
		goal := 1 + random.IntN(len(n.status(observer).Shards))
		n.await("a part of the rebuild", func() bool { return n.votingOn(observer, node) >= goal })
		n.kill(node)
		time.Sleep(electionMax + time.Second)
		n.await("leaders without it", func() bool {
			status := n.status(observer)
			for _, shard := range status.Shards {
				status.Ready = status.Ready && shard.Leader != 0 && shard.Leader != node+1
			}
			return status.Ready
		})
		if random.IntN(2) == 0 {
			n.swapDisk(node, n.t.TempDir())
		}
	}, node)
}

// votingOn counts the shards in which an observer sees a node's replica vote.
func (c *cluster) votingOn(observer, node int) (count int) {
	for _, shard := range c.status(observer).Shards {
		for _, replica := range shard.Replicas {
			if replica.Node == node+1 && replica.Voter && replica.Standing == "current" {
				count++
			}
		}
	}
	return count
}
