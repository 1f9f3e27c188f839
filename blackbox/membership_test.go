package main

import (
	"flag"
	"fmt"
	"net"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/blackbox/record"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// The default outlasts the 10 s in which a request must be answered, and the clients' patience.
var longPause = flag.Duration("pause", 13*time.Second, "how long to pause one of five nodes; past 30 s its replicas are rebuilt on others")

// deadAfter is how long a node may be silent before its replicas are rebuilt on others.
const deadAfter = 30 * time.Second

// rebuiltWithout reports whether the first node sees three current voters in every shard, and none on the given node.
func (c *cluster) rebuiltWithout(node int) bool {
	shards := c.status(0).Shards
	for _, shard := range shards {
		current := 0
		for _, replica := range shard.Replicas {
			if replica.Voter && replica.Node == node+1 {
				return false
			} else if replica.Voter && replica.Standing == "current" {
				current++
			}
		}
		if current < 3 {
			return false
		}
	}
	return len(shards) > 0
}

// manage runs a `lanternhold cluster` command through the first node.
func (c *cluster) manage(words ...string) {
	c.t.Helper()
	execute(c.t, append([]string{c.binary, "cluster", "--api", c.Nodes[0].APIURL, "--token", c.Token}, words...)...)
}

// add admits a new node, which no client uses, and returns its number and its process.
func (c *cluster) add() (node, pid int) {
	// No connection is made from this address, so a free port stays free.
	const host = "127.0.0.6"
	probe, err := net.Listen("tcp", host+":0")
	c.must(err)
	peer := probe.Addr().(*net.TCPAddr)
	c.must(probe.Close())

	id := fmt.Sprint(len(c.Nodes) + 1)
	execute(c.t, c.binary, "add-node", "--dir", c.dir, "--data-dir", c.t.TempDir(), "--peer-port", fmt.Sprint(peer.Port), host)
	config := filepath.Join(c.dir, "node-"+id, "node.toml")
	for section, address := range map[string]string{"peer": peer.String(), "announce": "127.0.0.1:0", "api": "127.0.0.1:0"} {
		c.configure(config, section, map[string]any{"listen": address})
	}
	pid = c.spawn(syscall.SIGKILL, c.binary, "node", "--config", config)
	c.manage("add", id, peer.String())
	return len(c.Nodes), pid
}

func TestPromisesHoldThroughChangesOfMembership(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	n := &nemesis{cluster: newCluster(t, build(t), "--nodes", "5", "--torrent-shards", "4", "--member-shards", "2")}
	n.serveHTTPS(1)
	size := small
	size.AnnouncesPerSec = 500
	n.record(size, func() {
		var added, pid int
		n.during(record.Fault{Kind: "add"}, func() {
			added, pid = n.add()
			n.await("a replica on the new node", func() bool { return n.votingOn(0, added) > 0 })
		})
		// The paused node wakes with old requests, and to a roster that has changed.
		n.pause(4, func() {
			n.manage("drain", fmt.Sprint(added+1))
			time.Sleep(*longPause)
			if *longPause > deadAfter {
				n.await("the paused node's replicas to be rebuilt", func() bool { return n.rebuiltWithout(4) })
			}
		})
		n.during(record.Fault{Kind: "remove"}, func() {
			n.await("the drain", func() bool { return n.reports("is drained") })
			n.manage("remove", fmt.Sprint(added+1))
			n.killProcess(pid)
		})
		n.leaveAlone()
	})
}
