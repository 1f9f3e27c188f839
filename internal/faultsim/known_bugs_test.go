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
	knownbug.ExpectUnsized(t, err == nil, "%v", err)
}
