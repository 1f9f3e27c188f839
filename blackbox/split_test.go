package main

import (
	"bytes"
	"os/exec"
	"strconv"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/longtest"
)

// split runs `cluster split`, and breakIt as soon as the first new shard is there.
func (n *nemesis) split(shards int, breakIt func()) {
	before := len(n.status(0).Shards)
	command := exec.CommandContext(n.t.Context(), n.binary, "cluster", "split", "--torrent-shards", strconv.Itoa(shards), "--token", n.Token)
	for _, node := range n.Nodes {
		command.Args = append(command.Args, "--api", node.APIURL)
	}
	var output bytes.Buffer
	command.Stderr = &output
	n.must(command.Start())
	n.await("a new shard", func() bool { return len(n.status(0).Shards) > before })
	breakIt()
	n.await("all shards", func() bool { return n.status(0).TorrentShards == shards })
	if err := command.Wait(); err != nil {
		n.t.Fatalf("cluster split: %v: %s", err, &output)
	}
	n.awaitReplicated()
}

func TestPromisesHoldThroughSplits(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	n := &nemesis{cluster: newCluster(t, build(t), "--torrent-shards", "1", "--member-shards", "2")}
	n.judge(small, func() {
		n.split(4, func() { n.restart("kill", func() {}, 1) })
		n.split(8, func() { n.restart("kill all", func() {}, 0, 1, 2) })
		n.split(16, func() {
			n.backUp()
			n.forget("empty disk of A", 2, 0, 1, t.TempDir())
		})
	}, "--torrent-shards", "16", "--member-shards", "4")
}

func TestRestoresToRandomMomentsOfSplits(t *testing.T) {
	if *moments == 0 {
		t.Skip("it needs -moments N")
	}
	n := &nemesis{cluster: newCluster(t, build(t), "--torrent-shards", "3", "--member-shards", "2")}
	var f *follower
	size := small
	size.Audits = true
	w, r := n.record(size, func() {
		n.forget("empty disk of A", 2, 0, 1, t.TempDir())
		n.workload.AwaitVerdict()
		f = n.follow()
		n.split(12, f.crash)
		if f.awaitPresent(); len(f.periods()) != 1 {
			t.Errorf("the split has left a gap between %v", f.periods())
		}
		n.split(24, func() { n.pause(1, func() { time.Sleep(2 * time.Second) }) })
		f.awaitPresent()
		n.killProcess(f.pid)
	})
	f.restoreToMoments(w, r)
}
