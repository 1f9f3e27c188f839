package faultsim

import (
	"fmt"
	"testing"
	"time"
)

// fillFor fills a node's disk, and restarts it in memory if asked to.
func (t *task) fillFor(full *node, restart func(*node)) {
	full.diskFull = true
	full.process.enqueue(full.process.host.DiskFull)
	t.sleep(5 * time.Second)
	if restart != nil {
		restart(full)
		full.start()
	}
}

var restartsOfAFullNode = map[string]func(*node){"runs on": nil, "restarts": (*node).kill, "reboots": (*node).cutPower}

// The leader's machine reboots while another node runs on a full disk. No disk has lost anything.
func TestARebootBesideAFullDiskKeepsService(t *testing.T) {
	t.Parallel()
	for name, restart := range restartsOfAFullNode {
		t.Run(fmt.Sprintf("the full node %s", name), func(t *testing.T) {
			play(t, 3, 2, func(s *task) {
				rebooted := s.nodes[0]
				s.fillFor(s.nodes[2], restart)
				s.expect(s.offer(time.Second, s.nodes[:2]...).refused == 0, "a full disk alone stops service")
				rebooted.cutPower()
				rebooted.start()
				s.sleep(5 * time.Second)
				stream := s.offer(time.Second, s.nodes[:2]...)
				s.expect(stream.refused == 0, "5 s after the reboot %d of %d announces are refused", stream.refused, len(stream.latencies))
			})
		})
	}
}

// A and C acknowledge while B is down. Then C's disk fills, and A reboots with an older copy of its own.
func TestAFullDiskClearsNoOldOneBesideALaggingNode(t *testing.T) {
	t.Parallel()
	for name, restart := range restartsOfAFullNode {
		t.Run(fmt.Sprintf("the full node %s", name), func(t *testing.T) {
			play(t, 3, 2, func(s *task) {
				a, b, c := s.nodes[0], s.nodes[1], s.nodes[2]
				copied := a.disk.synced()
				b.kill()
				s.sleep(3 * time.Second)
				s.expect(s.offer(time.Second, a, c).refused == 0, "two nodes do not serve")
				s.fillFor(c, restart)
				a.restoreCopy(copied, true)
				a.start()
				b.start()
				stream := s.offer(8*time.Second, a, b)
				s.expect(stream.refused == len(stream.latencies), "A and B acknowledged %d announces", len(stream.latencies)-stream.refused)
				c.diskFull = false
				c.kill()
				c.start()
			})
		})
	}
}

// In this seed a replica is given up on a full disk, after others were set aside there. The process then restarts beside a lost node.
func TestReplicasThatAFullDiskSetsAsideStayCleared(t *testing.T) {
	t.Parallel()
	if _, err := Run(1529, Options{}); err != nil {
		t.Error(err)
	}
}
