package faultsim

import (
	"crypto/sha256"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// playForLosses returns the first loss of an acknowledged write, or failure of the script.
func playForLosses(script func(*task)) error {
	w := newWorld(rand.New(rand.NewPCG(0, 1)), shape{
		nodes: 3, layout: fsm.Layout{TorrentShards: 1, MemberShards: 1}, snapshotAfterBytes: 32 << 10, deadAfter: time.Hour,
	}, Options{Promise: 1})
	return w.direct(func(s *task) {
		s.require("the cluster has started", s.whole)
		script(s)
	})
}

// The other two disks are lost afterwards, so this one is all that a salvage reads.
func TestASurvivingDiskIsTheSameWhateverWasAcknowledgedWithoutIt(t *testing.T) {
	t.Parallel()
	survivor := func(peers int) (disk string, acknowledged map[model.MemberID]totals) {
		err := playForLosses(func(s *task) {
			s.livePeer()
			s.nodes[0].kill()
			for range peers {
				s.livePeer()
			}
			hash := sha256.New()
			s.nodes[0].disk.dump(s.world, dataPath, hash)
			disk, acknowledged = string(hash.Sum(nil)), s.checks.durability.acknowledged
		})
		if err != nil {
			t.Fatal(err)
		}
		return disk, acknowledged
	}
	idle, less := survivor(0)
	if busy, more := survivor(1); idle != busy || maps.Equal(less, more) {
		t.Errorf("the disks are alike: %t, and the totals are %v and %v", idle == busy, less, more)
	}
}

// The third node never hears of A's second machine, since it was down for all of that time.
func TestAVouchForACopyIsRefusedSoAReturnLosesNothing(t *testing.T) {
	t.Parallel()
	err := playForLosses(func(s *task) {
		a, b, third := s.nodes[0], s.nodes[1], s.nodes[2]
		third.kill()
		moveBack := a.move()
		a.start()
		vouch(s, a)
		s.offer(6*time.Second, a, b)
		a.kill() // A restart does not make the copy the original.
		a.start()
		vouch(s, a)
		s.offer(6*time.Second, a, b)
		b.kill()
		moveBack()
		a.start()
		third.start()
		s.offer(6*time.Second, a, third)
		s.expect(s.counts["vouches_refused"] == 2, "%d vouches were refused", s.counts["vouches_refused"])
	})
	if err != nil {
		t.Error(err)
	}
}

func TestAMovedDiskTakesAVouchOnceItsOriginalCannotReturn(t *testing.T) {
	t.Parallel()
	for name, settle := range map[string]func(s *task, moved *node){
		"the others have heard of it": func(s *task, _ *node) { s.require("the cluster is whole", s.whole) },
		"the operator has deleted it": func(s *task, moved *node) {
			s.nodes[2].kill()
			moved.process.enqueue(moved.process.host.ConfirmMove)
		},
	} {
		err := playForLosses(func(s *task) {
			a := s.nodes[0]
			a.move()
			a.start()
			settle(s, a)
			s.sleep(time.Second)
			s.nodes[2].kill()
			a.cutPower()
			a.start()
			vouch(s, a)
			s.livePeer()
		})
		if err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
