package faultsim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// A and B acknowledge while C is down, and both return rebooted, with copies of their disks from before that.
func TestKnownBugTwoOldDisksGoOnWithoutTheirLastWrites(t *testing.T) {
	t.Parallel()
	w := newWorld(rand.New(rand.NewPCG(0, 1)), shape{
		nodes: 3, layout: fsm.Layout{TorrentShards: 1, MemberShards: 1}, snapshotAfterBytes: 32 << 10, deadAfter: 30 * time.Second,
	}, Options{Promise: 1})
	rolledBack := false
	err := w.direct(func(s *task) {
		s.require("the cluster has started", s.whole)
		a, b, c := s.nodes[0], s.nodes[1], s.nodes[2]
		c.kill()
		copyOfA, copyOfB := a.disk.synced(), b.disk.synced()
		s.livePeer()
		a.restoreCopy(copyOfA, true)
		b.restoreCopy(copyOfB, true)
		rolledBack = true
		for _, n := range s.nodes {
			n.start()
		}
		s.offer(5*time.Second, s.nodes...)
	})
	if !rolledBack {
		t.Fatal(err)
	}
	knownbug.Expect(t, err == nil, "%v", err)
}

// The leader's machine reboots while another node runs on a full disk. No disk has lost anything.
func TestKnownBugARebootBesideAFullDiskStopsService(t *testing.T) {
	t.Parallel()
	play(t, 3, 1, func(s *task) {
		rebooted, full := s.nodes[0], s.nodes[2]
		full.diskFull = true
		full.process.enqueue(full.process.host.DiskFull)
		s.sleep(5 * time.Second)
		s.expect(s.offer(time.Second, s.nodes[:2]...).refused == 0, "a full disk alone stops service")
		rebooted.cutPower()
		rebooted.start()
		s.sleep(20 * time.Second)
		stream := s.offer(time.Second, s.nodes[:2]...)
		knownbug.Expect(t, stream.refused == 0, "20 s after the reboot %d of %d announces are refused", stream.refused, len(stream.latencies))
	})
}
